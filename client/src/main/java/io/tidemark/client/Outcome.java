package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.RequestId;
import io.tidemark.api.Shortfall;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.WriteReply;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * What a transaction did.
 *
 * @param json the procedure's result; empty if it has none
 * @param declined the transaction said no and changed nothing; sending it again gets the same no
 * @param duplicate the request had taken effect before, and this is that attempt's outcome
 * @param shortfalls the counters that made it decline, if the procedure names them
 * @param declinedCall which call of a batch made it decline, from 0
 * @param cancelledFor the identity whose request is {@link #cancelled}. Another identity's request
 *     with the same ID is not affected
 */
public record Outcome(
    TxId id,
    Bytes json,
    boolean declined,
    boolean duplicate,
    List<Shortfall> shortfalls,
    OptionalInt declinedCall,
    Optional<String> cancelledFor) {

  public Outcome(
      TxId id,
      Bytes json,
      boolean declined,
      boolean duplicate,
      List<Shortfall> shortfalls,
      OptionalInt declinedCall) {
    this(id, json, declined, duplicate, shortfalls, declinedCall, Optional.empty());
  }

  public Outcome(
      TxId id, Bytes json, boolean declined, boolean duplicate, List<Shortfall> shortfalls) {
    this(id, json, declined, duplicate, shortfalls, OptionalInt.empty());
  }

  public Outcome(TxId id, Bytes json, boolean declined, boolean duplicate) {
    this(id, json, declined, duplicate, List.of());
  }

  /** The reason, such as {@code insufficient_funds}, if the transaction was declined. */
  public Optional<String> declineReason() {
    return declined ? Optional.of(Json.read(json, Declined.class).declined()) : Optional.empty();
  }

  /** Whether the request was cancelled before it could run, and so never will. */
  public boolean cancelled() {
    return declineReason().filter(RequestId.CANCELLED::equals).isPresent();
  }

  /**
   * Binds the procedure's result to a type.
   *
   * @throws IllegalStateException if the transaction was declined, or its result is of another type
   */
  public <T> T result(Class<T> type) {
    if (declined) {
      throw new IllegalStateException(id + " was declined: " + declineReason().orElseThrow());
    }
    try {
      return Json.read(json, type);
    } catch (TidemarkException e) {
      // The code of that error would say that the write had no effect.
      throw new IllegalStateException(
          "%s ran, but its result is no %s: %s".formatted(id, type.getSimpleName(), e.getMessage()),
          e);
    }
  }

  static Outcome of(WriteReply reply) {
    return new Outcome(
        Wire.txId(reply.getTxid()),
        Wire.bytes(reply.getResult()),
        reply.getDeclined(),
        reply.getDuplicate(),
        reply.hasShort()
            ? List.of(Json.read(Wire.bytes(reply.getShort()), Shortfall[].class))
            : List.of(),
        reply.hasDeclinedCall() ? OptionalInt.of(reply.getDeclinedCall()) : OptionalInt.empty(),
        reply.hasCancelledFor() ? Optional.of(reply.getCancelledFor()) : Optional.empty());
  }

  private record Declined(String declined) {}
}
