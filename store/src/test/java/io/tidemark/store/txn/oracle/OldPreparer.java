package io.tidemark.store.txn.oracle;

import com.google.common.collect.Iterables;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.VersionNotYetKnown;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.rights.Rights;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.oracle.OldPrepared.Ending;
import io.tidemark.store.txn.request.UnfinishedUpgrade;
import io.tidemark.store.txn.time.Reach;
import io.tidemark.store.txn.time.SequencerTime;
import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.watch.RunningCall;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests against snapshots. Thread-safe; a call runs user code and may wait for the disk.
 */
public final class OldPreparer {
  /** The outcome of a shipped run that cannot be validated. The request itself must be sent. */
  public static final Outcome RUN_IT_HERE =
      new Outcome.Refused(
          TidemarkException.unavailable(
              "the leader cannot validate this run; send it the request"));

  private final Catalogs catalogs;
  private final long code;
  private final @Nullable CallMonitor monitor;
  private final TransactionOptions options;
  private final OldRequestAge age;
  private final OldBusyReruns busyReruns;
  private final OldRunFailures failures;
  private final Reach reach;

  public OldPreparer(Catalogs catalogs) {
    this(catalogs, TransactionOptions.DEFAULT);
  }

  public OldPreparer(Catalogs catalogs, TransactionOptions options) {
    this(catalogs, options, 0);
  }

  /** Replicas accept each other's shipped runs only if their {@code code} is the same. */
  public OldPreparer(Catalogs catalogs, TransactionOptions options, long code) {
    this(catalogs, options, code, null);
  }

  /** The {@code monitor} is shown every run of a procedure. */
  public OldPreparer(
      Catalogs catalogs, TransactionOptions options, long code, @Nullable CallMonitor monitor) {
    this.monitor = monitor;
    this.code = code;
    this.catalogs = catalogs;
    this.options = options;
    this.busyReruns = new OldBusyReruns(options.nanoClock());
    this.age = new OldRequestAge(options.requestRetention(), new UnfinishedUpgrade());
    this.failures = new OldRunFailures();
    this.reach = Reach.BY_DATE;
  }

  private OldPreparer(OldPreparer same, Reach reach) {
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
  public OldPreparer reaching(Reach judge) {
    return new OldPreparer(this, judge);
  }

  /** The same, but its runs and their lost races show in no monitor. */
  public OldPreparer unwatched() {
    return new OldPreparer(catalogs, options, code);
  }

  /** For one run. */
  public OldReadTimer newReadTimer() {
    return new OldReadTimer(options);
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
  public <T> OldPrepared<T> prepare(Snapshot snapshot, Request request, T token) {
    return prepare(snapshot, request, token, newReadTimer());
  }

  /** The same, for a caller that watches the run from another thread. */
  public <T> OldPrepared<T> prepare(
      Snapshot snapshot, Request request, T token, OldReadTimer reads) {
    return begin(new OldAttempt<>(this, request, token, wallMillis()), snapshot, reads);
  }

  /** The same, for a caller in this process, whose own thread is there to run the request again. */
  public <T> OldPrepared<T> prepareEmbedded(Snapshot snapshot, Request request, T token) {
    var attempt = new OldAttempt<>(this, request, token, wallMillis());
    attempt.isEmbedded = true;
    return begin(attempt, snapshot, newReadTimer());
  }

  private <T> OldPrepared<T> begin(OldAttempt<T> attempt, Snapshot snapshot, OldReadTimer reads) {
    Request request = attempt.request;
    return request.operation() instanceof Operation.Shipped(Bytes run)
        ? adopt(attempt, snapshot, OldRunCodec.decode(run.array(), code, request.caller()))
        : run(attempt, snapshot, reads, OldPredictedWrites.NONE);
  }

  /** Runs the request on a follower. It stops at its first range, which only the leader checks. */
  public OldPrepared<Request> prepareEarly(Snapshot snapshot, Request request, OldReadTimer reads) {
    var attempt = new OldAttempt<>(this, request, request, wallMillis());
    attempt.isEarly = true;
    return run(attempt, snapshot, reads, OldPredictedWrites.NONE);
  }

  /**
   * Encodes a run on a replica that does not lead, to spare the leader that work. The run has no
   * effect until the leader has validated it like one of its own.
   *
   * @param out gets the bytes of an {@link Operation.Shipped}
   * @return false if they are of no use, and the leader must run the request. Only it may refuse
   *     one or answer a duplicate, and it checks ranges while it runs
   */
  boolean ship(Snapshot snapshot, OldPrepared<?> prepared, ByteWriter out) {
    Request request = prepared.attempt.request;
    if (!(prepared.ending instanceof Ending.Ran ran)
        || !prepared.ranges.isEmpty()
        || prepared.earliestMillis > 0
        || prepared.runNanos > OldRerunLimits.LAPSE_NANOS) {
      return false;
    }
    return new OldRunCodec(
            snapshot.version(),
            prepared.attempt.millis,
            prepared.expiryMillis,
            prepared.runNanos,
            ran,
            Iterables.any(prepared.accesses, OldKeyAccess::isRead) ? request : null,
            prepared.accesses)
        .encode(code, out);
  }

  /**
   * What became of a caller's own request, as of a snapshot. It runs nothing.
   *
   * @throws TidemarkException {@code NOT_FOUND} if it has not run, and {@code TOO_OLD} if it is too
   *     old to tell
   */
  public Outcome.Applied lookUp(Snapshot snapshot, Principal caller, Bytes requestId) {
    var key = new StoredKey(RequestKeys.of(caller.name(), OldRequestRecord.pack(requestId)));
    OldEarlierAttempt earlier = OldEarlierAttempt.find(snapshot::read, key, caller, requestId);
    if (earlier == null || !earlier.row().isFrom(caller.role())) {
      age.requireRemembered(caller, requestId, wallMillis(), snapshot);
      throw new TidemarkException(
          ErrorCode.NOT_FOUND,
          "request %s has not run. An attempt that is on its way still may, unless you cancel it"
              .formatted(requestId));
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
    Request request = Request.of(caller, call);
    var attempt = new OldAttempt<>(this, request, request, wallMillis());
    OldTransactionContext context =
        new OldTransactionContext(
            catalogs, options, attempt, snapshot, newReadTimer(), OldPredictedWrites.NONE);
    context.findRightsIn(rights);
    context.findReachIn(reach);
    try {
      Result result =
          resultOf(
              operate(call, context, snapshot, RunningCall.Kind.QUERY), Limits.QUERY_RESULT_BYTES);
      context.requireInTime(context.finish());
      return result;
    } catch (Decline decline) {
      return new Result.Declined(decline.reason());
    } catch (Throwable e) { // As for a call.
      throw failures.refusal(request, context.readWriteSet(), e);
    } finally {
      var _ = context.finish();
    }
  }

  @Nullable CallMonitor monitor() {
    return monitor;
  }

  UnfinishedUpgrade upgrade() {
    return age.upgrade();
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

  private <T> OldPrepared<T> adopt(
      OldAttempt<T> attempt, Snapshot head, @Nullable OldRunCodec encoded) {
    // One term has one log, so an earlier version of the head's term is in the head's history.
    if (encoded == null
        || encoded.version().term() != head.version().term()
        || encoded.version().seqno() > head.version().seqno()
        || Math.abs(encoded.wallMillis() - attempt.millis) > SequencerTime.TOLERANCE_MILLIS) {
      return new OldPrepared<>(
          attempt, head, new Ending.Answered(RUN_IT_HERE), List.of(), List.of(), 0);
    }
    Request call = encoded.call();
    return new OldPrepared<>(
        call == null ? attempt : new OldAttempt<>(this, call, attempt.token, attempt.millis),
        head.lineage(),
        encoded);
  }

  /** Throws only {@link VersionNotYetKnown}, and only if there is a prediction. */
  public <T> OldPrepared<T> runAgain(
      OldAttempt<T> attempt, Snapshot snapshot, OldPredictedWrites predicted) {
    try (OldBusyReruns.Run busy =
        attempt.isEmbedded ? null : busyReruns.tryBegin(attempt.request)) {
      if (busy == null && !attempt.isEmbedded) {
        var blocked =
            TidemarkException.overloaded(
                OldRunFailures.nameOf(attempt.request)
                    + " lost a race, and its earlier calls that did have not returned",
                Duration.ofSeconds(1));
        return new OldPrepared<>(
            attempt, snapshot, new Ending.Failed(blocked, null), List.of(), List.of(), 0);
      }
      attempt.moveOnTo(wallMillis());
      return run(attempt, snapshot, newReadTimer(), predicted);
    }
  }

  private <T> OldPrepared<T> run(
      OldAttempt<T> attempt, Snapshot snapshot, OldReadTimer reads, OldPredictedWrites predicted) {
    OldTransactionContext context =
        new OldTransactionContext(catalogs, options, attempt, snapshot, reads, predicted);
    if (attempt.isEarly) {
      context.readWriteSet().stopAtRanges();
    }
    Ending ending;
    long runNanos;
    OldRequestRecord record = null;
    try {
      requireWriter(attempt.request);
      record = OldRequestRecord.of(attempt.request, attempt.millis);
      ending = execute(attempt, record, context, snapshot, reads);
      runNanos = context.finish();
      context.requireInTime(runNanos);
    } catch (Throwable e) { // Whatever user code throws, a stack overflow too, harms only itself.
      runNanos = context.finish();
      if (context.readWriteSet().wasStopped()) {
        return new OldPrepared<>(
            attempt, snapshot, new Ending.Answered(RUN_IT_HERE), List.of(), List.of(), runNanos);
      }
      if (!predicted.isEmpty()) {
        VersionNotYetKnown.throwIfRaised();
      }
      ending =
          new Ending.Failed(failures.refusal(attempt.request, context.readWriteSet(), e), record);
      if (predicted.isEmpty()) {
        return new OldPrepared<>(attempt, snapshot, ending, List.of(), List.of(), runNanos);
      }
      // It may have failed on a prediction that never comes true, so its reads must still hold.
      context.readWriteSet().accesses().forEach(OldKeyAccess::dropWrites);
    }
    if (!predicted.isEmpty()) {
      VersionNotYetKnown.throwIfRaised();
    }
    OldReadWriteSet readWriteSet = context.readWriteSet();
    readWriteSet.shrink();
    var prepared =
        new OldPrepared<>(
            attempt, snapshot, ending, readWriteSet.accesses(), readWriteSet.ranges(), runNanos);
    prepared.asked = readWriteSet.asked();
    prepared.expiryMillis = context.expiryMillis();
    prepared.earliestMillis = context.earliestMillis();
    return prepared;
  }

  private Ending execute(
      OldAttempt<?> attempt,
      OldRequestRecord record,
      OldTransactionContext context,
      Snapshot snapshot,
      OldReadTimer reads) {
    Request request = attempt.request;
    if (request.requestId() != null) {
      Outcome earlier =
          record.answerIn(key -> reads.time(() -> snapshot.read(key)), request.requestId());
      if (earlier != null) {
        return new Ending.Answered(earlier);
      }
      age.requireNew(attempt, request.requestId(), snapshot);
    }
    requireNotRevoked(request, context);
    if (record.isCancellation()) {
      return new Ending.Ran(Result.CANCELLED, record);
    }
    var kind = attempt.wasDeferred() ? RunningCall.Kind.RERUN : RunningCall.Kind.FIRST_RUN;
    try {
      Result result =
          resultOf(operate(request.operation(), context, snapshot, kind), Limits.RESULT_BYTES);
      if (record.refusalToWrite(context.readWriteSet().accesses())
          instanceof Outcome.Refused refused) {
        throw refused.error();
      }
      return new Ending.Ran(result, record);
    } catch (Decline decline) {
      context.readWriteSet().accesses().forEach(OldKeyAccess::dropWrites);
      return new Ending.Ran(new Result.Declined(decline.reason()), record);
    }
  }

  /** Returns what the operation returned. What the store threw outranks what it made of that. */
  private @Nullable Object operate(
      Operation operation,
      OldTransactionContext context,
      Snapshot snapshot,
      RunningCall.Kind kind) {
    Object returned = null;
    try {
      switch (operation) {
        case Operation.Call call ->
            returned =
                call(
                    context.catalog().procedure(call.procedure()), call.arguments(), context, kind);
        case Operation.Commit commit -> OldClientTransactions.run(commit, context, snapshot);
        case Operation.ServerWrite write ->
            OldClientTransactions.mutate(write.mutations(), context);
        case Operation.Inline inline -> inline.body().accept(context);
        case Operation.Cancel _ -> {}
        case Operation.Shipped _ -> throw new IllegalStateException("a shipped run is run again");
      }
      context.runLastSteps();
    } catch (RuntimeException e) {
      context.requireIntact();
      throw e;
    }
    context.requireIntact();
    return returned;
  }

  private static <A> @Nullable Object call(
      Procedure<A> procedure, Bytes json, OldTransactionContext context, RunningCall.Kind kind) {
    Limits.require("the arguments' size", json.length(), Limits.REQUEST_BYTES);
    if (kind == RunningCall.Kind.QUERY && !procedure.isQuery()) {
      throw TidemarkException.badRequest(
          "procedure " + procedure.name() + " is not a query; call it");
    }
    context.begin(procedure, json, kind);
    return procedure.body().run(context, Json.readArguments(json, procedure.arguments()));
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
  private static void requireNotRevoked(Request request, Reader state) {
    String name = request.caller().name();
    if (request.isFromClient()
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
