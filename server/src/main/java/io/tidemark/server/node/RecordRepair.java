package io.tidemark.server.node;

import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchivedRecord;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.recordfile.RecordRebuild;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces damaged files of the record one by one, while the engine runs. Each comes from the
 * peers' copies of it, or else from the node's own log, or else from the archive.
 */
final class RecordRepair {
  private static final Logger LOG = LoggerFactory.getLogger(RecordRepair.class);
  private static final int READ_BYTES = 4 << 20;

  /** One way to make a sound file in the scratch folder. */
  private record Source(String name, Callable<Path> fetch) {}

  private final NodeConfig config;
  private final RocksEngine engine;
  private final LogReader log;
  private final Transfers transfers;
  private final Path scratch;

  RecordRepair(NodeConfig config, Storage storage, Transfers transfers) {
    this.config = config;
    this.engine = storage.engine();
    this.log = storage.log().reader();
    this.transfers = transfers;
    this.scratch = config.data().resolve("transfer").resolve("record");
  }

  /** Says whether it has replaced all of these. It ends at the first that can be had nowhere. */
  boolean replace(List<RecordFileId> damaged, String leader) throws IOException {
    try {
      Files.createDirectories(scratch);
      return !damaged.isEmpty() && damaged.stream().allMatch(id -> replace(id, leader));
    } finally {
      Trees.delete(scratch);
    }
  }

  private boolean replace(RecordFileId id, String leader) {
    List<String> failures = new ArrayList<>();
    for (Source source :
        List.of(
            new Source("its peers", () -> fromCopies(id, leader)),
            new Source(
                "its log",
                () -> ArchivedRecord.replay(id, seqno -> log.read(seqno, READ_BYTES), scratch)),
            new Source("the archive", () -> fromArchive(id)))) {
      if (Thread.currentThread().isInterrupted()) {
        return false;
      }
      try {
        engine.replaceRecordFile(id, source.fetch.call());
        LOG.info("This node has replaced {} from {}", id.fileName(), source.name);
        return true;
      } catch (Exception e) {
        failures.add(source.name + ": " + e.getMessage());
      }
    }
    LOG.warn("This node cannot replace {} from {}", id.fileName(), String.join("; ", failures));
    return false;
  }

  private Path fromCopies(RecordFileId id, String leader) throws IOException {
    List<FileBytes> copies = new ArrayList<>(List.of(engine.recordFileAfter(id.after())));
    copies.addAll(transfers.peersCopiesOf(id, leader));
    try (var rebuild = new RecordRebuild(scratch, id)) {
      if (!rebuild.copyFrom(copies)) {
        throw new IOException("a row is sound on none that answers");
      }
      return rebuild.finish();
    }
  }

  private Path fromArchive(RecordFileId id) throws IOException {
    ArchiveConfig settings = config.archive();
    if (settings == null) {
      throw new IOException("it has none");
    }
    TermHistory terms = log.positionAt(engine.position().seqno()).terms();
    Archive archive = Archive.open(settings.url(), settings.key(), config);
    try (var _ = archive.store()) {
      return new ArchivedRecord(archive.impatient()).fetch(id, terms, scratch);
    }
  }
}
