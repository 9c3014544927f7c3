package io.tidemark.replica.answer;

import io.tidemark.api.Principal;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.WriteReply;

/** How a transaction's outcome looks on the wire, to its sender and to whoever looks it up. */
public final class WriteReplies {
  private WriteReplies() {}

  /**
   * A reply with the ID and the result. The status and {@code duplicate} are the caller's to set.
   */
  public static WriteReply.Builder describe(Outcome.Applied outcome, Principal sender) {
    WriteReply.Builder reply =
        WriteReply.newBuilder()
            .setTxid(Wire.version(outcome.id()))
            .setResult(Wire.bytes(outcome.result().json()));
    if (outcome.result() instanceof Result.Declined declined) {
      reply.setDeclined(true);
      if (declined.equals(Result.CANCELLED)) {
        reply.setCancelledFor(sender.name());
      }
      if (!declined.shortfalls().isEmpty()) {
        reply.setShort(Wire.bytes(declined.shortfalls()));
      }
      if (declined.call() != Decline.NO_CALL) {
        reply.setDeclinedCall(declined.call());
      }
    }
    return reply;
  }
}
