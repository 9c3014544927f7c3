package io.tidemark.server.node;

import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchivedState;
import io.tidemark.server.archive.AtOnce;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a sound state from the archive, beside a damaged one that no peer can replace. One thread
 * at a time.
 */
final class ArchiveRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveRepair.class);

  /** The node's own engine keeps its memory meanwhile. */
  private static final long SCRATCH_MEMORY_BYTES = 128 << 20;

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
  void run(long lastSeqno, Transfers.Installer installer)
      throws IOException, ExecutionException, InterruptedException {
    ArchiveConfig settings = config.archive();
    if (settings == null) {
      throw new IOException("this node has none");
    }
    Path state = folder.resolve("state");
    Trees.delete(state);
    long neededBytes = installer.stateBytes() + installer.reserveBytes() - downloadedBytes();
    if (config.data().toFile().getUsableSpace() < neededBytes) {
      throw new IOException("that takes %d free bytes in %s".formatted(neededBytes, config.data()));
    }
    LOG.warn("No peer can repair the state. Rebuilding it from the archive");
    Archive archive = Archive.open(settings.url(), settings.key(), config);
    try {
      LogPosition position =
          build(new ArchivedState(archive, log, log.positionAt(lastSeqno)), state);
      installer.install(new StateFolder(state).database(), position);
    } finally {
      archive.store().close();
      Trees.delete(state);
    }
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
    NodeConfig.Budget budget = config.budget();
    var options =
        new EngineOptions(
            SCRATCH_MEMORY_BYTES,
            budget.historyRetention(),
            budget.historyDiskBytes(),
            budget.requestRetention());
    try (var engine = RocksEngine.open(Files.createDirectories(state), options)) {
      var atOnce = AtOnce.withinHeap(Thread::startVirtualThread);
      LogPosition position = archived.into(engine, folder.resolve("copy"), atOnce, this::report);
      var _ = engine.flush();
      return position;
    }
  }

  private void report(String progress) {
    if (System.nanoTime() - reportedNanos >= REPORT_NANOS) {
      reportedNanos = System.nanoTime();
      LOG.info("{}", progress);
    }
  }
}
