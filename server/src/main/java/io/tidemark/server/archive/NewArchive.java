package io.tidemark.server.archive;

import io.tidemark.api.history.HistoryId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A founder's permit to begin the cluster's archive. One founder gets it with the founding order,
 * and spends it as soon as the archive has its identity. No node can begin an archive after that,
 * so an empty mount point is never taken for a new one.
 *
 * <p>The permit is an empty file, so it has no content that could be damaged.
 *
 * @param notes where the node keeps its notes on the archive
 */
public record NewArchive(Disk notes) {
  private static final String FILE = "permit";
  private static final long PATIENCE_SECONDS = 5;

  static Path folderOf(NodeConfig config) {
    return config.data().resolve("archive");
  }

  /**
   * Call it just before a disk first stores a founding order. The first founder by name gets the
   * permit. A successor needs none, since its restore has prepared the archive.
   */
  public static void permit(NodeConfig config) {
    if (config.archive() != null
        && config.incarnation() == 0
        && config.name().equals(Collections.min(config.memberNames()))) {
      new NewArchive(new FileDisk(folderOf(config))).grant();
    }
  }

  /**
   * Says why this history must not be founded, if the archive has another. It waits for up to five
   * seconds. An archive that does not answer stops no founding: the nodes stop once it does.
   */
  public static Optional<String> objection(NodeConfig config, HistoryId history) {
    ArchiveConfig settings = config.archive();
    if (settings == null) {
      return Optional.empty();
    }
    return CompletableFuture.supplyAsync(
            () -> objection(settings, config, history),
            task -> Thread.ofPlatform().name("archive-founding").daemon().start(task))
        .completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private static Optional<String> objection(
      ArchiveConfig settings, NodeConfig config, HistoryId history) {
    try {
      Archive archive = Archive.open(settings.url(), settings.key(), config);
      try (var _ = archive.store()) {
        return objection(archive, ArchiveIdentity.read(archive), history);
      }
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  static Optional<String> objection(Archive archive, ArchiveIdentity identity, HistoryId history)
      throws IOException {
    Optional<HistoryId> owner = identity.historyOf(archive.incarnation());
    boolean isTaken =
        owner.isPresent() ? !owner.get().equals(history) : !archive.chunksFrom(0).isEmpty();
    return isTaken
        ? Optional.of(
            ("the archive holds %s, so this cluster has been founded before. To go on from that"
                    + " history, run 'tidemark init --from' and 'tidemark restore --archive'")
                .formatted(owner.map(id -> "history " + id).orElse("another history's log")))
        : Optional.empty();
  }

  public void grant() {
    notes.replace(FILE, ByteBuffer.allocate(0));
  }

  boolean isPermitted() {
    return notes.list().contains(FILE);
  }

  void spend() {
    if (isPermitted()) {
      notes.delete(FILE);
      notes.syncFolder();
    }
  }
}
