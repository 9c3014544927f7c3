package io.tidemark.server.node;

import com.google.common.io.MoreFiles;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchivedState;
import io.tidemark.server.archive.AtOnce;
import io.tidemark.server.archive.MissedLog;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.transfer.ReplayPace;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.engine.rocks.recordfile.RecordRebuild;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a sound state from the archive, beside a damaged one that no peer can replace, or one that
 * is behind the peers' logs. One thread at a time.
 */
final class ArchiveRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveRepair.class);

  /** The node's own engine keeps its memory meanwhile. */
  private static final long SCRATCH_MEMORY_BYTES = 128 << 20;

  private static final String DOWNLOAD = "copy";
  private static final AtOnce AT_ONCE = AtOnce.withinHeap(Thread::startVirtualThread);
  private static final long REPORT_NANOS = Duration.ofSeconds(10).toNanos();

  private final NodeConfig config;
  private final LogReader log;
  private final Path folder;
  private long reportedNanos = System.nanoTime();

  ArchiveRepair(NodeConfig config, LogReader log) {
    this.config = config;
    this.log = log;
    this.folder = config.data().resolve("transfer").resolve("archived");
  }

  /**
   * Hands the installer a state that the log through {@code lastSeqno} goes on from. An interrupted
   * download is kept for the next call.
   *
   * @throws IOException with the reason in an operator's words
   */
  void run(long lastSeqno, StateFolder damaged, Transfers.Installer installer)
      throws IOException, ExecutionException, InterruptedException {
    if (!isConfigured()) {
      throw new IOException("this node has none");
    }
    Path state = folder.resolve("state");
    Trees.delete(state);
    shareOwnRecord(damaged.database());
    long neededBytes = installer.stateBytes() + installer.reserveBytes() - downloadedBytes();
    if (config.data().toFile().getUsableSpace() < neededBytes) {
      throw new IOException("that takes %d free bytes in %s".formatted(neededBytes, config.data()));
    }
    LOG.warn("No peer can repair the state. Rebuilding it from the archive");
    Archive archive = open();
    try {
      LogPosition position =
          build(new ArchivedState(archive.impatient(), log, log.positionAt(lastSeqno)), state);
      installer.install(new StateFolder(state).database(), position);
    } finally {
      archive.store().close();
      Trees.delete(state);
    }
  }

  /** The end of the archive's log, unless that is empty. There must be an archive. */
  Optional<LogPosition> end(ReplayPace pace) throws IOException {
    Archive archive = open();
    try (var _ = archive.store()) {
      return new MissedLog(archive, AT_ONCE, pace).end();
    }
  }

  /**
   * Replays the archive's log on a checkpoint of the node's own state, which shares its files, and
   * hands that to the installer. So a failure or a crash leaves the node as it was.
   */
  void catchUp(Engine own, LogPosition end, ReplayPace pace, Transfers.Installer installer)
      throws IOException, ExecutionException, InterruptedException {
    Path state = folder.resolve("state");
    Trees.delete(state);
    Path database = new StateFolder(Files.createDirectories(state)).database();
    Archive archive = open();
    try (var _ = archive.store()) {
      LogPosition from = log.positionAt(own.checkpoint(database).seqno());
      LOG.info("Catching up from {} to {} by the archive's log", from.id(), end.id());
      try (Engine engine = openEngine(state)) {
        new MissedLog(archive, AT_ONCE, pace).replay(engine, from, end, this::report);
        var _ = engine.flush();
      }
      installer.install(database, end);
    } catch (IOException | ExecutionException | RuntimeException e) {
      Trees.delete(state);
      throw e;
    }
    // Not after an interrupt, when the engine may still be taking the folder.
    Trees.delete(state);
  }

  /**
   * The download keeps each sound file of the record that it finds, and drops those it has no use
   * for.
   */
  private void shareOwnRecord(Path files) throws IOException {
    Path copy = Files.createDirectories(folder.resolve(DOWNLOAD));
    for (Path own : Files.isDirectory(files) ? MoreFiles.listFiles(files) : List.<Path>of()) {
      Path link = copy.resolve(own.getFileName());
      if (RecordFileId.parse(own.getFileName().toString()).isPresent()
          && Files.notExists(link)
          && RecordRebuild.isSound(own)) {
        Files.createLink(link, own);
      }
    }
  }

  private Archive open() throws IOException {
    ArchiveConfig settings = Objects.requireNonNull(config.archive());
    return Archive.open(settings.url(), settings.key(), config);
  }

  boolean isConfigured() {
    return config.archive() != null;
  }

  /** The room that an interrupted download takes. */
  long downloadedBytes() {
    return Trees.bytesOf(folder);
  }

  /** Gives back the room of a download that is no longer needed. */
  void discard() throws IOException {
    Trees.delete(folder);
  }

  private LogPosition build(ArchivedState archived, Path state) throws IOException {
    try (var engine = openEngine(Files.createDirectories(state))) {
      LogPosition position = archived.into(engine, folder.resolve(DOWNLOAD), AT_ONCE, this::report);
      var _ = engine.flush();
      return position;
    }
  }

  private Engine openEngine(Path state) {
    NodeConfig.Budget budget = config.budget();
    var options =
        new EngineOptions(
            SCRATCH_MEMORY_BYTES,
            budget.historyRetention(),
            budget.historyDiskBytes(),
            budget.requestRetention());
    return RocksEngine.open(state, options);
  }

  private void report(String progress) {
    if (System.nanoTime() - reportedNanos >= REPORT_NANOS) {
      reportedNanos = System.nanoTime();
      LOG.info("{}", progress);
    }
  }
}
