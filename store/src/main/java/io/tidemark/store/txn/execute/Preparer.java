package io.tidemark.store.txn.execute;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.VersionNotYetKnown;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.api.json.StoredReads;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.os.ContextLoader;
import io.tidemark.store.rights.KeyCheck;
import io.tidemark.store.rights.Rights;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.audit.AuditedCalls;
import io.tidemark.store.txn.execute.Prepared.Ending;
import io.tidemark.store.txn.fields.ErasedFields;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.flat.FlatRunWriter;
import io.tidemark.store.txn.flat.RunBytes;
import io.tidemark.store.txn.flat.RunHeader;
import io.tidemark.store.txn.request.EarlierAttempt;
import io.tidemark.store.txn.request.OldSpellings;
import io.tidemark.store.txn.request.RequestRecord;
import io.tidemark.store.txn.request.UnfinishedUpgrade;
import io.tidemark.store.txn.time.Reach;
import io.tidemark.store.txn.time.ReadTimer;
import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.watch.RunningCall;
import io.tidemark.store.window.Lineage;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests against snapshots. Thread-safe; a call runs user code and may wait for the disk.
 */
public final class Preparer {
  /** The outcome of a shipped run that cannot be validated. The request itself must be sent. */
  public static final Outcome RUN_IT_HERE =
      new Outcome.Refused(
          TidemarkException.unavailable(
              "the leader cannot validate this run; send it the request"));

  private final Catalogs catalogs;
  private final long code;
  private final @Nullable CallMonitor monitor;
  private final TransactionOptions options;
  private final RequestAge age;
  private final BusyReruns busyReruns;
  private final RunFailures failures;
  private final Reach reach;

  public Preparer(Catalogs catalogs) {
    this(catalogs, TransactionOptions.DEFAULT);
  }

  public Preparer(Catalogs catalogs, TransactionOptions options) {
    this(catalogs, options, 0);
  }

  /** Replicas accept each other's shipped runs only if their {@code code} is the same. */
  public Preparer(Catalogs catalogs, TransactionOptions options, long code) {
    this(catalogs, options, code, null);
  }

  /** The {@code monitor} is shown every run of a procedure. */
  public Preparer(
      Catalogs catalogs, TransactionOptions options, long code, @Nullable CallMonitor monitor) {
    this.monitor = monitor;
    this.code = code;
    this.catalogs = catalogs;
    this.options = options;
    this.busyReruns = new BusyReruns(options.nanoClock());
    this.age =
        new RequestAge(
            options.requestRetention(), new UnfinishedUpgrade(), options.refusesUndatedIds());
    this.failures = new RunFailures();
    this.reach = Reach.BY_DATE;
  }

  private Preparer(Preparer same, Reach reach) {
    this.monitor = same.monitor;
    this.code = same.code;
    this.catalogs = same.catalogs;
    this.options = same.options;
    this.busyReruns = same.busyReruns;
    this.age = same.age;
    this.failures = same.failures;
    this.reach = reach;
  }

  /** The same, for a query of whose version it is known what it {@link Transaction#reaches}. */
  public Preparer reaching(Reach judge) {
    return new Preparer(this, judge);
  }

  /** The same, but with another catalog, and its runs show in no monitor. */
  public Preparer unwatched(Catalogs other) {
    return new Preparer(other, options, code);
  }

  /** For one run. */
  public ReadTimer newReadTimer() {
    return new ReadTimer(options);
  }

  /** How long one run may take. */
  public Duration timeLimit() {
    return options.timeLimit();
  }

  /**
   * Runs the request, and never throws: a refusal too goes to the sequencer, which delivers it.
   *
   * @param snapshot a recent one at the head; many requests may share it
   * @param token comes back with the outcome
   */
  public <T> Prepared<T> prepare(Snapshot snapshot, Request request, T token) {
    return prepare(snapshot, request, token, newReadTimer());
  }

  /** The same, for a caller that watches the run from another thread. */
  public <T> Prepared<T> prepare(Snapshot snapshot, Request request, T token, ReadTimer reads) {
    var attempt = new Attempt<>(this, request, token, wallMillis());
    return runHere(attempt, snapshot, reads, PredictedWrites.NONE);
  }

  /** The same, for a caller in this process, whose own thread is there to run the request again. */
  public <T> Prepared<T> prepareEmbedded(Snapshot snapshot, Request request, T token) {
    var attempt = new Attempt<>(this, request, token, wallMillis());
    attempt.isEmbedded = true;
    return runHere(attempt, snapshot, newReadTimer(), PredictedWrites.NONE);
  }

  /**
   * Runs the request on a replica that does not lead, to spare the leader that work, and appends
   * one write to a proposal. That is the run, which has no effect until the leader has validated it
   * like one of its own. Or it is the request itself: only the leader may refuse one or answer a
   * duplicate, and only it checks ranges, so a run here stops at its first.
   *
   * @return an ending that has a result if the run was appended, and none if the request was
   */
  public Ending propose(Snapshot snapshot, Request request, ReadTimer reads, ByteWriter proposal) {
    var attempt = new Attempt<>(this, request, request, wallMillis());
    var context =
        new TransactionContext(catalogs, options, attempt, snapshot, reads, PredictedWrites.NONE);
    context.runOnExecutor();
    context.readWriteSet().stopAtRanges();
    Ending ending = run(attempt, context, snapshot, reads, PredictedWrites.NONE);
    if (ending instanceof Ending.Ran && ship(attempt, context, snapshot, ending, proposal)) {
      return ending;
    }
    WriteCodec.putRequest(request, proposal);
    return ending instanceof Ending.Ran ? new Ending.Answered(RUN_IT_HERE) : ending;
  }

  /**
   * Runs the request on the leader, and appends the run to a proposal as a follower would, since
   * the sequencer takes bytes more quickly than objects.
   *
   * @param unshipped gets the run instead, if it cannot be appended
   */
  public <T> Ending proposeOwn(
      Snapshot snapshot,
      Request request,
      T token,
      ReadTimer reads,
      ByteWriter proposal,
      Consumer<Prepared<T>> unshipped) {
    var attempt = new Attempt<>(this, request, token, wallMillis());
    var context =
        new TransactionContext(catalogs, options, attempt, snapshot, reads, PredictedWrites.NONE);
    context.runOnExecutor();
    Ending ending = run(attempt, context, snapshot, reads, PredictedWrites.NONE);
    if (!(ending instanceof Ending.Ran && ship(attempt, context, snapshot, ending, proposal))) {
      unshipped.accept(prepared(attempt, context, snapshot, ending));
    }
    return ending;
  }

  /**
   * Makes objects of another replica's run, which has to wait or does not end as it was proposed.
   *
   * @param lineage one that holds the run's version
   * @param tokens makes its token, given its caller and the result that it proposed
   */
  public <T> Prepared<T> adopt(
      FlatRun run, Lineage lineage, BiFunction<Principal, Result, T> tokens) {
    byte[] flat = run.bytes().toArray();
    Envelope envelope = run.envelope().toEnvelope();
    Result result = Result.of(run.verdict(), Bytes.wrap(run.body().toArray()));
    Request request = run.call(envelope.caller());
    if (request == null) {
      request = Request.of(envelope.caller(), new Operation.Shipped(Bytes.wrap(flat)));
    }
    var attempt =
        new Attempt<>(this, request, tokens.apply(envelope.caller(), result), wallMillis());
    var ending = new Ending.Ran(result, RequestRecord.shipped(envelope));
    return new Prepared<>(attempt, lineage, ending, run, new RunBytes(flat));
  }

  /**
   * What became of a caller's own request, as of a snapshot. It runs nothing.
   *
   * @throws TidemarkException {@code NOT_FOUND} if it has not run, and {@code TOO_OLD} if it is too
   *     old to tell
   */
  public Outcome.Applied lookUp(Snapshot snapshot, Principal caller, Bytes requestId) {
    var key = new StoredKey(RequestKeys.of(caller.name(), RequestRecord.pack(requestId)));
    EarlierAttempt earlier =
        EarlierAttempt.find(snapshot::read, key, caller, requestId, OldSpellings.ANY);
    if (earlier == null || !earlier.row().isFrom(caller.role())) {
      age.requireRemembered(caller, requestId, wallMillis(), snapshot);
      throw new TidemarkException(
          ErrorCode.NOT_FOUND,
          ("request %s of the %s %s is not Committed. An attempt that is Pending or on its way may yet be, unless"
                  + " you cancel it first. No other identity's requests were searched")
              .formatted(requestId, caller.role().name().toLowerCase(Locale.ROOT), caller.name()));
    }
    return switch (earlier.outcome(ErrorCode.TOO_OLD)) {
      case Outcome.Applied applied -> applied;
      case Outcome.Refused refused -> throw refused.error();
    };
  }

  /**
   * Runs a procedure that only reads, at any version, and throws if it is refused.
   *
   * @param rights what it gets from {@link Reader#rights}
   */
  public Result query(Snapshot snapshot, Reader rights, Principal caller, Operation.Call call) {
    return query(snapshot, rights, caller, call, (_, _) -> null);
  }

  /** Gives a query what {@link Transaction#retiredRecord} returns. */
  public interface RetiredRecords {
    @Nullable RetiredRecord find(Application application, Snapshot snapshot);
  }

  /** The same, on a node that may have an archive. */
  public Result query(
      Snapshot snapshot,
      Reader rights,
      Principal caller,
      Operation.Call call,
      RetiredRecords archive) {
    return query(snapshot, rights, caller, call, archive, null);
  }

  /** The same, with a check of each key that the query reads. */
  public Result query(
      Snapshot snapshot,
      Reader rights,
      Principal caller,
      Operation.Call call,
      RetiredRecords archive,
      @Nullable KeyCheck keyCheck) {
    Request request = Request.of(caller, call);
    var attempt = new Attempt<>(this, request, request, wallMillis());
    TransactionContext context =
        new TransactionContext(
            catalogs, options, attempt, snapshot, newReadTimer(), PredictedWrites.NONE);
    context.findRightsIn(rights);
    context.time().findReachIn(reach);
    context.findRetiredRowsIn(archive);
    context.checkKeysWith(keyCheck);
    try {
      Result result = perform(call, context, snapshot, RunningCall.Kind.QUERY);
      context.time().requireInTime(context.finish());
      return result;
    } catch (Decline decline) {
      return new Result.Declined(decline.reason());
    } catch (Throwable e) { // As for a call.
      throw failures.refusal(request, context, e);
    } finally {
      var _ = context.finish();
    }
  }

  /**
   * Counts a client transaction that wrote this key, and waits its turn at it, as a loser there.
   */
  public void noteTurn(String table, Bytes key) {
    if (monitor != null) {
      var plain = new StoredTable(Table.of(table, Table.Layout.LARGE));
      monitor.hotKeys().lost(plain.key(key), "commit");
    }
  }

  @Nullable CallMonitor monitor() {
    return monitor;
  }

  UnfinishedUpgrade upgrade() {
    return age.upgrade();
  }

  /** Identifies this program in the runs that it makes. */
  public long code() {
    return code;
  }

  public long wallMillis() {
    return options.wallClock().millis();
  }

  public long runningNanos() {
    return options.nanoClock().getAsLong();
  }

  Duration wallClockDoubt() {
    return options.wallClockDoubt().get();
  }

  /** Throws only {@link VersionNotYetKnown}, and only if there is a prediction. */
  public <T> Prepared<T> runAgain(
      Attempt<T> attempt, Snapshot snapshot, PredictedWrites predicted) {
    try (BusyReruns.Run busy = attempt.isEmbedded ? null : busyReruns.tryBegin(attempt.request)) {
      if (busy == null && !attempt.isEmbedded) {
        var blocked =
            TidemarkException.overloaded(
                RunFailures.nameOf(attempt.request)
                    + " lost a race, and its earlier calls that did have not returned",
                Duration.ofSeconds(1));
        var context =
            new TransactionContext(catalogs, options, attempt, snapshot, newReadTimer(), predicted);
        var _ = context.finish();
        return prepared(attempt, context, snapshot, new Ending.Failed(blocked, null));
      }
      attempt.moveOnTo(wallMillis());
      return runHere(attempt, snapshot, newReadTimer(), predicted);
    }
  }

  private <T> Prepared<T> runHere(
      Attempt<T> attempt, Snapshot snapshot, ReadTimer reads, PredictedWrites predicted) {
    var context = new TransactionContext(catalogs, options, attempt, snapshot, reads, predicted);
    return prepared(attempt, context, snapshot, run(attempt, context, snapshot, reads, predicted));
  }

  private <T> Prepared<T> prepared(
      Attempt<T> attempt, TransactionContext context, Snapshot snapshot, Ending ending) {
    ReadWriteSet readWriteSet = context.readWriteSet();
    RunBytes flat =
        FlatRunWriter.local(headerOf(attempt, context, snapshot, ending), readWriteSet.accesses());
    return new Prepared<>(attempt, snapshot, ending, readWriteSet, flat, context.time().runNanos());
  }

  /** Returns false, and appends nothing, if the run would be of no use to the leader. */
  private boolean ship(
      Attempt<?> attempt,
      TransactionContext context,
      Snapshot snapshot,
      Ending ending,
      ByteWriter out) {
    ReadWriteSet readWriteSet = context.readWriteSet();
    return readWriteSet.ranges().isEmpty()
        && context.time().earliestMillis() == 0
        && context.time().runNanos() <= RerunLimits.LAPSE_NANOS
        && WriteCodec.putRun(
            headerOf(attempt, context, snapshot, ending),
            readWriteSet.hasReads() ? attempt.request : null,
            readWriteSet.accesses(),
            out);
  }

  private RunHeader headerOf(
      Attempt<?> attempt, TransactionContext context, Snapshot snapshot, Ending ending) {
    RequestRecord record = ending.record();
    Result result = ending.result();
    return new RunHeader(
        code,
        snapshot.version(),
        context.time().expiryMillis(),
        context.time().earliestMillis(),
        context.time().runNanos(),
        record == null
            ? new Envelope(attempt.millis, attempt.request.caller(), "", Bytes.EMPTY, 0)
            : record.envelope(),
        record == null ? null : record.key(),
        ending instanceof Ending.Ran ran ? ran.verdict(context.readWriteSet().hasWrites()) : null,
        result == null ? Bytes.EMPTY : result.body());
  }

  private Ending run(
      Attempt<?> attempt,
      TransactionContext context,
      Snapshot snapshot,
      ReadTimer reads,
      PredictedWrites predicted) {
    Ending ending;
    RequestRecord record = null;
    try {
      requireWriter(attempt.request);
      JsonDocument arguments =
          attempt.request.operation() instanceof Operation.Call call
              ? context.arguments(call)
              : null;
      record = RequestRecord.of(attempt.request, attempt.millis, arguments);
      ending = execute(attempt, record, context, snapshot, reads);
      context.time().requireInTime(context.finish());
    } catch (Throwable e) { // Whatever user code throws, a stack overflow too, harms only itself.
      var _ = context.finish();
      if (context.readWriteSet().wasStopped()) {
        return new Ending.Answered(RUN_IT_HERE);
      }
      if (!predicted.isEmpty()) {
        VersionNotYetKnown.throwIfRaised();
      }
      ending = new Ending.Failed(failures.refusal(attempt.request, context, e), record);
      // It may have failed on a prediction that never comes true. Then its reads must still hold.
      context.readWriteSet().dropWrites();
      if (predicted.isEmpty()) {
        context.dropDependencies();
      }
    }
    if (!predicted.isEmpty()) {
      VersionNotYetKnown.throwIfRaised();
    }
    context.readWriteSet().shrink();
    return ending;
  }

  private Ending execute(
      Attempt<?> attempt,
      RequestRecord record,
      TransactionContext context,
      Snapshot snapshot,
      ReadTimer reads) {
    Request request = attempt.request;
    Bytes requestId = request.requestId();
    if (requestId != null) {
      Outcome earlier =
          reads.time(
              () -> record.answerIn(snapshot::read, requestId, upgrade().spellingsAt(snapshot)));
      if (earlier != null) {
        return new Ending.Answered(earlier);
      }
      age.requireNew(attempt, requestId, record.packedId(), snapshot);
    }
    requireNotRevoked(request, context);
    if (record.isCancellation()) {
      return new Ending.Ran(Result.CANCELLED, record);
    }
    var kind = attempt.wasDeferred() ? RunningCall.Kind.RERUN : RunningCall.Kind.FIRST_RUN;
    try {
      Result result = perform(request.operation(), context, snapshot, kind);
      if (request.caller().role().runsTheCluster()) {
        AuditedCalls.record(
            request,
            attempt.millis,
            context.readWriteSet().hasWrites(),
            context,
            context.readWriteSet().accesses(),
            context.readWriteSet()::setBeyondLimits);
      }
      if (record.refusalToWrite(context.readWriteSet().hasWrites())
          instanceof Outcome.Refused refused) {
        throw refused.error();
      }
      return new Ending.Ran(result, record);
    } catch (Decline decline) {
      context.readWriteSet().fetchDeferred(); // An add to what is no counter is still refused.
      context.readWriteSet().dropWrites();
      return new Ending.Ran(
          new Result.Declined(decline.reason(), Bytes.EMPTY, context.callNumber()), record);
    }
  }

  /** Binding a call's arguments and writing its result run the application's code too. */
  private Result perform(
      Operation operation, TransactionContext context, Snapshot snapshot, RunningCall.Kind kind) {
    ClassLoader loader = operation instanceof Operation.Call call ? context.loaderOf(call) : null;
    try (var _ = ContextLoader.use(loader)) {
      return resultOf(
          operate(operation, context, snapshot, kind),
          kind == RunningCall.Kind.QUERY ? Limits.QUERY_RESULT_BYTES : Limits.RESULT_BYTES);
    }
  }

  /** Returns what the operation returned. What the store threw outranks what it made of that. */
  private @Nullable Object operate(
      Operation operation, TransactionContext context, Snapshot snapshot, RunningCall.Kind kind) {
    Object returned = null;
    try (var bound = new StoredReads(kind != RunningCall.Kind.QUERY)) {
      if (kind != RunningCall.Kind.QUERY) {
        context.noteBindingsIn(bound);
      }
      switch (operation) {
        case Operation.Call call ->
            returned = call(context.procedure(call.procedure()), call, context, kind);
        case Operation.Commit commit -> ClientTransactions.run(commit, context, snapshot);
        case Operation.ServerWrite write -> ClientTransactions.run(write, context);
        case Operation.Inline inline -> inline.body().accept(context);
        case Operation.Cancel _ -> {}
        case Operation.Shipped _ -> throw new IllegalStateException("a shipped run is run again");
      }
      context.runLastSteps();
      List<StoredReads.Read> reads = bound.soFar();
      if (!reads.isEmpty()) {
        ReadWriteSet run = context.readWriteSet();
        ErasedFields.requireNone(
            reads, type -> context.catalog().isOfNewestJar(type), run.accesses(), run::replacedBy);
      }
    } catch (RuntimeException e) {
      context.requireIntact();
      throw e;
    }
    context.requireIntact();
    if (kind == RunningCall.Kind.FIRST_RUN) {
      context.readWriteSet().fetchWhatLeaderLacks();
    } else {
      context.readWriteSet().fetchDeferred(); // The later runs of a rerun go on from its sums.
    }
    return returned;
  }

  private static <A> @Nullable Object call(
      Procedure<A> procedure,
      Operation.Call call,
      TransactionContext context,
      RunningCall.Kind kind) {
    Bytes json = call.arguments();
    Limits.require("the arguments' size", json.length(), Limits.REQUEST_BYTES);
    if (kind == RunningCall.Kind.QUERY && !procedure.isQuery()) {
      throw TidemarkException.badRequest(
          "procedure " + procedure.name() + " is not a query; call it");
    }
    context.begin(procedure, json, kind);
    A arguments = Json.readArguments(context.arguments(call), procedure.arguments());
    return procedure.body().run(context, arguments);
  }

  private static Result resultOf(@Nullable Object returned, int limit) {
    if (returned == null) {
      return Result.NONE;
    }
    Bytes result = Json.write(returned);
    Limits.require("the result's size", result.length(), limit);
    return new Result.Returned(result);
  }

  /** Revocations are settings, so a run that has missed one is made again. */
  private static void requireNotRevoked(Request request, TransactionContext state) {
    String name = request.caller().name();
    if (request.isFromClient()
        && state.mayHaveRevocations()
        && (state.isRevoked(name)
            || state.get(Table.REVOKED, Bytes.utf8(request.serial())) != null)) {
      throw Rights.revoked(request.caller());
    }
  }

  private static void requireWriter(Request request) {
    Role role = request.caller().role();
    if ((role == Role.AUDITOR || role == Role.NODE)
        && !(request.operation() instanceof Operation.ServerWrite
            || request.operation() instanceof Operation.Inline)) {
      throw TidemarkException.forbidden(request.caller().name() + " may not write");
    }
  }
}
