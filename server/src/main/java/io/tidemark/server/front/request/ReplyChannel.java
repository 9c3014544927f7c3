package io.tidemark.server.front.request;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.answer.WriteCall;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.TxReply;

/**
 * Where a request came from, and the way back. Unless a method says otherwise, only the event loop
 * behind {@link #mailbox} may call it. Once the client is gone, answers are dropped.
 */
public abstract class ReplyChannel implements WriteCall.Listener {
  private final Caller caller;
  private final Mailbox mailbox;

  protected ReplyChannel(Caller caller, Mailbox mailbox) {
    this.caller = caller;
    this.mailbox = mailbox;
  }

  /** Any thread may call this. */
  public final Caller caller() {
    return caller;
  }

  /** Any thread may call this. */
  public final Mailbox mailbox() {
    return mailbox;
  }

  @Override
  public void answeredPending(TxId id) {}

  /** Throws if a current read may lack one of the client's writes. Any thread may call this. */
  public void requireOwnWrites(TxId version, ReadOptions options) {}

  @Override
  public void settled(TxReply status) {}

  @Override
  public void cannotSettle(TidemarkException reason) {}

  /** Learns the ID of a write that is not answered yet. Any thread may call this. */
  public void issued(TxId id) {}

  /** One of its writes has left the queue. Any thread may call this. */
  public void writeStarted() {}

  /** Whether the client no longer waits for answers. Any thread may call this. */
  public boolean isGone() {
    return false;
  }

  /** Says that the request is Committed, and that all it still waits for ends by itself. */
  public void liftDeadline() {}

  /** Holds the client back, so that it cannot send its next request at once. */
  public void slowDown(long nanos) {}

  /**
   * Counts a reply that waits for the loop as untaken, or with a negative number ends that. Any
   * thread may call this.
   */
  public void countPosted(long bytes) {
    caller.account().replyBytes().take(bytes);
  }

  /**
   * Whether the identity's untaken replies fill its share, and this connection has some of them. No
   * other lack of memory may pause a write. Any thread may call this.
   */
  public boolean fillsItsShare() {
    return false;
  }

  /**
   * Whether the client has left too many replies untaken to read more. Any thread may call this.
   */
  public boolean isBackedUp() {
    return fillsItsShare();
  }

  /** Whether this charge was reserved before the request was parsed. It is then the caller's. */
  public boolean hasReserved(FairBudget.Share budget, long bytes) {
    return false;
  }

  /** Whether no credit holds the client back, so that only refusals can. */
  public boolean takesNoCredit() {
    return false;
  }

  /** Whether the request has a whole call to itself. */
  public boolean isSingle() {
    return false;
  }

  /** Whether another node passed the request on, so that this one must not. */
  public boolean isForwarded() {
    return false;
  }
}
