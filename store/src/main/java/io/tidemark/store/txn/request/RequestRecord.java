package io.tidemark.store.txn.request;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one run leaves on record about its request: the {@link Envelope} for the log, and, if the
 * request has an ID, the key of the row that makes it take effect once. The row is part of the
 * transaction, so a rollback undoes both together.
 */
public final class RequestRecord {
  /** No request with an operation of its own has this fingerprint, but by a chance of 2^-64. */
  private static final long CANCELLATION = -1;

  private final Envelope envelope;
  private final @Nullable StoredKey key;

  /** Null if another node ran it. */
  private final @Nullable Request request;

  /** An earlier attempt that only read. Its result was not kept, so this one reads again. */
  private @Nullable EarlierAttempt earlierRead;

  private RequestRecord(Envelope envelope, @Nullable Request request) {
    this.request = request;
    this.envelope = envelope;
    key = keyOf(envelope);
  }

  private static @Nullable StoredKey keyOf(Envelope envelope) {
    Bytes id = envelope.packedId();
    return id.isEmpty() ? null : new StoredKey(RequestKeys.of(envelope.caller().name(), id));
  }

  /** The record of a request that runs at this time. */
  public static RequestRecord of(Request request, long millis) {
    return of(request, millis, null);
  }

  /** The same, with the arguments if the request is a call and they have been scanned. */
  public static RequestRecord of(Request request, long millis, @Nullable JsonDocument arguments) {
    Bytes id = request.requestId();
    Operation operation = request.operation();
    String procedure = operation instanceof Operation.Call call ? call.procedure() : "";
    if (id == null && operation instanceof Operation.Cancel) {
      throw TidemarkException.badRequest("a cancellation needs the request ID");
    }
    if (id == null) {
      return new RequestRecord(
          new Envelope(millis, request.caller(), procedure, Bytes.EMPTY, 0), request);
    }
    long fingerprint =
        operation instanceof Operation.Cancel
            ? CANCELLATION
            : arguments == null ? Fingerprints.of(request) : Fingerprints.of(request, arguments);
    return new RequestRecord(
        new Envelope(millis, request.caller(), procedure, pack(id), fingerprint), request);
  }

  /** Checks an ID that a client gave, and packs it. */
  public static Bytes pack(Bytes requestId) {
    if (requestId.isEmpty()) {
      throw TidemarkException.badRequest("a request ID cannot be empty");
    }
    Limits.require("the request ID's size", requestId.length(), Limits.REQUEST_ID_BYTES);
    return RequestId.pack(requestId);
  }

  /** The record of a request that another node has run. */
  public static RequestRecord shipped(Envelope envelope) {
    return new RequestRecord(envelope, null);
  }

  /** The key of the request's row, or null if this run writes none. */
  public @Nullable StoredKey key() {
    return earlierRead == null ? key : null;
  }

  public Envelope envelope() {
    return earlierRead == null
        ? envelope
        : new Envelope(envelope.millis(), envelope.caller(), envelope.procedure(), Bytes.EMPTY, 0);
  }

  /** Empty if the request has no ID. */
  public Bytes packedId() {
    return envelope.packedId();
  }

  public boolean isCancellation() {
    return envelope.fingerprint() == CANCELLATION;
  }

  /**
   * Looks for an earlier attempt in the run's snapshot.
   *
   * @return the answer that it settles, or null if the request is to run
   */
  public @Nullable Outcome answerIn(
      Function<StoredKey, @Nullable Versioned> snapshot, Bytes requestId, OldSpellings stored) {
    EarlierAttempt earlier =
        key == null
            ? null
            : EarlierAttempt.find(snapshot, key, envelope.caller(), requestId, stored);
    return answerFrom(earlier);
  }

  /** The same for an attempt that was sequenced after the snapshot at {@code seqno}. */
  public @Nullable Outcome answerAbove(Window window, long seqno, boolean writes) {
    if (key == null) {
      return null;
    }
    Versioned row = window.findAbove(key, seqno);
    Outcome answer =
        answerFrom(
            row == null ? null : new EarlierAttempt(row, body -> window.findAbove(body, seqno)));
    return answer != null ? answer : refusalToWrite(writes);
  }

  /** Refuses a run that writes, if the caller may have been told that the request wrote nothing. */
  public @Nullable Outcome refusalToWrite(boolean writes) {
    return earlierRead != null && writes
        ? new Outcome.Refused(
            TidemarkException.about(
                ErrorCode.REQUEST_EXPIRED,
                earlierRead.id(),
                "this request ran as %s and changed nothing, so it may change nothing now"
                    .formatted(earlierRead.id())))
        : null;
  }

  private @Nullable Outcome answerFrom(@Nullable EarlierAttempt earlier) {
    earlierRead = null;
    if (earlier == null) {
      return null;
    }
    boolean anyOperation =
        isCancellation()
            || earlier.row().verdict() == Verdict.CANCELLED
            || earlier.row().equals(RequestRow.FORGOTTEN);
    if (!earlier.row().isFrom(envelope.caller().role())
        || (!anyOperation && !matches(earlier.row().fingerprint()))) {
      return new Outcome.Refused(
          TidemarkException.about(
              ErrorCode.REQUEST_ID_REUSED,
              earlier.id(),
              "this request ID already belongs to a different request. If this is a resend, that request has run: send it unchanged to learn its outcome. Only a new request needs a new ID"));
    }
    if (earlier.row().verdict() == Verdict.READ && !isCancellation()) {
      earlierRead = earlier;
      return null;
    }
    return earlier.outcome(ErrorCode.REQUEST_EXPIRED);
  }

  private boolean matches(long stored) {
    return stored == envelope.fingerprint()
        || (request != null
            && (stored == Fingerprints.ofBytes(request) || QuotedNumbers.explain(stored, request)));
  }
}
