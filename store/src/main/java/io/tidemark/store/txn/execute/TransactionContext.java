package io.tidemark.store.txn.execute;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.api.json.StoredReads;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Attempted;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.KeptRecord;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Retirement;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredReader;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.StackRoom;
import io.tidemark.store.posting.KeptReader;
import io.tidemark.store.rights.KeyCheck;
import io.tidemark.store.rights.RuleReader;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.flat.KeyAccess;
import io.tidemark.store.txn.time.ReadTimer;
import io.tidemark.store.watch.RunningCall;
import io.tidemark.store.window.StoredKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a request, as a procedure sees it. It finds tables by name in the catalog, and keeps
 * their indexes up to date. {@link RunTime} owns its date and its time limit, {@link NestedCalls}
 * the procedures that it calls, and {@link RunRights} what it may do.
 *
 * <p>An operation that throws may be half done, so its exception decides the outcome even if the
 * procedure catches it. Only {@link #attempt} goes on after a decline, as it undoes the whole call.
 */
final class TransactionContext implements StoredTransaction {
  private static final Logger APPLICATION_LOG = LoggerFactory.getLogger("application");
  private static final RateLimiter LOG_RATE = RateLimiter.create(100);
  private static final StoredTable REVOKED = new StoredTable(Table.REVOKED);
  private static final StoredKey GENERATION =
      new StoredTable(RememberedKeys.GENERATION).key(RememberedKeys.KEY);

  private final Catalogs catalogs;
  private final Snapshot snapshot;
  private final ReadTimer reads;
  private final TransactionOptions options;
  private final Attempt<?> attempt;
  private final Request request;
  private final RunTime time;
  private final ReadWriteSet readWriteSet;
  private final boolean hasForecast;
  private final Thread thread = Thread.currentThread();
  private @Nullable Reader rights;
  private @Nullable StoredReads bindings;
  private Preparer.@Nullable RetiredRecords retiredRecords;
  private @Nullable Catalog catalog;
  private @Nullable JsonDocument arguments;
  private @Nullable Bytes requestId;
  private @Nullable RuntimeException failure;
  private boolean isHalfDone;

  /** Whether the request's own procedure is known to leave room on the stack. */
  private boolean isShallow;

  private boolean trustsBuiltInCode;
  private boolean finished;
  private boolean isQuery;
  private @Nullable KeyCheck keyCheck;
  private int appended;

  /** That of the request's own procedure, once that has begun. */
  private @Nullable String application;

  /** Null until the procedure calls another, numbers its calls or asks for a step at the end. */
  private @Nullable NestedCalls calls;

  TransactionContext(
      Catalogs catalogs,
      TransactionOptions options,
      Attempt<?> attempt,
      Snapshot snapshot,
      ReadTimer reads,
      PredictedWrites predicted) {
    this.reads = reads;
    this.catalogs = catalogs;
    this.snapshot = snapshot;
    this.options = options;
    this.attempt = attempt;
    this.request = attempt.request;
    this.time = new RunTime(this, attempt, options, reads);
    this.readWriteSet = new ReadWriteSet(snapshot, reads, predicted, time);
    this.hasForecast = !predicted.isEmpty();
    this.requestId = request.requestId();
  }

  /** Ties the rows that the run gets to its notes, whichever thread then decodes them. */
  void noteBindingsIn(StoredReads notes) {
    bindings = notes;
  }

  void findRightsIn(Reader state) {
    rights = state;
  }

  /**
   * For a run at the foot of a node's executor. A procedure that is in no jar is then the program's
   * own, and has no deep recursion, so its operations need not each ask for room on the stack.
   */
  void runOnExecutor() {
    trustsBuiltInCode = true;
  }

  /** The loader of the request's own procedure, which is null unless it is in a jar. */
  @Nullable ClassLoader loaderOf(Operation.Call call) {
    ClassLoader loader = catalog().loaderOf(call.procedure());
    isShallow = trustsBuiltInCode && loader == null;
    return loader;
  }

  void findRetiredRowsIn(Preparer.RetiredRecords archive) {
    retiredRecords = archive;
  }

  @Override
  public Reader rights() {
    if (rights == null) {
      rights = request.isFromClient() ? new RunRights(this) : this;
    }
    return rights;
  }

  @Override
  public List<RuleReader> ruleStates() {
    var own = new RuleReader(catalogs, snapshot);
    return List.of(own, rights instanceof RuleReader given ? given : own.committed());
  }

  ReadWriteSet readWriteSet() {
    return readWriteSet;
  }

  RunTime time() {
    return time;
  }

  Request request() {
    return request;
  }

  Snapshot snapshot() {
    return snapshot;
  }

  Catalogs catalogs() {
    return catalogs;
  }

  ReadTimer reads() {
    return reads;
  }

  /** Whether it sees the predicted writes of runs that are ahead of it in a rerun. */
  boolean hasForecast() {
    return hasForecast;
  }

  private NestedCalls calls() {
    if (calls == null) {
      calls = new NestedCalls(this, isQuery);
    }
    return calls;
  }

  /** Those of the request's own call, scanned once for both its fingerprint and its binding. */
  JsonDocument arguments(Operation.Call call) {
    if (arguments == null) {
      arguments = JsonDocument.scan(call.arguments().array());
    }
    return arguments;
  }

  /** Found at first use, since that may read the disk and fail. */
  @Override
  public Catalog catalog() {
    if (catalog == null) {
      Catalog known = catalogs.knownAt(snapshot);
      catalog = known != null ? known : reads.time(() -> catalogs.at(snapshot));
    }
    return catalog;
  }

  Procedure<?> procedure(String name) {
    Procedure<?> procedure = catalog().procedure(name);
    RunRights.requireCommittedCode(this, name);
    return procedure;
  }

  @Override
  public StoredReader stored() {
    return readWriteSet;
  }

  @Override
  public void set(StoredKey key, byte @Nullable [] value) {
    readWriteSet.set(key, value, true);
  }

  @Override
  public Principal caller() {
    return request.caller();
  }

  @Override
  public boolean isSweep() {
    return request.isSweep();
  }

  @Override
  public Bytes requestId() {
    if (requestId == null) {
      StackRoom.READ.require();
      requestId = Bytes.utf8(UUID.randomUUID().toString());
    }
    return requestId;
  }

  @Override
  public Instant now() {
    return time.now();
  }

  @Override
  public boolean hasPassed(Instant deadline) {
    return time.hasPassed(deadline);
  }

  @Override
  public boolean reaches(Instant time) {
    return this.time.reaches(time);
  }

  @Override
  public void requireReached(TxId id) {
    if (snapshot.version().compareTo(id) < 0) {
      throw notHereYet(id);
    }
  }

  @Override
  public void requireInHistory(TxId id) {
    if (!isInHistory(id)) {
      throw notHereYet(id);
    }
  }

  /** The store's owner makes this error final if the transaction can never arrive. */
  private RuntimeException notHereYet(TxId id) {
    return failed(TidemarkException.about(ErrorCode.UNAVAILABLE, id, id + " is not here yet"));
  }

  private boolean isInHistory(TxId id) {
    TxId version = snapshot.version();
    return id.seqno() <= version.seqno()
        && (id.term() == version.term()
            || id.equals(TxId.ZERO)
            || (id.term() < version.term() && options.history().leadsTo(id, snapshot)));
  }

  @Override
  public boolean isCommitted(TxId writer) {
    return isInHistory(writer)
        && (!time.hasOwnVersion() || writer.seqno() <= snapshot.committedPart().version().seqno());
  }

  /** A call gets none, so that its stored result does not depend on the node that ran it. */
  @Override
  public @Nullable RecordIndex recordIndex(Table table) {
    Application owner = ownerForQuery(table);
    if (owner == null) {
      return null;
    }
    if (options.recordIndexes().isBuilding(owner)) {
      reads.noteUnfinishedIndex();
    }
    return options.recordIndexes().viewOf(owner, snapshot);
  }

  /** Whether the run has asked for an index that this node is still building. */
  boolean lackedIndex() {
    return reads.lackedIndex();
  }

  @Override
  public @Nullable KeptRecord keptRecord(Table table) {
    Application owner = ownerForQuery(table);
    return owner == null ? null : new KeptReader(owner, snapshot);
  }

  private @Nullable Application ownerForQuery(Table table) {
    requireUsable();
    return time.hasOwnVersion() && !hasCheckedKeys(table)
        ? catalog().applicationOf(table.name()).orElse(null)
        : null;
  }

  @Override
  public @Nullable RetiredRecord retiredRecord(Table table) {
    requireUsable();
    Application owner = catalog().applicationOf(table.name()).orElse(null);
    try {
      return owner == null || retiredRecords == null || hasCheckedKeys(table)
          ? null
          : retiredRecords.find(owner, snapshot);
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  private boolean hasCheckedKeys(Table table) {
    return keyCheck != null && keyCheck.concerns(table);
  }

  @Override
  public @Nullable Bytes get(Table table, Bytes key) {
    try {
      StoredTable stored = enter(table);
      Retirement.requireKept(readWriteSet, table, key);
      Limits.require("a key's size", key.length(), Limits.KEY_BYTES);
      if (keyCheck != null) {
        keyCheck.check(table, null, key);
      }
      byte[] value =
          readWriteSet.seesNoSettingsIn(stored) ? null : stored.read(readWriteSet::value, key);
      isHalfDone = false;
      return value == null ? null : Bytes.wrap(value).handedTo(bindings);
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public boolean isRevoked(String name) {
    return mayHaveRevocations() && StoredTransaction.super.isRevoked(name);
  }

  /** False if it is known, without a read, that nobody has been revoked. */
  boolean mayHaveRevocations() {
    requireUsable();
    return !readWriteSet.seesNoSettingsIn(REVOKED);
  }

  @Override
  public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
    try {
      return leave(
          table, null, enter(table).scan(readWriteSet, range, order, limit, Long.MAX_VALUE));
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public List<Row> scanPage(Table table, KeyRange range) {
    requireUsable();
    return readWriteSet.countingOnlyBytes(() -> scan(table, range, Limits.PAGE_ROWS));
  }

  @Override
  public List<Row> scanIndex(
      Table table, Index index, KeyRange indexKeys, Order order, @Nullable Row after, int limit) {
    try {
      requireUsable();
      RunRights.requireCommittedCode(this, table, index);
      return leave(
          table,
          index,
          enter(table).scanIndex(readWriteSet, index, indexKeys, order, after, limit));
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  /** Has each key that the run reads checked, which may throw. */
  void checkKeysWith(@Nullable KeyCheck check) {
    keyCheck = check;
  }

  @Override
  public Retired retired() {
    return Horizon.decode(get(Horizon.TABLE, Horizon.KEY)).retired();
  }

  @Override
  public void put(Table table, Bytes key, Bytes value) {
    write(table, key, value.array());
  }

  @Override
  public void delete(Table table, Bytes key) {
    write(table, key, null);
  }

  @Override
  public boolean hasWritten(Table table, Bytes key) {
    try {
      boolean written = readWriteSet.hasWritten(enter(table).key(key));
      isHalfDone = false;
      return written;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public void append(Table table, Bytes owner, Bytes value) {
    appendRow(table, owner, value, KeyAccess.UNDATED);
  }

  @Override
  public void appendDated(Table table, Bytes owner, Bytes value, int dateOffset) {
    Objects.checkFromIndexSize(dateOffset, LedgerTime.DATE_BYTES, value.length());
    appendRow(table, owner, value, dateOffset);
  }

  private void appendRow(Table table, Bytes owner, Bytes value, int dateOffset) {
    try {
      StoredKey key = RunRights.requireOwn(this, enter(table)).appendedKey(owner, appended++);
      Limits.require("a value's size", value.length(), Limits.VALUE_BYTES);
      readWriteSet.insertDerived(key, value.array()).dateOffset = dateOffset;
      isHalfDone = false;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  int appendedRows() {
    return appended;
  }

  void undoAppendsAfter(int rows) {
    appended = rows;
  }

  @Override
  public void remember(Table table, Bytes key) {
    try {
      Table own = RunRights.requireOwn(this, enter(table)).table();
      StoredKey stored = remembered(generation(), own, key);
      // These rows have no undo records, so none may be written twice.
      if (readWriteSet.value(stored) == null) {
        readWriteSet.set(stored, Bytes.EMPTY.array(), true);
      }
      isHalfDone = false;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public boolean remembers(Table table, Bytes key) {
    try {
      Table known = enter(table).table();
      int generation = generation();
      boolean found =
          readWriteSet.value(remembered(generation, known, key)) != null
              || (generation > 0
                  && readWriteSet.value(remembered(generation - 1, known, key)) != null);
      isHalfDone = false;
      return found;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public boolean mayLackRememberedKeys() {
    StackRoom.READ.require();
    try {
      // Once the first generation has ended, all that 0.1.0 did is older than the retention.
      return attempt.preparer.upgrade().hasRunFirstRelease(snapshot) && generation() == 0;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public void add(Table table, Bytes key, long delta, Bound bound) {
    try {
      StoredTable stored = RunRights.requireWritable(this, enter(table));
      if (!stored.table().indexes().isEmpty()) {
        throw TidemarkException.badRequest("table " + table.name() + " has an index: no adds");
      }
      StoredKey storedKey = stored.key(key);
      byte[] before = stored.upcoming().isEmpty() ? null : readWriteSet.value(storedKey);
      Objects.requireNonNull(bound);
      readWriteSet.add(storedKey, delta, calls == null ? bound : calls.numbered(storedKey, bound));
      if (!stored.upcoming().isEmpty()) {
        IndexUpdates.write(readWriteSet, stored, key, before, readWriteSet.value(storedKey));
      }
      isHalfDone = false;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public @Nullable Object call(String name, Object arguments) {
    requireUsable();
    return calls().call(name, arguments);
  }

  @Override
  public Attempted attempt(String name, Object arguments) {
    requireUsable();
    return calls().attempt(name, arguments);
  }

  @Override
  public @Nullable String callingApplication() {
    String callingApplication = calls == null ? null : calls.callingApplication();
    String sweeping = callingApplication == null ? request.sweepingApplication() : null;
    String running = sweeping == null ? null : runningProcedure();
    // A sweep may name another application's procedure, and then its own application is calling.
    return running == null || Objects.equals(sweeping, catalog().ownerOf(running))
        ? callingApplication
        : sweeping;
  }

  @Override
  public boolean hasApplication(String name) {
    try {
      return catalog().serves(name);
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public boolean hasProcedure(String name) {
    try {
      return catalog().ownerOf(name) != null;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public void beginCall(int number) {
    requireUsable();
    calls().beginCall(number);
  }

  /** What {@link #beginCall} was last given, or {@link Decline#NO_CALL}. */
  int callNumber() {
    return calls == null ? Decline.NO_CALL : calls.callNumber();
  }

  @Override
  public boolean isOnlyRelease() {
    return options.isOnlyRelease().getAsBoolean();
  }

  /** The procedure that failed, if it is not the request's own but one that it called. */
  @Nullable String failedCallee() {
    return calls == null ? null : calls.failedCallee();
  }

  /** Whether the procedure that runs now may not write. */
  boolean onlyReads() {
    return calls == null ? isQuery : calls.onlyReads();
  }

  /** The innermost procedure, or null if the request is no call and has called none. */
  @Nullable String runningProcedure() {
    Procedure<?> called = calls == null ? null : calls.called();
    if (called != null) {
      return called.name();
    }
    return request.operation() instanceof Operation.Call call ? call.procedure() : null;
  }

  /** The application of the {@link #runningProcedure}, if there is one. */
  @Nullable String runningApplication() {
    if (calls == null && application != null) {
      return application;
    }
    String running = runningProcedure();
    return running == null ? null : catalog().ownerOf(running);
  }

  @Override
  public void atEnd(Runnable step) {
    requireUsable();
    calls().atEnd(step);
  }

  /** Runs the steps of {@link #atEnd}, and any that those add. */
  void runLastSteps() {
    if (calls != null) {
      calls.runLastSteps();
    }
  }

  @Override
  public void log(Supplier<String> message) {
    StackRoom.READ.require();
    if (APPLICATION_LOG.isInfoEnabled() && LOG_RATE.tryAcquire()) {
      APPLICATION_LOG.info(
          "{} for {}: {}", RunFailures.nameOf(request), caller().name(), message.get());
    }
  }

  void noteLoss(StoredKey key) {
    attempt.noteLoss(key);
  }

  /** Notes that the procedure is about to begin. */
  void begin(Procedure<?> procedure, Bytes arguments, RunningCall.Kind kind) {
    isQuery = procedure.isQuery();
    application = catalog().ownerOf(procedure.name());
    if (kind == RunningCall.Kind.QUERY) {
      readWriteSet.neverValidate();
    }
    time.begin(procedure, arguments, kind);
  }

  /** Ends the run, and returns how long it took. Later operations throw. */
  long finish() {
    finished = true;
    return time.finish();
  }

  /** For a refusal that stands whatever is written meanwhile, and however late it is delivered. */
  void dropDependencies() {
    readWriteSet.dropAll();
    time.dropLimitsOnDate();
  }

  /** Throws what an operation threw, if one did. */
  void requireIntact() {
    if (failure != null) {
      throw failure;
    }
    if (isHalfDone) {
      throw new IllegalStateException("the procedure carried on after an error in the store");
    }
  }

  private void write(Table table, Bytes key, byte @Nullable [] value) {
    try {
      StoredTable stored = RunRights.requireWritable(this, enter(table));
      StoredKey storedKey = stored.key(key);
      Limits.require("a value's size", value == null ? 0 : value.length, Limits.VALUE_BYTES);
      if (!stored.indexes().isEmpty() || !stored.upcoming().isEmpty()) {
        IndexUpdates.write(readWriteSet, stored, key, readWriteSet.value(storedKey), value);
      }
      // A large row is likely on disk, and a blind write should not wait for it.
      readWriteSet.set(storedKey, value, stored.table().layout() != Table.Layout.LARGE);
      isHalfDone = false;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  private int generation() {
    byte[] value = readWriteSet.value(GENERATION);
    return value == null ? 0 : (int) Bytes.wrap(value).asLong();
  }

  private static StoredKey remembered(int generation, Table table, Bytes key) {
    Limits.require("a key's size", key.length(), Limits.KEY_BYTES);
    return new StoredKey(RememberedKeys.of(generation, table, key));
  }

  private void requireUsable() {
    if (!isShallow || calls != null) {
      StackRoom.READ.require();
    }
    if (!Thread.currentThread().equals(thread)) {
      throw new IllegalStateException("the transaction was used by another thread than its own");
    }
    if (finished) {
      throw new IllegalStateException("the transaction was used after its procedure returned");
    }
    requireIntact();
  }

  private StoredTable enter(Table table) {
    requireUsable();
    Brake.obey(); // For the built-in applications, whose code is not rewritten.
    isHalfDone = true;
    time.step();
    return catalog().stored(table);
  }

  /** Ends a scan. */
  private List<Row> leave(Table table, @Nullable Index index, List<Row> rows) {
    if (keyCheck != null) {
      keyCheck.checkAll(table, index, rows);
    }
    if (hasForecast && attempt.isEmbedded && request.operation() instanceof Operation.Inline) {
      // The body may keep a row, and ask for its version when it is too late to run again.
      for (Row row : rows) {
        var _ = row.version();
      }
    }
    isHalfDone = false;
    StoredReads notes = bindings;
    return notes == null
        ? rows
        : new ArrayList<>(Lists.transform(rows, row -> row.handedTo(notes)));
  }

  /** Notes an exception of an operation. The first one decides the outcome. */
  RuntimeException failed(RuntimeException error) {
    if (failure == null) {
      failure = error;
      if (calls != null) {
        calls.noteFirstFailure();
      }
    }
    return error;
  }

  RuntimeException firstFailureOr(RuntimeException later) {
    return Objects.requireNonNullElse(failure, later);
  }

  /** Lets the run go on, for a caller that undoes all of the failed operation. */
  void forgetFailure() {
    failure = null;
    isHalfDone = false;
  }

  void setHalfDone(boolean halfDone) {
    isHalfDone = halfDone;
  }
}
