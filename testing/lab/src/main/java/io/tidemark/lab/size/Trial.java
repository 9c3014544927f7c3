package io.tidemark.lab.size;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.lab.load.Call;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Tables;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.store.engine.rocks.RocksEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The steps of one measurement. Each adds its figures to the summary. */
final class Trial {
  private static final int ROLLED_BACK_VERSIONS = 60_000;
  private static final int PAST_GETS = 2_000;
  private static final Duration WARM_UP = Duration.ofSeconds(10);
  private static final double MIB = 1 << 20;

  private final Generator.Shared shared;
  private final ObjectNode summary;
  private final Violations violations;

  Trial(Generator.Shared shared, ObjectNode summary, Violations violations) {
    this.shared = shared;
    this.summary = summary;
    this.violations = violations;
  }

  void load(Path folder, EngineOptions options, StoredIds ids) {
    try (RocksEngine engine = RocksEngine.open(folder, options)) {
      long start = System.nanoTime();
      Loader.load(engine, shared);
      ids.load(engine);
      put("load_s", secondsSince(start));
      put("loaded_mb", engine.stats().diskBytes() / MIB);
    }
  }

  /** From opening the files to the first answer. */
  Engine restart(Path folder, EngineOptions options) {
    long start = System.nanoTime();
    Engine engine = RocksEngine.open(folder, options);
    try (Snapshot snapshot = Snapshot.of(engine.view())) {
      checkOpeningBalance(snapshot, new Account(0, 1));
    }
    put("restart_ms", secondsSince(start) * 1e3);
    return engine;
  }

  void settle(Engine engine, Store store, int executors, double rate, Duration time)
      throws IOException, InterruptedException {
    try (SoloLeader leader = new SoloLeader(engine, store, shared, executors, violations)) {
      leader.run(rate, WARM_UP);
      Usage before = Usage.now();
      long bytesBefore = leader.batchBytes();
      long historyBefore = engine.stats().historyBytes();
      double count = (double) Math.max(1, leader.run(rate, time));
      Usage after = Usage.now();
      EngineStats stats = engine.stats();
      put("committed_per_s", count / time.toSeconds());
      put("executor_us_per_tx", after.cpuNanosSince(before, "executor") / count / 1e3);
      put("drain_us_per_tx", after.cpuNanosSince(before, "drain") / count / 1e3);
      long flushNanos =
          after.cpuNanosSince(before, "flush-") + after.cpuNanosSince(before, "rocksdb:high");
      put("flush_us_per_tx", flushNanos / count / 1e3);
      put("compaction_us_per_tx", after.cpuNanosSince(before, "rocksdb:low") / count / 1e3);
      put("batch_bytes_per_tx", (leader.batchBytes() - bytesBefore) / count);
      put("history_bytes_per_tx", (stats.historyBytes() - historyBefore) / count);
      put("disk_written_bytes_per_tx", (after.writtenBytes() - before.writtenBytes()) / count);
      put("disk_read_bytes_per_tx", (after.readBytes() - before.readBytes()) / count);
      put("stalled_s", leader.fullNanos() / 1e9);
      put("compaction_debt_mb", stats.compactionDebtBytes() / MIB);
      put("disk_mb", stats.diskBytes() / MIB);
      put("off_heap_mb", Usage.offHeapBytes() / MIB);
      put("live_heap_mb", Usage.liveHeapBytes() / MIB);
      leader.speculate(ROLLED_BACK_VERSIONS);
    }
  }

  void findResends(Store store, StoredIds ids) {
    put("resend_found_p99_ms", ids.findMillis(store));
  }

  void rollBack(Store store) {
    summary.put("rolled_back_versions", store.head().seqno() - store.committed().seqno());
    long start = System.nanoTime();
    store.rollbackTo(store.committed());
    put("rollback_ms", secondsSince(start) * 1e3);
  }

  /** Adds up all balances at a version, a page at a time, as an auditor's requests would. */
  void audit(Store store, TxId version, String figure) {
    long start = System.nanoTime();
    long keys = 0;
    long drift = 0;
    for (KeyRange range = KeyRange.ALL; ; ) {
      List<Row> page;
      try (Snapshot snapshot = store.snapshotAt(version)) {
        page = snapshot.scan(Tables.AVAILABLE, range, Limits.PACKED_PAGE_ROWS, Limits.PAGE_BYTES);
      }
      if (page.isEmpty()) {
        break;
      }
      for (Row row : page) {
        drift += row.value().asLong() - Account.OPENING_BALANCE;
      }
      keys += page.size();
      range = range.after(page.getLast().key());
    }
    put(figure, keys / secondsSince(start));
    // Each bank's thin account opened with nothing.
    drift += shared.traffic().banks * Account.OPENING_BALANCE;
    if (keys != shared.traffic().accounts || drift != 0) {
      violations.add("at %s there are %d balances, off by %d".formatted(version, keys, drift));
    }
  }

  /** Reads accounts, chosen as the traffic chooses them, at the version that loaded them. */
  void readPast(Store store, TxId loaded) {
    Generator generator = new Generator(shared, shared.population().allBanks(), -1, "");
    long start = System.nanoTime();
    for (int i = 0; i < PAST_GETS; i++) {
      try (Snapshot snapshot = store.snapshotAt(loaded)) {
        checkOpeningBalance(snapshot, generator.accountToRead(generator.sender()));
      }
    }
    put("past_get_us", secondsSince(start) * 1e6 / PAST_GETS);
  }

  private void checkOpeningBalance(Snapshot snapshot, Account account) {
    Bytes balance = snapshot.get(Tables.AVAILABLE, Keys.balance(account.name(), Call.CURRENCY));
    if (balance == null || balance.asLong() != account.openingBalance()) {
      violations.add(account.name() + " lacks its opening balance at " + snapshot.version());
    }
  }

  private void put(String name, double value) {
    summary.put(name, Math.round(value * 100) / 100.0);
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
