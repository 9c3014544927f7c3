package io.tidemark.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.tidemark.log.Envelope;
import io.tidemark.log.NodeId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.util.Set;

/** The machines that were turned away, so that a roll call still awaits them after a restart. */
final class KeptCallers {
  private static final Envelope FORMAT = new Envelope("TMCA", 1, "list of callers");
  private static final String NAME = "callers";

  private final Disk disk;
  private Set<NodeId> saved;

  KeptCallers(Disk disk) {
    this.disk = disk;
    saved =
        FORMAT.readIfPresent(disk, NAME).stream()
            .flatMap(body -> UTF_8.decode(body).toString().lines())
            .map(line -> line.split(" ", 2))
            .map(parts -> new NodeId(parts[1], Integer.parseInt(parts[0])))
            .collect(toSet());
  }

  Set<NodeId> saved() {
    return saved;
  }

  /** Writes the file if there is any change. */
  void save(Set<NodeId> callers) {
    if (callers.equals(saved)) {
      return;
    }
    String lines =
        callers.stream().map(node -> node.generation() + " " + node.name()).collect(joining("\n"));
    try {
      disk.replace(NAME, FORMAT.wrap(UTF_8.encode(lines)));
      saved = callers;
    } catch (DiskFullException _) {
      // A later call writes it.
    }
  }
}
