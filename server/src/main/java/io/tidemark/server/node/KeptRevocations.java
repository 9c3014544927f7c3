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
    revocations.recall(saved);
  }

  /** Writes the file if there is anything new. Call it from one thread. */
  void save() {
    Set<String> keys = revocations.keys();
    try {
      if (keys.size() > saved.size()) {
        disk.replace(NAME, FORMAT.wrap(UTF_8.encode(String.join("\n", keys))));
        saved = keys;
      }
    } catch (DiskFullException _) {
      // A later call writes it.
    }
  }
}
