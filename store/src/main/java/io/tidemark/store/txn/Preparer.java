package io.tidemark.store.txn;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.txn.Prepared.Ending;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs requests against snapshots. Thread-safe; a call runs user code and may wait for the disk.
 */
public final class Preparer {
  private static final Logger LOG = LoggerFactory.getLogger(Preparer.class);

  /**
   * How far a client's clock may be from the leader's. A first attempt dated later is refused, as
   * the request would outlive its record; so is one within this much of the end of the retention.
   */
  private static final long CLOCK_SKEW_MILLIS = Duration.ofMinutes(10).toMillis();

  /** A shipped run whose {@code now()} is further than this from the leader's is run again. */
  private static final long SHIPPED_SKEW_MILLIS = 2000;

  static final Outcome RUN_IT_HERE =
      new Outcome.Refused(
          new TidemarkException(
              ErrorCode.CONFLICT, "the leader cannot validate this run; send it the request"));

  private final Catalog catalog;
  private final long code;
  private final TransactionOptions options;
  private final ClientTransactions clientTransactions;
  private final RateLimiter failureLogs = RateLimiter.create(1);

  public Preparer(Catalog catalog) {
    this(catalog, TransactionOptions.DEFAULT);
  }

  public Preparer(Catalog catalog, TransactionOptions options) {
    this(catalog, options, 0);
  }

  /** Replicas accept each other's shipped runs only if their {@code code} is the same. */
  public Preparer(Catalog catalog, TransactionOptions options, long code) {
    this.code = code;
    this.catalog = catalog;
    this.options = options;
    this.clientTransactions = new ClientTransactions(catalog);
  }

  /**
   * Runs the request, and never throws: a refusal too goes to the sequencer, which delivers it.
   *
   * @param snapshot a recent one at the head; many requests may share it
   * @param token comes back with the outcome
   */
  public <T> Prepared<T> prepare(Snapshot snapshot, Request request, T token) {
    Attempt<T> attempt = new Attempt<>(this, request, token, options.wallClock().millis());
    return request.operation() instanceof Operation.Shipped(Bytes run)
        ? adopt(attempt, snapshot, Shipment.decode(run.array(), code, request.caller()))
        : run(attempt, snapshot, Map.of());
  }

  /**
   * Runs a call on a replica that does not lead, to spare the leader that work. The run has no
   * effect until the leader has validated it like one of its own.
   *
   * @return the bytes of an {@link Operation.Shipped}, or null if the leader must run the request.
   *     Only it may refuse one or answer a duplicate, and it checks ranges while it runs
   */
  public byte @Nullable [] ship(Snapshot snapshot, Request request) {
    Prepared<?> prepared = prepare(snapshot, request, request);
    if (!(prepared.ending instanceof Ending.Ran ran)
        || !prepared.ranges.isEmpty()
        || prepared.runNanos > Reservations.LAPSE_NANOS) {
      return null;
    }
    return new Shipment(
            snapshot.version(),
            prepared.attempt.arrivalMillis,
            prepared.runNanos,
            ran,
            Iterables.any(prepared.accesses, Access::isRead) ? request : null,
            prepared.accesses)
        .encode(code);
  }

  private <T> Prepared<T> adopt(Attempt<T> attempt, Snapshot head, @Nullable Shipment shipment) {
    // One term has one log, so an earlier version of the head's term is in the head's history.
    if (shipment == null
        || shipment.version().term() != head.version().term()
        || shipment.version().seqno() > head.version().seqno()
        || Math.abs(shipment.wallMillis() - attempt.arrivalMillis) > SHIPPED_SKEW_MILLIS) {
      return new Prepared<>(
          attempt, head, new Ending.Answered(RUN_IT_HERE), List.of(), List.of(), 0);
    }
    Request call = shipment.call();
    return new Prepared<>(
        call == null ? attempt : new Attempt<>(this, call, attempt.token, attempt.arrivalMillis),
        head.lineage(),
        shipment);
  }

  <T> Prepared<T> run(Attempt<T> attempt, Snapshot snapshot, Map<StoredKey, Access> predicted) {
    Draft draft = new Draft(catalog, options, attempt, snapshot, predicted);
    Ending ending;
    long runNanos;
    try {
      ending = execute(attempt, draft, snapshot);
      runNanos = draft.finish();
      draft.requireInTime(runNanos);
    } catch (Throwable e) { // Whatever user code throws, a stack overflow too, harms only itself.
      runNanos = draft.finish();
      ending = new Ending.Answered(new Outcome.Refused(refusal(attempt.request, e)));
      if (predicted.isEmpty()) {
        return new Prepared<>(attempt, snapshot, ending, List.of(), List.of(), runNanos);
      }
      // It may have failed on a prediction that never comes true, so its reads must still hold.
      draft.footprint().accesses().forEach(Access::dropWrites);
    }
    Footprint footprint = draft.footprint();
    footprint.shrink();
    return new Prepared<>(
        attempt, snapshot, ending, footprint.accesses(), footprint.ranges(), runNanos);
  }

  private Ending execute(Attempt<?> attempt, Draft draft, Snapshot snapshot) {
    Request request = attempt.request;
    requireWriter(request);
    RequestRecord record = null;
    if (request.requestId() != null) {
      record = new RequestRecord(request, request.requestId());
      Versioned earlier = snapshot.read(record.key());
      if (earlier != null) {
        return new Ending.Answered(record.answerFrom(earlier));
      }
      requireRecent(request.firstAttemptMillis(), attempt.arrivalMillis, snapshot);
    }
    try {
      return new Ending.Ran(resultOf(operate(request.operation(), draft, snapshot)), record);
    } catch (Decline decline) {
      draft.footprint().accesses().forEach(Access::dropWrites);
      return new Ending.Ran(new Result.Declined(decline.reason()), record);
    }
  }

  /** Returns what the operation returned. What the store threw outranks what it made of that. */
  private @Nullable Object operate(Operation operation, Draft draft, Snapshot snapshot) {
    Object returned = null;
    try {
      switch (operation) {
        case Operation.Call call ->
            returned = call(catalog.procedure(call.procedure()), call.arguments(), draft);
        case Operation.Commit commit -> clientTransactions.run(commit, draft, snapshot);
        case Operation.ServerWrite write -> clientTransactions.mutate(write.mutations(), draft);
        case Operation.Inline inline -> inline.body().accept(draft);
        case Operation.Shipped _ -> throw new IllegalStateException("a shipped run is run again");
      }
    } catch (RuntimeException e) {
      draft.requireIntact();
      throw e;
    }
    draft.requireIntact();
    return returned;
  }

  private static <A> @Nullable Object call(Procedure<A> procedure, Bytes json, Draft draft) {
    Limits.require("the arguments' size", json.length(), Limits.REQUEST_BYTES);
    return procedure.body().run(draft, Json.read(json, procedure.arguments()));
  }

  private static Result resultOf(@Nullable Object returned) {
    if (returned == null) {
      return Result.NONE;
    }
    Bytes result = Json.write(returned);
    Limits.require("the result's size", result.length(), Limits.RESULT_BYTES);
    return new Result.Returned(result);
  }

  private static void requireWriter(Request request) {
    Role role = request.caller().role();
    if ((role == Role.AUDITOR || role == Role.NODE)
        && !(request.operation() instanceof Operation.ServerWrite)) {
      throw TidemarkException.forbidden(request.caller().name() + " may not write");
    }
  }

  private void requireRecent(long firstAttemptMillis, long nowMillis, Snapshot snapshot) {
    if (firstAttemptMillis == 0) {
      return;
    }
    long retentionMillis = options.requestRetention().toMillis();
    long skewMillis = Math.min(CLOCK_SKEW_MILLIS, retentionMillis / 10);
    if (firstAttemptMillis > nowMillis + skewMillis) {
      throw TidemarkException.badRequest(
          "the first attempt is dated in the future; check the client's clock");
    }
    // The floor tells what is really gone: the retention may have been shorter, here or on a peer.
    long floorMillis = snapshot.requestFloorMillis();
    long oldestMillis =
        Math.max(
            nowMillis - retentionMillis + skewMillis,
            floorMillis == 0 ? Long.MIN_VALUE : floorMillis + CLOCK_SKEW_MILLIS);
    if (firstAttemptMillis < oldestMillis) {
      throw new TidemarkException(
          ErrorCode.REQUEST_EXPIRED,
          "the first attempt is older than the request IDs that are kept (from "
              + Instant.ofEpochMilli(oldestMillis)
              + "), so it may have taken effect and is not run again");
    }
  }

  private TidemarkException refusal(Request request, Throwable thrown) {
    if (thrown instanceof TidemarkException refusal && refusal.code() != ErrorCode.UNKNOWN) {
      return refusal;
    }
    String what =
        request.operation() instanceof Operation.Call call
            ? "procedure " + Bytes.utf8(call.procedure())
            : "the transaction";
    if (failureLogs.tryAcquire()) {
      LOG.warn("{} failed for {}", what, request.caller().name(), thrown);
    }
    // The exception's own message stays in the log: it may hold what the caller must not read.
    return thrown instanceof EngineException
        ? TidemarkException.unavailable("this node could not read its disk")
        : new TidemarkException(
            ErrorCode.PROCEDURE_FAILED,
            "%s threw %s; the leader's log has the details"
                .formatted(what, thrown.getClass().getName()));
  }
}
