package io.tidemark.store.txn.oracle;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.request.Fingerprints;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one run leaves on record about its request: the {@link Envelope} for the log, and, if the
 * request has an ID, the key of the row that makes it take effect once. The row is part of the
 * transaction, so a rollback undoes both together.
 */
public final class OldRequestRecord {
  /** No request with an operation of its own has this fingerprint, but by a chance of 2^-64. */
  private static final long CANCELLATION = -1;

  private final Envelope envelope;
  private final @Nullable StoredKey key;

  /** An earlier attempt that only read. Its result was not kept, so this one reads again. */
  private @Nullable OldEarlierAttempt earlierRead;

  /** Whether the run's snapshot has that attempt. One in the window may yet be rolled back. */
  private boolean isReadInSnapshot;

  private OldRequestRecord(Envelope envelope) {
    this.envelope = envelope;
    Bytes id = envelope.packedId();
    this.key = id.isEmpty() ? null : new StoredKey(RequestKeys.of(envelope.caller().name(), id));
  }

  /** The record of a request that runs at this time. */
  public static OldRequestRecord of(Request request, long millis) {
    Bytes id = request.requestId();
    Operation operation = request.operation();
    String procedure = operation instanceof Operation.Call call ? call.procedure() : "";
    if (id == null && operation instanceof Operation.Cancel) {
      throw TidemarkException.badRequest("a cancellation needs the request ID");
    }
    if (id == null) {
      return new OldRequestRecord(
          new Envelope(millis, request.caller(), procedure, Bytes.EMPTY, 0));
    }
    long fingerprint =
        operation instanceof Operation.Cancel ? CANCELLATION : Fingerprints.of(request);
    return new OldRequestRecord(
        new Envelope(millis, request.caller(), procedure, pack(id), fingerprint));
  }

  /** Checks an ID that a client gave, and packs it. */
  public static Bytes pack(Bytes requestId) {
    if (requestId.isEmpty()) {
      throw TidemarkException.badRequest("a request ID cannot be empty");
    }
    Limits.require("the request ID's size", requestId.length(), Limits.REQUEST_ID_BYTES);
    return RequestId.pack(requestId);
  }

  /** Writes all but the caller and the time, for another node. */
  public void writeTo(ByteWriter out) {
    byte[] procedure = Bytes.utf8(envelope.procedure()).array();
    Bytes id = isReadInSnapshot ? Bytes.EMPTY : envelope.packedId();
    out.putSized(procedure, 0, procedure.length).putSized(id.array(), 0, id.length());
    out.putLong(envelope.fingerprint());
  }

  public static OldRequestRecord readFrom(ByteReader in, Principal caller, long millis) {
    String procedure = Bytes.wrap(in.getBytes(in.getLength())).asUtf8();
    Bytes id = Bytes.wrap(in.getBytes(in.getLength()));
    return new OldRequestRecord(new Envelope(millis, caller, procedure, id, in.getLong()));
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

  public boolean isCancellation() {
    return envelope.fingerprint() == CANCELLATION;
  }

  /**
   * Looks for an earlier attempt in the run's snapshot.
   *
   * @return the answer that it settles, or null if the request is to run
   */
  public @Nullable Outcome answerIn(
      Function<StoredKey, @Nullable Versioned> snapshot, Bytes requestId) {
    OldEarlierAttempt earlier =
        key == null ? null : OldEarlierAttempt.find(snapshot, key, envelope.caller(), requestId);
    Outcome answer = answerFrom(earlier);
    isReadInSnapshot = earlierRead != null;
    return answer;
  }

  /** The same for an attempt that was sequenced after the snapshot at {@code seqno}. */
  public @Nullable Outcome answerAbove(Window window, long seqno, List<OldKeyAccess> accesses) {
    if (key == null || isReadInSnapshot) {
      return null;
    }
    Versioned row = window.findAbove(key, seqno);
    Outcome answer =
        answerFrom(
            row == null ? null : new OldEarlierAttempt(row, body -> window.findAbove(body, seqno)));
    return answer != null ? answer : refusalToWrite(accesses);
  }

  /** Refuses a run that writes, if the caller may have been told that the request wrote nothing. */
  public @Nullable Outcome refusalToWrite(List<OldKeyAccess> accesses) {
    return earlierRead != null && accesses.stream().anyMatch(OldKeyAccess::isWrite)
        ? new Outcome.Refused(
            TidemarkException.about(
                ErrorCode.REQUEST_EXPIRED,
                earlierRead.id(),
                "this request ran as %s and changed nothing, so it may change nothing now"
                    .formatted(earlierRead.id())))
        : null;
  }

  private @Nullable Outcome answerFrom(@Nullable OldEarlierAttempt earlier) {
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
    return stored == envelope.fingerprint();
  }
}
