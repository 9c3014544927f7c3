package io.tidemark.lab.statement;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Statements;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.posting.RecordIndexes;
import io.tidemark.store.posting.RetiredReader;
import io.tidemark.store.posting.RetiredRuns;
import io.tidemark.store.posting.RunSource;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.RunClock;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.sequence.Sequencer;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The ledger on a real store with its index, all on the caller's thread and clock. */
final class IndexedLedger
    implements Sequencer.Output<Boolean>, RetiredReader.Origin, AutoCloseable {
  private static final Principal AUDITOR = new Principal("auditor", Role.AUDITOR);

  record Whole(List<Entry> entries, Map<String, Long> opening, Map<String, Long> closing) {}

  final Store store;
  Instant now = Instant.ofEpochMilli(1_800_000_000_000L);
  int pagesOfLastStatement;
  RecordIndexes indexes;

  /** How many transactions queries have read from the archive. */
  long archivedReads;

  /** How long each of those reads takes. */
  Duration archiveDelay = Duration.ZERO;

  /** How much time passes for a procedure whenever it looks at the clock. */
  Duration slowness = Duration.ZERO;

  /** How far the archive says that it has given rows up. */
  long givenUpSeqno;

  /** A transaction that the archive lacks, if not zero. */
  long holeSeqno;

  boolean isHoleGivenUp;
  private boolean hasMetHole;

  private final Catalog catalog = Catalog.of(List.of(new Ledger()));
  private final Engine engine;
  private final Path folder;
  private final int postingsInRun;
  private final Sequencer<Boolean> sequencer;
  private final Preparer scanning;
  private final TransactionOptions options;
  private final NavigableMap<Long, TxBatch> log = new TreeMap<>();
  private Preparer indexed;
  private long nanos;

  IndexedLedger(Engine engine, Path folder, int postingsInRun) {
    this.engine = engine;
    this.folder = folder;
    this.postingsInRun = postingsInRun;
    store = new Store(engine, WindowLimits.defaults());
    sequencer = new Sequencer<>(store, 1, this);
    options = TransactionOptions.DEFAULT.withClocks(() -> now, new SlowClock());
    scanning = new Preparer(catalog, options);
    openIndex();
  }

  /** Its reads of the store take no time, so none of them counts as a stall of the disk. */
  private final class SlowClock implements RunClock {
    private long runNanos;

    @Override
    public long getAsLong() {
      runNanos += slowness.toNanos();
      return runNanos;
    }

    @Override
    public long roughNanos() {
      return 0;
    }
  }

  /** As at the start of a node. */
  void openIndex() {
    indexes =
        new RecordIndexes(
            folder,
            engine,
            store.followAppends(this::readLog),
            catalog,
            () -> nanos,
            postingsInRun);
    indexed = new Preparer(catalog, options.withRecordIndexes(indexes));
  }

  long indexedThrough() {
    try (Snapshot head = store.snapshot()) {
      return indexes.viewOf(catalog.applications().getFirst(), head).through();
    }
  }

  private List<TxBatch> readLog(long after) {
    return log.values().stream().filter(batch -> batch.lastSeqno() > after).limit(7).toList();
  }

  TxId call(Principal caller, String procedure, Object arguments) {
    return commit(caller, new Operation.Call(procedure, Json.write(arguments)));
  }

  TxId commit(Principal caller, Operation operation) {
    store.commit(apply(caller, operation));
    return store.head();
  }

  /** Leaves the transaction Pending. */
  TxId apply(Principal caller, Operation operation) {
    try (Snapshot snapshot = store.snapshot()) {
      sequencer.submit(scanning.prepare(snapshot, Request.of(caller, operation), true));
    }
    sequencer.flush(nanos);
    return store.head();
  }

  /** Drains the store, and lets the index do all that is due. */
  void index() {
    while (store.drain()) {
      // More is waiting.
    }
    var _ = engine.flush();
    do {
      nanos += Duration.ofMinutes(1).toNanos();
    } while (indexes.step());
  }

  /** All the pages of a statement. Each is read with the index, or without it, as told. */
  Whole statement(Statements.Query first, TxId version, BooleanSupplier withIndex) {
    List<Entry> entries = new ArrayList<>();
    pagesOfLastStatement = 1;
    for (Statements.Query query = first; ; pagesOfLastStatement++) {
      Statements.Page page = page(query, version, withIndex.getAsBoolean());
      entries.addAll(page.entries());
      if (!page.more()) {
        return new Whole(entries, page.opening(), page.closing());
      }
      query = query.at(page.next());
    }
  }

  Statements.Page page(Statements.Query query, TxId version, boolean withIndex) {
    return Json.read(query(Ledger.STATEMENT, query, version, withIndex), Statements.Page.class);
  }

  Bytes query(String procedure, Object arguments, TxId version, boolean withIndex) {
    return query(AUDITOR, procedure, arguments, version, withIndex);
  }

  Bytes query(
      Principal caller, String procedure, Object arguments, TxId version, boolean withIndex) {
    hasMetHole = false;
    var runs = new RetiredRuns(withIndex ? folder : folder.resolve("none"));
    try (Snapshot snapshot = store.snapshotAt(version);
        var retired = new RetiredReader(new Ledger(), snapshot, runs, this, () -> nanos)) {
      var call = new Operation.Call(procedure, Json.write(arguments));
      return (withIndex ? indexed : scanning)
          .query(snapshot, snapshot, caller, call, (_, _) -> retired)
          .json();
    }
  }

  /** Has the record leave for the archive, as far as a transaction. */
  void retireThrough(TxId last) {
    var horizon = new Horizon(1, 0, 0, 1, last, now.toEpochMilli(), 0, 0, List.of());
    var retire = new Mutation.Put(Horizon.TABLE.name(), Horizon.KEY, Json.write(horizon));
    var _ = commit(new Principal("node", Role.NODE), new Operation.ServerWrite(List.of(retire)));
  }

  @Override
  public List<TxBatch> batches(long after, long through) {
    if (after + 1 == holeSeqno) {
      hasMetHole = true;
      throw new TidemarkException(ErrorCode.TOO_OLD, "the archive has a hole");
    }
    long end = after < holeSeqno ? Math.min(through, holeSeqno - 1) : through;
    List<TxBatch> next =
        log.tailMap(after, false).values().stream().limit(Math.min(50, end - after)).toList();
    archivedReads += next.size();
    nanos += archiveDelay.toNanos();
    return next;
  }

  /** The retired files of the index stay on this node's disk, where a query finds them too. */
  @Override
  public RunSource runAfter(String application, int indexerVersion, long seqno) {
    return null;
  }

  @Override
  public long givenUpBefore(long millis) {
    return hasMetHole && isHoleGivenUp ? holeSeqno : givenUpSeqno;
  }

  /** On disk it dates its batches, so that their rows go to the record's files. */
  @Override
  public boolean keepsDatesInOrder() {
    return engine instanceof RocksEngine;
  }

  @Override
  public void append(TxBatch batch) {
    log.put(batch.lastSeqno(), batch);
  }

  @Override
  public void outcome(Boolean token, Outcome outcome) {
    if (outcome instanceof Outcome.Refused(var error)) {
      throw new AssertionError(error);
    }
  }

  @Override
  public void rerun(Rerun<Boolean> rerun) {
    throw new AssertionError("nothing races here");
  }

  @Override
  public void close() {
    indexes.close();
    engine.close();
  }
}
