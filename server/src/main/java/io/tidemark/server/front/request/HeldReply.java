package io.tidemark.server.front.request;

import io.tidemark.api.TxId;
import io.tidemark.replica.answer.PendingWrites;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.WriteReply;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A Pending reply, which waits until its write is on record for a restart, or is final. Belongs to
 * the call's loop.
 */
public final class HeldReply {
  private final CallContext call;
  private final Consumer<Reply> send;
  private PendingWrites.@Nullable Hold hold;
  private Reply pending = Reply.getDefaultInstance();

  /** Begins to put the write on record. */
  public HeldReply(CallContext call, TxId id, Consumer<Reply> send) {
    this.call = call;
    this.send = send;
    hold = call.pendingWrites().hold(id);
  }

  public void sendOnceSaved(Reply reply) {
    pending = reply;
    var _ =
        Objects.requireNonNull(hold)
            .saved()
            .thenRun(() -> call.mailbox().post(() -> release(reply)));
  }

  /** The write is final, so the reply need not wait, and must not say Pending if it is Invalid. */
  public void settled(TxReply status) {
    if (status.getStatus() == Status.STATUS_COMMITTED) {
      release(pending);
    } else {
      var invalid =
          WriteReply.newBuilder()
              .setTxid(status.getTxid())
              .setStatus(status.getStatus())
              .setDuplicate(pending.getWrite().getDuplicate());
      release(pending.toBuilder().setWrite(invalid).build());
    }
  }

  /** Ends the hold with this reply, unless it has ended. */
  void release(Reply reply) {
    if (hold != null) {
      call.pendingWrites().release(hold, reply.getWrite().getStatus() == Status.STATUS_PENDING);
      hold = null;
      send.accept(reply);
    }
  }

  /** The caller is gone, and has never heard of the write. */
  public void abandon() {
    release(Reply.getDefaultInstance());
  }
}
