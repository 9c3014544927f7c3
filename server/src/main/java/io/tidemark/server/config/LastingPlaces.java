package io.tidemark.server.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds out whether a node's files would outlast a reboot, or the end of its container. */
public final class LastingPlaces {
  /** Memory, and the layer that a container gets where no volume is mounted. */
  private static final Set<String> FLEETING = Set.of("tmpfs", "ramfs", "overlay");

  private LastingPlaces() {}

  /** A sentence for each place that does not last. The node runs all the same. */
  public static List<String> warnings(Path data, Logbooks logbooks) {
    Optional<String> ofData =
        faultOf(data).map("its data has no lasting place, as %s. Give 'data' a volume"::formatted);
    Optional<String> ofLogbook =
        faultOf(logbooks.folder())
            .map(
                fault ->
                    "its logbook has no lasting place, as %s. An old data folder may so go unnoticed. Give %s a volume of its own"
                        .formatted(fault, Logbooks.VARIABLE));
    return Stream.concat(ofData.stream(), ofLogbook.stream()).toList();
  }

  /** A folder that does not exist yet is judged by the one in which it would be made. */
  private static Optional<String> faultOf(Path folder) {
    Path existing = folder.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = requireNonNull(existing.getParent());
    }
    if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
      return Optional.of(folder + " cannot be written");
    }
    try {
      return Optional.of(Files.getFileStore(existing).type())
          .filter(FLEETING::contains)
          .map(type -> folder + " is on " + type);
    } catch (IOException _) {
      return Optional.empty(); // Some sandboxes do not list their mounts.
    }
  }
}
