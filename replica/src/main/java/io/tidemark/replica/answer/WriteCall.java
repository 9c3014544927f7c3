package io.tidemark.replica.answer;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;

/**
 * One client's write as the wire sees it. It turns what the proposer says into exactly one reply,
 * and after a Pending reply into the final status. One thread at a time may use it.
 */
public final class WriteCall {
  /** The way back to the client. */
  public interface Listener {
    void reply(Reply reply);

    /** The client is about to be told that a write is Pending, and does not follow it itself. */
    void answeredPending(TxId id);

    /** Tells the final status of a write that was answered as Pending, where there is a way to. */
    void settled(TxReply status);

    /** A write that was answered as Pending will get no final status from here. */
    void cannotSettle(TidemarkException reason);
  }

  private final Listener client;
  private final long tag;
  private final Request request;
  private final Write.Wait wait;

  /** Whether the client sees to it that its reads include this write. */
  private final boolean untracked;

  private boolean toldPending;

  /** Throws if the write is malformed. */
  public WriteCall(CertifiedCaller caller, long tag, WriteRequest write, Listener client) {
    this.client = client;
    this.tag = tag;
    request = WriteRequests.parse(caller.principal(), write).certified(caller.serial());
    untracked = write.getUntracked();
    if (write.getWait() == Wait.WAIT_PENDING) {
      wait = Write.Wait.PENDING;
    } else {
      wait = write.getAheadOfReads() ? Write.Wait.FINAL_AHEAD_OF_READS : Write.Wait.FINAL;
    }
  }

  public Request request() {
    return request;
  }

  public Write.Wait waitsFor() {
    return wait;
  }

  /** Whether the write has had its reply, so that only its final status is left to tell. */
  public boolean wasToldPending() {
    return toldPending;
  }

  public void tellPending(Outcome.Applied outcome) {
    toldPending = true;
    if (!untracked) {
      client.answeredPending(outcome.id());
    }
    reply(outcome, TxStatus.PENDING);
  }

  public void tellSettled(Outcome.Applied outcome, TxStatus status) {
    if (toldPending) {
      client.settled(
          TxReply.newBuilder()
              .setTxid(Wire.version(outcome.id()))
              .setStatus(Wire.status(status))
              .build());
    } else {
      reply(outcome, status);
    }
  }

  /** Tells a refusal, or that the outcome is unknown. */
  public void tellFailed(TidemarkException error) {
    if (toldPending) {
      client.cannotSettle(error);
    } else {
      client.reply(Reply.newBuilder().setTag(tag).setFailure(Wire.failure(error)).build());
    }
  }

  /** The result of an Invalid write may rest on state that never was, so it is left out. */
  private void reply(Outcome.Applied outcome, TxStatus status) {
    WriteReply.Builder reply =
        status == TxStatus.INVALID
            ? WriteReply.newBuilder().setTxid(Wire.version(outcome.id()))
            : WriteReplies.describe(outcome, request.caller());
    reply.setStatus(Wire.status(status)).setDuplicate(outcome.duplicate());
    client.reply(Reply.newBuilder().setTag(tag).setWrite(reply).build());
  }
}
