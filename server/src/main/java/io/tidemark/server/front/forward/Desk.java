package io.tidemark.server.front.forward;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Failures;
import io.tidemark.server.front.request.Mailbox;
import io.tidemark.server.front.request.Origin;
import io.tidemark.server.peer.Exchange;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Forwarded;
import io.tidemark.wire.v1.ForwardedRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TxReply;
import java.util.function.Consumer;

/**
 * The answering end of one follower's connection, on one loop. A request is run as its original
 * caller's, under that caller's rights and share, and each turn's replies make one message.
 */
final class Desk {
  private static final int FULL_BYTES = 256 << 10;

  private final Exchange.Sender follower;
  private final Mailbox mailbox;
  private final Admission admission;
  private final Consumer<Caller> check;
  private final ForwardLane.Handler handler;
  private final Forwarded.Builder replies = Forwarded.newBuilder();
  private int replyBytes;
  private boolean due;

  Desk(
      Exchange.Sender follower,
      Mailbox mailbox,
      Admission admission,
      Consumer<Caller> check,
      ForwardLane.Handler handler) {
    this.follower = follower;
    this.mailbox = mailbox;
    this.admission = admission;
    this.check = check;
    this.handler = handler;
  }

  Exchange.Sender follower() {
    return follower;
  }

  /** Any thread may call this. */
  void receive(byte[] message) {
    mailbox.post(
        () -> ForwardLane.parse(follower.peer(), message).getRequestsList().forEach(this::serve));
  }

  private void serve(ForwardedRequest run) {
    Origin origin;
    try {
      origin = new Remote(caller(run));
    } catch (TidemarkException e) {
      Outgoing.tags(run).forEach(tag -> send(Failures.reply(tag, e)));
      return;
    }
    for (int i = 0; i < run.getRequestsCount(); i++) {
      handler.handle(origin, run.getRequests(i));
    }
    for (int i = 0; i < run.getCallsCount(); i++) {
      handler.handle(origin, run.getCalls(i));
    }
  }

  private Caller caller(ForwardedRequest run) {
    Principal principal;
    try {
      principal = new Principal(run.getName(), Role.valueOf(run.getRole()));
    } catch (IllegalArgumentException _) {
      throw TidemarkException.forbidden("the leader does not know this identity's role");
    }
    var caller =
        new Caller(principal, run.getSerial(), Long.MAX_VALUE, admission.account(principal));
    check.accept(caller);
    return caller;
  }

  private void send(Reply reply) {
    flushSoon();
    replies.addReplies(reply);
    replyBytes += reply.getSerializedSize();
    if (replyBytes >= FULL_BYTES) {
      flush();
    }
  }

  private void flushSoon() {
    if (!due) {
      due = true;
      mailbox.flushSoon(this::flush);
    }
  }

  /** The latest commit stays in every message, so the next makes up for one that is held up. */
  private void flush() {
    if (due) {
      due = false;
      follower.reply(replies.build().toByteArray());
      replies.clearReplies();
      replyBytes = 0;
    }
  }

  private final class Remote extends Origin {
    Remote(Caller caller) {
      super(caller, Desk.this.mailbox);
    }

    @Override
    public void reply(Reply reply) {
      send(reply);
    }

    @Override
    public void settled(TxReply status) {
      if (status.getStatus() == Status.STATUS_COMMITTED
          && Wire.txId(status.getTxid()).compareTo(Wire.txId(replies.getCommitted())) > 0) {
        replies.setCommitted(status.getTxid());
        flushSoon();
      }
    }

    @Override
    public boolean isForwarded() {
      return true;
    }
  }
}
