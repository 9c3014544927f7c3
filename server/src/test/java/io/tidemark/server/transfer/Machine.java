package io.tidemark.server.transfer;

import io.tidemark.api.Bytes;
import io.tidemark.log.DataFolder;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.SegmentedLog;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.history.StateDigest;
import java.util.List;
import java.util.Random;

/** A node's real log and engine, without consensus. */
final class Machine implements AutoCloseable {
  final DataFolder data;
  final RocksEngine engine;
  final SegmentedLog log;

  Machine(NodeConfig config) {
    data = DataFolder.open(config.data(), config.cluster(), config.name());
    engine = RocksEngine.open(data.enginePath(), EngineOptions.DEFAULT.withMemoryBytes(64 << 20));
    log = SegmentedLog.open(data.logDisk(), LogOptions.DEFAULT, new Random(), 0);
  }

  /** Commits transactions of 100 KB each, the same on every machine. */
  Machine commit(long term, int transactions) {
    var writer = new BatchWriter();
    for (int i = 0; i < transactions; i++) {
      long seqno = engine.position().seqno() + 1;
      byte[] value = new byte[100_000];
      new Random(seqno).nextBytes(value);
      writer.begin(term, seqno, 0);
      writer.insert(new Space(Family.LARGE, "t").key(Bytes.utf8("a/" + seqno)), value);
      writer.endTransaction();
      TxBatch batch = writer.seal();
      log.log().append(new LogEntry(term, seqno, 1, LogEntry.Kind.DATA, batch.payload()));
      engine.apply(List.of(batch));
    }
    log.writer().step();
    return this;
  }

  StateDigest digest() {
    try (var view = engine.view()) {
      return StateDigest.of(view);
    }
  }

  @Override
  public void close() {
    log.close();
    engine.close();
    data.close();
  }
}
