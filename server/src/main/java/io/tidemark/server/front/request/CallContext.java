package io.tidemark.server.front.request;

import com.google.protobuf.Message;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.answer.PendingWrites;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.server.front.admission.ReservedRoom;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One open call of either interface, and the memory that it holds against its caller's budgets.
 * Only the call's event loop may change it.
 */
public final class CallContext {
  /** A session's buffers are counted in whole units, so its traffic seldom touches the budget. */
  public static final long UNIT_BYTES = 32 << 10;

  private static final long SIGN_OF_LIFE_NANOS = Duration.ofMillis(20).toNanos();

  private final Caller caller;
  private final Mailbox mailbox;
  private final PendingWrites pendingWrites;
  private final UntakenReplies connection;
  private final long unitBytes;
  private Runnable showLife = () -> {};
  private Consumer<TidemarkException> refuse =
      refusal -> {
        throw refusal;
      };
  private boolean dropsInput;
  private long showLifeAtNanos;
  private long inputBytes;
  private long outputBytes;
  private long writingBytes;
  private long chargedInputBytes;
  private long chargedOutputBytes;
  private @Nullable ReservedRoom reservation;
  private volatile @Nullable ReservedRoom replyRoom;
  private boolean reservationOutlivesCall;
  private volatile boolean ended;

  /** Counts as one of the caller's open calls until it {@linkplain #end ends}. */
  CallContext(
      Caller caller,
      Mailbox mailbox,
      PendingWrites pendingWrites,
      UntakenReplies connection,
      boolean isSession) {
    this.connection = connection;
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
   *
   * @param refuse ends the call if the message finds no room
   */
  public void whileReceiving(Runnable showLife, Consumer<TidemarkException> refuse) {
    this.refuse = refuse;
    this.showLife = showLife;
  }

  /** States how many bytes of replies the client has yet to take. */
  public void holdOutput(long bytes) {
    outputBytes = bytes;
    chargeOutput();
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
                  Message made = thrown == null ? part.orElse(null) : null;
                  if (made == null) {
                    mailbox.post(() -> send.accept(part, thrown));
                  } else {
                    mailbox.offerAnswer(
                        caller,
                        this::countPosted,
                        made,
                        () -> send.accept(part, null),
                        refusal -> send.accept(Optional.empty(), refusal));
                  }
                });
  }

  /** Holds the body's worst case until the call ends, or as {@link #keepReservedUntil} says. */
  void reserved(@Nullable ReservedRoom reserved) {
    reservation = reserved;
    if (ended) {
      releaseReserved();
    }
  }

  /** Keeps what is reserved for as long as this work runs, even if the caller hangs up. */
  public void keepReservedUntil(CompletionStage<?> work) {
    if (reservation != null) {
      reservationOutlivesCall = true;
      var _ = work.whenComplete((_, _) -> releaseReserved());
    }
  }

  /**
   * Settles what a list reserves, once its calls are counted and before any is parsed. Throws if
   * its reply has no room, or if its calls would have to wait for this connection to take replies.
   * Any thread may call this, as part of {@linkplain #keepReservedUntil the work}.
   */
  public void reserveExactly(long requestBytes, long replyBytes) {
    Objects.requireNonNull(reservation).keepOnly(requestBytes);
    if (fillsItsShare()) {
      throw ReservedRoom.refusal(caller.account(), true);
    }
    replyRoom = ReservedRoom.forReply(caller.account(), replyBytes);
  }

  /** Whether the charge comes out of what the call has reserved. */
  boolean hasReserved(FairBudget.Share budget, long bytes) {
    return reservation != null && reservation.covers(budget, bytes);
  }

  /** See {@link ReplyChannel#countPosted}. */
  public void countPosted(long bytes) {
    connection.addPosted(bytes);
  }

  /** See {@link ReplyChannel#fillsItsShare}. */
  public boolean fillsItsShare() {
    return connection.fillTheShare();
  }

  /** Says that what was received so far has become requests, which admission counts. */
  public void releaseInput() {
    inputBytes = 0;
    if (chargedInputBytes > 0) {
      caller.account().bodyBytes().release(chargedInputBytes);
      chargedInputBytes = 0;
    }
  }

  /** Counts part of a stream's message, and returns false if the rest of the stream is dropped. */
  boolean takesStreamed(int bytes) {
    try {
      if (!dropsInput) {
        received(bytes);
      }
    } catch (TidemarkException refusal) {
      dropsInput = true;
      refuse.accept(refusal);
    }
    return !dropsInput;
  }

  /** Counts part of a message, and throws if the caller has too many half sent. */
  void received(int bytes) {
    long nowNanos = System.nanoTime();
    if (inputBytes == 0) {
      showLifeAtNanos = nowNanos + SIGN_OF_LIFE_NANOS;
    } else if (nowNanos - showLifeAtNanos >= 0) {
      showLifeAtNanos = nowNanos + SIGN_OF_LIFE_NANOS;
      showLife.run();
    }
    inputBytes += bytes;
    long more = ended ? 0 : inputBytes / unitBytes * unitBytes - chargedInputBytes;
    if (more > 0) {
      if (!caller.account().bodyBytes().tryTake(more)) {
        throw TidemarkException.overloaded(
            "this identity has more requests half sent than its share of the node",
            Duration.ofSeconds(1));
      }
      chargedInputBytes += more;
    }
  }

  /** Any thread may call this. */
  boolean hasEnded() {
    return ended;
  }

  void end() {
    ended = true;
    releaseInput();
    chargeOutput();
    if (!reservationOutlivesCall) {
      releaseReserved();
    }
    caller.account().calls().release(1);
  }

  private void releaseReserved() {
    if (reservation != null) {
      reservation.release();
    }
    ReservedRoom forReply = replyRoom;
    if (forReply != null) {
      forReply.release();
    }
  }

  private void chargeOutput() {
    long bytes = ended ? 0 : (outputBytes + writingBytes) / unitBytes * unitBytes;
    if (bytes != chargedOutputBytes) {
      connection.add(bytes - chargedOutputBytes);
      chargedOutputBytes = bytes;
    }
  }
}
