package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Add;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.Mutation;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteRequest;
import java.time.Instant;

/**
 * One request to change the store. It gets its request ID when it is made, so however often this
 * object is sent, and through whichever of the member's clients, it takes effect once. Immutable.
 */
public final class Write {
  private final WriteRequest request;

  private Write(WriteRequest request) {
    this.request = request;
  }

  /** Calls a procedure. The arguments, usually a record, are written by {@link Json}. */
  public static Write call(String procedure, Object arguments) {
    return callJson(procedure, Json.write(arguments));
  }

  /** Calls a procedure with arguments that are JSON already. */
  public static Write callJson(String procedure, Bytes arguments) {
    Call.Builder call =
        Call.newBuilder().setProcedure(procedure).setArguments(Wire.bytes(arguments));
    return new Write(identified().setCall(call).build());
  }

  public static Write put(String table, Bytes key, Bytes value) {
    return of(mutation(table, key).setPut(Wire.bytes(value)));
  }

  public static Write delete(String table, Bytes key) {
    return of(mutation(table, key).setDelete(true));
  }

  /** Adds to a counter without reading it. Declined if the sum is not from min to max. */
  public static Write add(String table, Bytes key, long delta, long min, long max) {
    return of(addition(table, key, delta, min, max));
  }

  /**
   * The same change under the caller's own request ID, such as a payment reference. The store keeps
   * it for good, unless it is {@linkplain io.tidemark.api.RequestId dated}.
   */
  public Write withRequestId(String requestId) {
    Bytes id = Bytes.utf8(requestId);
    if (id.isEmpty()) {
      throw TidemarkException.badRequest("a request ID cannot be empty");
    }
    Limits.require("the size of the request ID", id.length(), Limits.REQUEST_ID_BYTES);
    return new Write(request.toBuilder().setRequestId(Wire.bytes(id)).build());
  }

  /**
   * The same change, first attempted at the given time. If its ID is not found and that time is
   * older than the retention of request IDs, it is refused.
   */
  public Write withFirstAttempt(Instant time) {
    return new Write(request.toBuilder().setFirstAttemptMs(time.toEpochMilli()).build());
  }

  public String requestId() {
    return request.getRequestId().toStringUtf8();
  }

  public Instant firstAttempt() {
    return Instant.ofEpochMilli(request.getFirstAttemptMs());
  }

  static Write cancellation(String requestId) {
    return new Write(
            WriteRequest.newBuilder()
                .setCancel(true)
                .setAheadOfReads(true)
                .setUntracked(true)
                .build())
        .withRequestId(requestId);
  }

  /** Another program's write, with only the request ID and the time that it gave. */
  static Write relayed(WriteRequest given) {
    if (given.getRequestId().isEmpty()) {
      throw TidemarkException.badRequest(
          "this write needs a request ID, as in the header Idempotency-Key, since it may be resent");
    }
    return new Write(given.toBuilder().setAheadOfReads(true).setUntracked(true).build());
  }

  static Write of(Commit commit) {
    return new Write(identified().setCommit(commit).build());
  }

  /** Other changes under this write's request ID, so that at most one of the two takes effect. */
  Write replacedBy(Commit commit) {
    return new Write(request.toBuilder().setCommit(commit).build());
  }

  WriteRequest request(Wait wait) {
    return wait == request.getWait() ? request : request.toBuilder().setWait(wait).build();
  }

  static Mutation.Builder mutation(String table, Bytes key) {
    return Mutation.newBuilder().setTable(table).setKey(Wire.bytes(key));
  }

  static Mutation.Builder addition(String table, Bytes key, long delta, long min, long max) {
    return mutation(table, key).setAdd(Add.newBuilder().setDelta(delta).setMin(min).setMax(max));
  }

  private static Write of(Mutation.Builder mutation) {
    return of(Commit.newBuilder().addMutations(mutation).build());
  }

  private static WriteRequest.Builder identified() {
    long nowMs = System.currentTimeMillis();
    return WriteRequest.newBuilder()
        .setRequestId(Wire.bytes(RequestIds.next(nowMs)))
        .setFirstAttemptMs(nowMs)
        .setAheadOfReads(true)
        .setUntracked(true);
  }
}
