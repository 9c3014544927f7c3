package io.tidemark.store.txn.execute;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Attempted;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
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
import io.tidemark.store.data.IndexEntry;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.ContextLoader;
import io.tidemark.store.os.ProcessorWait;
import io.tidemark.store.os.StackRoom;
import io.tidemark.store.rights.Rights;
import io.tidemark.store.rights.RuleReader;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.flat.KeyAccess;
import io.tidemark.store.txn.flat.RunHeader;
import io.tidemark.store.txn.time.Reach;
import io.tidemark.store.txn.time.ReadTimer;
import io.tidemark.store.txn.time.SequencerTime;
import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.watch.RunningCall;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a request, as a procedure sees it. It finds tables by name in the catalog, keeps their
 * indexes up to date, and enforces the time limit.
 *
 * <p>An operation that throws may be half done, so its exception decides the outcome even if the
 * procedure catches it. Only {@link #attempt} goes on after a decline, as it undoes the whole call.
 */
final class TransactionContext implements StoredTransaction {
  private static final int MOST_NESTED_CALLS = 16;
  private static final int STEPS_PER_CLOCK_READ = 16;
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
  private final @Nullable CallMonitor monitor;
  private final long nowMillis;
  private final long startNanos;
  private final ReadWriteSet readWriteSet;
  private final boolean hasForecast;
  private final Thread thread = Thread.currentThread();
  private @Nullable Reader rights;
  private @Nullable Reach reach;
  private Preparer.@Nullable RetiredRecords retiredRecords;
  private @Nullable Catalog catalog;
  private @Nullable JsonDocument scannedArguments;
  private @Nullable Bytes requestId;
  private @Nullable RuntimeException failure;
  private boolean insideOperation;
  private boolean finished;
  private boolean onlyReads;
  private @Nullable RunningCall running;
  private int steps;
  private long expiryMillis = RunHeader.NEVER;
  private long earliestMillis;
  private long runNanos;

  /**
   * The procedure that another has called, while it runs. Its application decides what it writes.
   */
  private @Nullable Procedure<?> called;

  /** The application whose procedure has called {@link #called}. */
  private @Nullable String callingApplication;

  private @Nullable KeyCheck keyCheck;

  /** The procedure, called by another, in which the {@link #failure} arose. */
  private @Nullable Procedure<?> failedIn;

  private @Nullable NumberedCalls numberedCalls;
  private int depth;
  private int appended;

  private ProcessorWait processorWait = ProcessorWait.NONE;

  /** What {@link #atEnd} was given. Few transactions have any. */
  private @Nullable List<LastStep> lastSteps;

  private record LastStep(
      @Nullable Procedure<?> givenBy,
      @Nullable String callingApplication,
      boolean onlyReads,
      int callNumber,
      @Nullable ClassLoader loader,
      Runnable body) {}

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
    this.monitor = attempt.preparer.monitor();
    this.nowMillis = attempt.millis;
    this.startNanos = options.nanoClock().getAsLong();
    this.readWriteSet = new ReadWriteSet(snapshot, reads, predicted, this::step);
    this.hasForecast = !predicted.isEmpty();
    this.requestId = request.requestId();
    if (attempt.isEmbedded) { // No other store could run it sooner.
      processorWait = options.nanoClock().processorWaitFromNow();
    }
  }

  void findRightsIn(Reader state) {
    rights = state;
  }

  /** For a query, whose version is not the newest just because it runs now. */
  void findReachIn(Reach judge) {
    reach = judge;
  }

  void findRetiredRowsIn(Preparer.RetiredRecords archive) {
    retiredRecords = archive;
  }

  @Override
  public Reader rights() {
    if (rights == null) {
      rights = request.isFromClient() ? new CommittedRights() : this;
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

  /** The arguments of the request's own call, scanned once for both its fingerprint and binding. */
  JsonDocument argumentsOf(Operation.Call call) {
    if (scannedArguments == null) {
      scannedArguments = JsonDocument.scan(call.arguments().array());
    }
    return scannedArguments;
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

  /** A procedure's code decides what it shows, so code that may yet be undone answers no member. */
  Procedure<?> procedure(String name) {
    Procedure<?> procedure = catalog().procedure(name);
    if (isOnlyPending(committed -> catalog().hasSameCode(name, committed))) {
      throw TidemarkException.unavailable(
          "a new version of procedure %s is being activated; try again".formatted(name));
    }
    return procedure;
  }

  private boolean isOnlyPending(Predicate<Catalog> hasTheRunsCode) {
    return !caller().readsEverything()
        && rights() instanceof Rights ofClient
        && !ofClient.hasCommittedCode(hasTheRunsCode);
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
    if (!attempt.wasDeferred()) { // A procedure that is always slow must get through some time.
      expiryMillis = Math.min(expiryMillis, nowMillis + SequencerTime.TOLERANCE_MILLIS);
    }
    return Instant.ofEpochMilli(nowMillis);
  }

  @Override
  public boolean hasPassed(Instant deadline) {
    Instant now = Instant.ofEpochMilli(nowMillis);
    if (now.until(deadline).abs().compareTo(attempt.clockDoubt) < 0) {
      throw failed(
          TidemarkException.unavailable(
              "too few of the nodes' wall clocks agree to tell whether %s has passed"
                  .formatted(deadline)));
    }
    if (!now.isBefore(deadline)) {
      return true;
    }
    if (deadline.isBefore(Instant.ofEpochMilli(expiryMillis))) {
      expiryMillis = deadline.plusNanos(999_999).toEpochMilli(); // Rounded up.
    }
    return false;
  }

  @Override
  public boolean reaches(Instant time) {
    StackRoom.READ.require();
    long latestMillis;
    try {
      latestMillis = reads.time(() -> LedgerTime.latestMillis(snapshot));
    } catch (RuntimeException e) {
      throw failed(e);
    }
    if (reach != null) {
      return reach.covers(latestMillis, time);
    }
    if (Reach.BY_DATE.covers(latestMillis, time)) {
      return true;
    }
    Duration wait = Reach.waitFor(time, nowMillis, latestMillis);
    if (wait == null || attempt.isAheadOfDates) {
      return false;
    }
    if (wait.isPositive()) {
      Instant then = Instant.ofEpochMilli(nowMillis).plus(wait);
      String message = "the answer is not final before %s; ask again then".formatted(then);
      throw failed(new TidemarkException(ErrorCode.UNAVAILABLE, message, wait, null));
    }
    // The call's own date will close the span, and the sequencer checks that it does.
    if (time.isAfter(Instant.ofEpochMilli(earliestMillis))) {
      earliestMillis = time.plusNanos(999_999).toEpochMilli(); // Rounded up.
    }
    return true;
  }

  @Override
  public void requireReached(TxId id) {
    if (snapshot.version().compareTo(id) < 0) {
      throw failed(TidemarkException.about(ErrorCode.UNAVAILABLE, id, id + " is not here yet"));
    }
  }

  @Override
  public boolean isCommitted(TxId writer) {
    return reach == null || writer.seqno() <= snapshot.committedPart().version().seqno();
  }

  /** A call gets none, so that its stored result does not depend on the node that ran it. */
  @Override
  public @Nullable RecordIndex recordIndex(Table table) {
    requireUsable();
    Application owner = reach == null ? null : catalog().applicationOf(table.name()).orElse(null);
    return owner == null || hasCheckedKeys(table)
        ? null
        : options.recordIndexes().find(owner, snapshot);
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

  /** The earliest date with which the run holds. */
  long earliestMillis() {
    return earliestMillis;
  }

  /** From when on the run no longer holds, because of what it was told of the time. */
  long expiryMillis() {
    return expiryMillis;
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
      insideOperation = false;
      return value == null ? null : Bytes.wrap(value);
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
          checked(
              table, null, enter(table).scan(readWriteSet, range, order, limit, Long.MAX_VALUE)));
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
      // The table may be another application's, whose extractor decides what the index shows.
      if (isOnlyPending(committed -> catalog().hasSameCodeForTable(table.name(), committed))) {
        throw TidemarkException.unavailable(
            "a new version of index %s is being activated; try again".formatted(index.name()));
      }
      return leave(
          checked(
              table,
              index,
              enter(table).scanIndex(readWriteSet, index, indexKeys, order, after, limit)));
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  /** Has each key that the run reads checked, which may throw. */
  void checkKeysWith(@Nullable KeyCheck check) {
    keyCheck = check;
  }

  private List<Row> checked(Table table, @Nullable Index index, List<Row> rows) {
    if (keyCheck != null) {
      for (Row row : rows) {
        keyCheck.check(table, null, row.key());
        if (index != null) {
          keyCheck.check(table, index, IndexEntry.of(index, row).indexKey());
        }
      }
    }
    return rows;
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
      insideOperation = false;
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
      StoredKey key = requireOwn(enter(table)).appendedKey(owner, appended++);
      Limits.require("a value's size", value.length(), Limits.VALUE_BYTES);
      readWriteSet.insertDerived(key, value.array()).dateOffset = dateOffset;
      insideOperation = false;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public void remember(Table table, Bytes key) {
    try {
      Table own = requireOwn(enter(table)).table();
      StoredKey stored = remembered(generation(), own, key);
      // These rows have no undo records, so none may be written twice.
      if (readWriteSet.value(stored) == null) {
        readWriteSet.set(stored, Bytes.EMPTY.array(), true);
      }
      insideOperation = false;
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
      insideOperation = false;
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
      StoredTable stored = requireWritable(enter(table));
      if (!stored.table().indexes().isEmpty()) {
        throw TidemarkException.badRequest("table " + table.name() + " has an index: no adds");
      }
      StoredKey storedKey = stored.key(key);
      byte[] before = stored.upcoming().isEmpty() ? null : readWriteSet.value(storedKey);
      Objects.requireNonNull(bound);
      readWriteSet.add(
          storedKey, delta, numberedCalls == null ? bound : numberedCalls.number(storedKey, bound));
      if (!stored.upcoming().isEmpty()) {
        IndexUpdates.write(readWriteSet, stored, key, before, readWriteSet.value(storedKey));
      }
      insideOperation = false;
    } catch (RuntimeException e) {
      throw failed(e);
    }
  }

  @Override
  public @Nullable Object call(String name, Object arguments) {
    requireUsable();
    Procedure<?> outer = called;
    String outerApplication = callingApplication;
    boolean outerOnlyReads = onlyReads;
    boolean returned = false;
    try {
      step();
      Limits.require("the depth of calls", ++depth, MOST_NESTED_CALLS);
      String calling = runningProcedure();
      String application = calling == null ? null : catalog().ownerOf(calling);
      if (!Objects.equals(application, catalog().ownerOf(name))) {
        callingApplication = application;
      }
      called = procedure(name);
      onlyReads |= called.isQuery();
      Object result = run(called, arguments);
      requireIntact();
      returned = true;
      return result;
    } catch (RuntimeException e) {
      throw failed(e);
    } finally {
      depth--;
      called = outer;
      callingApplication = outerApplication;
      onlyReads = outerOnlyReads;
      insideOperation = !returned;
    }
  }

  @Override
  public Attempted attempt(String name, Object arguments) {
    requireUsable();
    boolean isDryRun = onlyReads;
    int firstStep = lastSteps == null ? 0 : lastSteps.size();
    Savepoint start = readWriteSet.save();
    Runnable undo = undoing(start);
    try {
      onlyReads = false;
      Object result = call(name, arguments);
      tryEnding(start, firstStep);
      if (isDryRun) {
        undo.run();
      } else {
        readWriteSet.release(start);
      }
      return new Attempted(result, null);
    } catch (RuntimeException e) {
      // What the store threw first counts, and not what the procedure made of it.
      if (!(Objects.requireNonNullElse(failure, e) instanceof Decline decline)) {
        throw failed(e);
      }
      failure = null;
      failedIn = null;
      insideOperation = false;
      undo.run();
      return new Attempted(null, decline.reason());
    } catch (Error e) {
      insideOperation = true; // The call is neither kept nor undone.
      throw e;
    } finally {
      onlyReads = isDryRun;
    }
  }

  /**
   * Throws the decline that an attempted call would meet if the transaction ended now. Its last
   * steps are run for that, and undone, because they must also hold after all that follows.
   */
  private void tryEnding(Savepoint start, int firstStep) {
    readWriteSet.requireWithinBoundsSince(start);
    if (lastSteps != null && lastSteps.size() > firstStep) {
      Savepoint trial = readWriteSet.save();
      Runnable undo = undoing(trial);
      try {
        runLastSteps(firstStep);
        requireIntact();
        readWriteSet.requireWithinBoundsSince(trial);
      } finally {
        undo.run();
      }
    }
  }

  /** Returns what takes the run back to a savepoint that has just been opened. */
  private Runnable undoing(Savepoint point) {
    int appendedBefore = appended;
    int boundsBefore = numberedCalls == null ? 0 : numberedCalls.count();
    int stepsBefore = lastSteps == null ? 0 : lastSteps.size();
    return () -> {
      readWriteSet.rollBackTo(point);
      appended = appendedBefore;
      if (numberedCalls != null) {
        numberedCalls.undoTo(boundsBefore);
      }
      if (lastSteps != null) {
        lastSteps.subList(stepsBefore, lastSteps.size()).clear();
      }
    };
  }

  @Override
  public @Nullable String callingApplication() {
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
    Objects.checkIndex(number, Integer.MAX_VALUE);
    if (called == null) {
      if (numberedCalls == null) {
        numberedCalls = new NumberedCalls();
      }
      numberedCalls.current = number;
    }
  }

  /** What {@link #beginCall} was last given, or {@link Decline#NO_CALL}. */
  int callNumber() {
    return numberedCalls == null ? Decline.NO_CALL : numberedCalls.current;
  }

  @Override
  public boolean isOnlyRelease() {
    return options.isOnlyRelease().getAsBoolean();
  }

  /** The procedure that failed, if it is not the request's own but one that it called. */
  @Nullable String failedCallee() {
    return failedIn == null ? null : failedIn.name();
  }

  /** The innermost procedure, or null if the request is no call and has called none. */
  private @Nullable String runningProcedure() {
    if (called != null) {
      return called.name();
    }
    return request.operation() instanceof Operation.Call call ? call.procedure() : null;
  }

  private <A> @Nullable Object run(Procedure<A> procedure, Object arguments) {
    Class<A> type = procedure.arguments();
    try (var _ = ContextLoader.use(catalog().loaderOf(procedure.name()))) {
      A bound =
          type.isInstance(arguments)
              ? type.cast(arguments)
              : Json.read(Json.write(arguments), type);
      return procedure.body().run(this, bound);
    }
  }

  @Override
  public void atEnd(Runnable step) {
    requireUsable();
    if (lastSteps == null) {
      lastSteps = new ArrayList<>();
    }
    try {
      Limits.require(
          "the number of steps at the end", lastSteps.size() + 1, Limits.TRANSACTION_KEYS);
    } catch (RuntimeException e) {
      throw failed(e);
    }
    lastSteps.add(stepHere(step));
  }

  /** Runs the steps of {@link #atEnd}, and any that those add. */
  void runLastSteps() {
    if (lastSteps != null) {
      runLastSteps(0);
    }
  }

  private void runLastSteps(int first) {
    List<LastStep> all = Objects.requireNonNull(lastSteps);
    LastStep here = stepHere(() -> {});
    try {
      for (int i = first; i < all.size(); i++) {
        takeRightsOf(all.get(i));
        if (numberedCalls != null) {
          numberedCalls.current = all.get(i).callNumber();
        }
        try (var _ = ContextLoader.use(all.get(i).loader())) {
          all.get(i).body().run();
        }
      }
    } finally {
      takeRightsOf(here);
    }
  }

  private LastStep stepHere(Runnable body) {
    return new LastStep(
        called, callingApplication, onlyReads, callNumber(), ContextLoader.current(), body);
  }

  private void takeRightsOf(LastStep step) {
    called = step.givenBy();
    callingApplication = step.callingApplication();
    onlyReads = step.onlyReads();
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
    onlyReads = procedure.isQuery();
    if (kind == RunningCall.Kind.QUERY) {
      readWriteSet.neverValidate();
      processorWait = options.nanoClock().processorWaitFromNow();
    }
    if (monitor != null) {
      var call = new RunningCall(procedure.name(), arguments, caller(), request.requestId(), kind);
      call.discount(processorWait);
      monitor.begin(call);
      running = call;
    }
  }

  /** Ends the run, and returns how long it took. Later operations throw. */
  long finish() {
    finished = true;
    runNanos = options.nanoClock().getAsLong() - startNanos;
    if (monitor != null && running != null) {
      monitor.end(running, runNanos);
      running = null;
    }
    return runNanos;
  }

  /** How long the run took, once it has finished. */
  long runNanos() {
    return runNanos;
  }

  /** For a refusal that stands whatever is written meanwhile, and however late it is delivered. */
  void dropDependencies() {
    readWriteSet.dropAll();
    expiryMillis = RunHeader.NEVER;
    earliestMillis = 0;
  }

  /** Throws what an operation threw, if one did. */
  void requireIntact() {
    if (failure != null) {
      throw failure;
    }
    if (insideOperation) {
      throw new IllegalStateException("the procedure carried on after an error in the store");
    }
  }

  void requireInTime(long elapsedNanos) {
    if (processorWait.exceeds(elapsedNanos, options.timeLimit())) {
      throw reads.overdue(RunFailures.nameOf(request));
    }
  }

  private void write(Table table, Bytes key, byte @Nullable [] value) {
    try {
      StoredTable stored = requireWritable(enter(table));
      StoredKey storedKey = stored.key(key);
      Limits.require("a value's size", value == null ? 0 : value.length, Limits.VALUE_BYTES);
      if (!stored.indexes().isEmpty() || !stored.upcoming().isEmpty()) {
        IndexUpdates.write(readWriteSet, stored, key, readWriteSet.value(storedKey), value);
      }
      // A large row is likely on disk, and a blind write should not wait for it.
      readWriteSet.set(storedKey, value, stored.table().layout() != Table.Layout.LARGE);
      insideOperation = false;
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

  private StoredTable requireWritable(StoredTable stored) {
    if (stored.table().layout() == Table.Layout.RECORD) {
      throw TidemarkException.badRequest(
          "record table " + stored.table().name() + " takes only appends");
    }
    stored.requireWritesAvailable();
    return requireOwn(stored);
  }

  private StoredTable requireOwn(StoredTable stored) {
    if (onlyReads) {
      throw new TidemarkException(
          ErrorCode.PROCEDURE_FAILED,
          RunFailures.nameOf(request) + " is a query, and may only read");
    }
    String table = stored.table().name();
    String writer = runningProcedure();
    if (writer != null && !catalog().mayWrite(writer, table)) {
      throw TidemarkException.forbidden(
          "procedure %s may not write table %s".formatted(writer, table));
    }
    return stored;
  }

  private void requireUsable() {
    StackRoom.READ.require();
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
    insideOperation = true;
    step();
    return catalog().stored(table);
  }

  private List<Row> leave(List<Row> rows) {
    if (hasForecast && attempt.isEmbedded && request.operation() instanceof Operation.Inline) {
      // The body may keep a row, and ask for its version when it is too late to run again.
      for (Row row : rows) {
        var _ = row.version();
      }
    }
    insideOperation = false;
    return rows;
  }

  /** Counts a piece of work, and now and then checks the time limit. */
  void step() {
    if (++steps % STEPS_PER_CLOCK_READ == 0) {
      requireInTime(options.nanoClock().getAsLong() - startNanos);
    }
  }

  private RuntimeException failed(RuntimeException error) {
    if (failure == null) {
      failure = error;
      failedIn = called;
    }
    return error;
  }

  /** A client is told its result while that is Pending, so no right that may be undone counts. */
  private final class CommittedRights extends Rights {
    @Override
    public boolean hasCommittedCode(Predicate<Catalog> hasTheRunsCode) {
      return !snapshot.mayHavePendingSettings()
          || hasTheRunsCode.test(reads.time(() -> catalogs.at(snapshot.committedPart())));
    }

    @Override
    protected <T> T agreed(Function<Reader, T> lookUp) {
      T found = lookUp.apply(TransactionContext.this);
      try {
        var head = new RuleReader(catalogs, snapshot);
        T committed = reads.time(() -> lookUp.apply(head.committed()));
        // Without a prediction, only the run's own writes set what it found apart from the head.
        if (!found.equals(committed)
            && (hasForecast || !committed.equals(reads.time(() -> lookUp.apply(head))))) {
          throw beingChanged(caller());
        }
        return found;
      } catch (RuntimeException e) {
        throw failed(e);
      }
    }
  }
}
