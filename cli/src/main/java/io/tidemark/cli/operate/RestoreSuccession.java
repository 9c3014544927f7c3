package io.tidemark.cli.operate;

import io.tidemark.admin.SeenArchive;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.Succession;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.transfer.Restoration;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Settles whether a restored cluster writes to its parent's archive, or only reads it. */
final class RestoreSuccession {
  private static final String REHEARSAL =
      ("This cluster will only read its parent's archive, and archive nothing, as suits a rehearsal."
              + "%nIf it is the real one, run 'tidemark archive take-over' once it is up, or"
              + " 'tidemark archive move --lost' if that archive is gone.%n")
          .formatted();

  @Option(
      names = "--take-over",
      description =
          "This is the real restore, and no rehearsal. The new cluster then writes to the archive,"
              + " later restores follow it, and the old cluster stops.")
  boolean takesOver;

  /**
   * Refuses a take-over that cannot succeed, before the restore has taken hours.
   *
   * @param source the archive that is restored from, if any
   */
  void check(NodeConfig config, @Nullable URI source) throws IOException {
    ArchiveConfig own = config.archive();
    if (!takesOver) {
      return;
    }
    if (own == null || config.incarnation() == 0) {
      throw new IllegalArgumentException(
          "--take-over needs a cluster with an archive, made by 'tidemark init --from'");
    }
    Archive archive = Archive.open(source == null ? own.url() : source, own.key(), config);
    try (var _ = archive.store()) {
      Succession.of(archive).requireMayTakeOver();
    }
  }

  /** Records a finished restore in the archive, unless it is a rehearsal. Returns what to print. */
  String record(Path configFile, NodeConfig config, @Nullable URI source, Restoration done)
      throws IOException {
    ArchiveConfig own = config.archive();
    if (own == null || config.incarnation() == 0) {
      return "";
    }
    // The parent's place stays the parent's, even while it is empty or not mounted.
    Optional<SeenArchive> parent = SeenArchive.ofParent(configFile);
    if (!takesOver && (parent.isEmpty() || parent.get().mayBeAt(own.url()))) {
      return REHEARSAL;
    }
    Archive archive = Archive.open(own.url(), own.key(), config);
    Archive parents = Archive.open(source == null ? own.url() : source, own.key(), config);
    long term = done.position().term();
    try (var _ = archive.store();
        var _ = parents.store()) {
      archive.store().create();
      Succession succession = Succession.of(archive);
      if (!takesOver && !succession.isEmpty()) {
        return REHEARSAL;
      }
      succession.takeOver(term, done.restored());
      if (!takesOver) {
        return "Began a new archive in %s.%n".formatted(own.url());
      }
      Succession before = Succession.of(parents);
      if (!before.isRecorded(term)) {
        before.takeOver(term, done.restored());
        before.leaveFor(own.url());
      }
      return "It has taken the archive over. The old cluster stops, if it still runs.%n"
          .formatted();
    } catch (IOException e) {
      String failure =
          ("the state is restored, but the archive could not be prepared: %s. Once the cluster is"
                  + " up, run 'tidemark archive take-over', or 'tidemark archive move' for a new place")
              .formatted(e.getMessage());
      if (takesOver) {
        throw new IOException(failure, e);
      }
      return "Warning: %s.%n".formatted(failure);
    }
  }
}
