package io.tidemark.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.log.Envelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.front.operation.Revocations;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;

/** A copy of the revocations outside the state, since a node that has lost that still votes. */
final class KeptRevocations {
  private static final Envelope FORMAT = new Envelope("TMRV", 1, "list of revocations");
  private static final String NAME = "revoked";

  private final Disk disk;
  private final Revocations revocations;
  private Set<String> saved;

  /** Tells {@code revocations} of what an earlier start knew. */
  KeptRevocations(Path dataFolder, Revocations revocations) {
    this.disk = new FileDisk(dataFolder);
    this.revocations = revocations;
    saved =
        FORMAT.readIfPresent(disk, NAME).stream()
            .flatMap(body -> UTF_8.decode(body).toString().lines())
            .collect(Collectors.toSet());
    revocations.recall(saved, this::write);
  }

  /** Writes the file if there is anything new. */
  void save() {
    try {
      write(revocations.keys());
    } catch (DiskFullException _) {
      // A later call writes it.
    }
  }

  private synchronized void write(Set<String> keys) {
    if (keys.size() > saved.size()) {
      disk.replace(NAME, FORMAT.wrap(UTF_8.encode(String.join("\n", keys))));
      saved = keys;
    }
  }
}
