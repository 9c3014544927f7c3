package io.tidemark.server.front.request;

import com.google.protobuf.Message;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.answer.PendingWrites;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One open call of either interface, and the buffers that it holds against its caller's budget.
 * Only the call's event loop may change it.
 */
public final class CallContext {
  /** A session's buffers are counted in whole units, so its traffic seldom touches the budget. */
  public static final long UNIT_BYTES = 32 << 10;

  private static final long SIGN_OF_LIFE_NANOS = Duration.ofMillis(20).toNanos();

  private final Caller caller;
  private final Mailbox mailbox;
  private final PendingWrites pendingWrites;
  private final long unitBytes;
  private Runnable showLife = () -> {};
  private long showLifeAtNanos;
  private long inputBytes;
  private long outputBytes;
  private long writingBytes;
  private long chargedBytes;
  private volatile boolean ended;

  /** Counts as one of the caller's open calls until it {@linkplain #end ends}. */
  CallContext(Caller caller, Mailbox mailbox, PendingWrites pendingWrites, boolean isSession) {
    caller.account().calls().take(1);
    this.pendingWrites = pendingWrites;
    this.unitBytes = isSession ? UNIT_BYTES : 1;
    this.caller = caller;
    this.mailbox = mailbox;
  }

  public Caller caller() {
    return caller;
  }

  public Mailbox mailbox() {
    return mailbox;
  }

  /** The caller is about to be told that its write is Pending. */
  public void answeredPending(TxId id) {
    pendingWrites.add(id);
  }

  /** Whether the caller has a token, so that its Pending replies must be {@link HeldReply held}. */
  public boolean hasToken() {
    return pendingWrites.awaitsAcknowledgements();
  }

  /** The caller has the notice that names this ID. */
  public void acknowledge(TxId id) {
    pendingWrites.acknowledge(id);
  }

  /** The request, waiting for its final status if this node could not keep a notice for it. */
  public Request withSafeWait(Request request) {
    return pendingWrites.withSafeWait(request);
  }

  PendingWrites pendingWrites() {
    return pendingWrites;
  }

  /** Throws if a current read may lack one of the caller's writes. Any thread may call this. */
  public void requireOwnWrites(TxId version, ReadOptions options) {
    pendingWrites.requireIn(version, options, !ended);
  }

  /** Notes a reply that is about to be sent. */
  public void replied(Reply reply) {
    if (!ended) {
      pendingWrites.observe(reply);
    }
  }

  /**
   * Runs the task now and then while one message is slow to arrive. The client's pings queue behind
   * that message, so it needs another sign that this node lives.
   */
  public void whileReceiving(Runnable showLife) {
    this.showLife = showLife;
  }

  /** States how many bytes of replies the client has yet to take. */
  public void holdOutput(long bytes) {
    outputBytes = bytes;
    recharge();
  }

  /**
   * Says that a stream's connection has taken a message of this size. The only sign that the client
   * has it too is that the connection takes the next, so a large one must be followed by another.
   */
  public void handedOver(long bytes) {
    writingBytes = bytes;
    holdOutput(Math.max(0, outputBytes - bytes));
  }

  /** Fetches a stream's next part, and gives it or the failure to {@code send} on the loop. */
  public <T extends Message> void fetch(
      Source<T> source, BiConsumer<Optional<T>, @Nullable Throwable> send) {
    var _ =
        source
            .next()
            .whenComplete(
                (part, thrown) -> {
                  int bytes =
                      thrown == null && part.isPresent() ? part.get().getSerializedSize() : 0;
                  mailbox.postReply(caller, bytes, () -> send.accept(part, thrown));
                });
  }

  /** Says that what was received so far has become requests, which admission counts. */
  public void releaseInput() {
    inputBytes = 0;
    recharge();
  }

  /** Counts part of a message, and refuses it if the caller has too many half sent. */
  void received(int bytes) {
    long nowNanos = System.nanoTime();
    if (inputBytes == 0) {
      showLifeAtNanos = nowNanos + SIGN_OF_LIFE_NANOS;
    } else if (nowNanos - showLifeAtNanos >= 0) {
      showLifeAtNanos = nowNanos + SIGN_OF_LIFE_NANOS;
      showLife.run();
    }
    inputBytes += bytes;
    recharge();
    if (inputBytes >= UNIT_BYTES) {
      requireRoom();
    }
  }

  /** Any thread may call this. */
  boolean hasEnded() {
    return ended;
  }

  /** Throws if the caller holds more than its share of buffers. Any thread may call this. */
  public void requireRoom() {
    if (!caller.account().bufferBytes().isWithinShare()) {
      throw TidemarkException.overloaded(
          "this identity has too many requests half sent, or replies not taken",
          Duration.ofSeconds(1));
    }
  }

  void end() {
    ended = true;
    recharge();
    caller.account().calls().release(1);
  }

  private void recharge() {
    long bytes = ended ? 0 : (inputBytes + outputBytes + writingBytes) / unitBytes * unitBytes;
    if (bytes != chargedBytes) {
      caller.account().bufferBytes().take(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }
}
