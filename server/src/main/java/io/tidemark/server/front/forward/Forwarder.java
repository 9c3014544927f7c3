package io.tidemark.server.front.forward;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.server.front.request.Mailbox;
import io.tidemark.server.front.request.Origin;
import io.tidemark.server.replica.Standing;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Forwarded;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ShippedCall;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The asking end of forwarding. All threads add to one message, which leaves when the executors
 * have nothing more for it, or after a moment.
 */
public final class Forwarder {
  /**
   * A backlog waits here, in the fair queue and not yet run, because a run that waited at the
   * leader would become too old to validate. Enough for 125,000 a second over 64 ms.
   */
  private static final int MAX_UNANSWERED = 8192;

  /** Each message costs the leader a packet and a wake-up. */
  private static final long SPACING_NANOS = 600_000;

  private static final Duration SHIPPING_PAUSE = Duration.ofMillis(250);
  private static final Duration LEADER_DEADLINE = Duration.ofSeconds(8);

  /** A leader that hands over still answers what it was sent, so it gets a moment to. */
  private static final Duration DEPOSED_DEADLINE = Duration.ofSeconds(1);

  private static final Duration ELECTION_WAIT = Duration.ofMillis(50);

  public static final TidemarkException NO_LEADER =
      new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "this node cannot reach a leader now; try again or ask another node",
          ELECTION_WAIT,
          null);

  private record Sent(String node, long atNanos, CompletableFuture<Reply> reply) {}

  private final BiPredicate<String, byte[]> link;

  /** Bounded by admission. Whoever removes a request answers it, so it is answered once. */
  private final Map<Long, Sent> unanswered = new ConcurrentHashMap<>();

  private final Map<String, AtomicInteger> unansweredBy = new ConcurrentHashMap<>();

  /** Starts anywhere, so that a reply meant for this node's last process matches nothing. */
  private final AtomicLong nextTag = new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 48));

  private final List<Consumer<TxId>> listeners = new CopyOnWriteArrayList<>();

  private volatile long shipFromNanos = System.nanoTime();

  @GuardedBy("this")
  private @Nullable Outgoing open;

  @GuardedBy("this")
  private long lastSentNanos = System.nanoTime();

  /** {@code link} sends a message to a node, or returns false if it is never sent. */
  public Forwarder(BiPredicate<String, byte[]> link) {
    this.link = link;
  }

  /**
   * Asks the leader. Any thread may call it. The future completes on any thread, and fails with the
   * leader's error or with one of forwarding.
   */
  public CompletableFuture<Reply> forward(Standing standing, Origin origin, Request request) {
    long tag = nextTag.getAndIncrement();
    Request tagged = request.toBuilder().setTag(tag).build();
    return ask(standing, origin, tag, message -> message.add(origin.caller(), tagged));
  }

  /** As {@link #forward}, for a call that this node has run. */
  public CompletableFuture<Reply> ship(Standing standing, Origin origin, byte[] run) {
    long tag = nextTag.getAndIncrement();
    var call = ShippedCall.newBuilder().setTag(tag).setRun(Wire.bytes(Bytes.wrap(run))).build();
    return ask(standing, origin, tag, message -> message.add(origin.caller(), call));
  }

  /** Has the listener told, on the lane's thread, of writes that the leader says are Committed. */
  public void onCommitted(Consumer<TxId> listener) {
    listeners.add(listener);
  }

  /** How many more requests may be sent to the leader before it answers some. */
  public int room(Standing standing) {
    String leader = standing.leader();
    return MAX_UNANSWERED - (leader == null ? 0 : countOf(leader).get());
  }

  /** Notes that the leader could not use a run, and so is unlikely to use the next. */
  public void pauseShipping() {
    shipFromNanos = System.nanoTime() + SHIPPING_PAUSE.toNanos();
  }

  public boolean isShipping() {
    return System.nanoTime() - shipFromNanos >= 0;
  }

  /** Sends what has been added, unless a message has only just left. */
  public void flush() {
    send(closeIfSpaced());
  }

  private CompletableFuture<Reply> ask(
      Standing standing, Origin origin, long tag, Consumer<Outgoing> adding) {
    String leader = standing.leader();
    if (leader == null || standing.leading() || origin.isForwarded() || !standing.serving()) {
      return CompletableFuture.failedFuture(NO_LEADER);
    }
    var sent = new Sent(leader, System.nanoTime(), new CompletableFuture<>());
    countOf(leader).incrementAndGet();
    unanswered.put(tag, sent);
    Outgoing closed = null;
    Outgoing opened = null;
    synchronized (this) {
      if (open == null || !open.takes(leader, sent.atNanos())) {
        closed = open;
        opened = new Outgoing(leader, sent.atNanos());
        open = opened;
      }
      adding.accept(open);
    }
    send(closed);
    if (opened != null) {
      sendSoon(opened, origin.mailbox());
    }
    return sent.reply();
  }

  private void sendSoon(Outgoing message, Mailbox loop) {
    var _ = loop.postLater(() -> send(closeIfOpen(message)), SPACING_NANOS);
  }

  private synchronized @Nullable Outgoing closeIfSpaced() {
    return open != null && System.nanoTime() - lastSentNanos >= SPACING_NANOS
        ? closeIfOpen(open)
        : null;
  }

  private synchronized @Nullable Outgoing closeIfOpen(Outgoing message) {
    if (!message.equals(open)) {
      return null;
    }
    open = null;
    lastSentNanos = System.nanoTime();
    return message;
  }

  private AtomicInteger countOf(String node) {
    AtomicInteger known = unansweredBy.get(node);
    return known != null ? known : unansweredBy.computeIfAbsent(node, _ -> new AtomicInteger());
  }

  /** Gives up on what has waited too long. Call it several times a second. */
  public void expire(Standing standing) {
    long nowNanos = System.nanoTime();
    giveUp(
        sent -> {
          boolean leads = sent.node().equals(standing.leader());
          return nowNanos - sent.atNanos() > (leads ? LEADER_DEADLINE : DEPOSED_DEADLINE).toNanos();
        });
  }

  void abandon(String node) {
    giveUp(sent -> sent.node().equals(node));
  }

  void receive(Forwarded message) {
    if (message.hasCommitted()) {
      TxId committed = Wire.txId(message.getCommitted());
      listeners.forEach(listener -> listener.accept(committed));
    }
    message.getRepliesList().forEach(this::receive);
  }

  private void receive(Reply reply) {
    Sent sent = take(reply.getTag());
    if (sent != null && reply.hasFailure()) {
      sent.reply().completeExceptionally(Wire.exception(reply.getFailure()));
    } else if (sent != null) {
      sent.reply().complete(reply);
    }
  }

  private @Nullable Sent take(long tag) {
    Sent sent = unanswered.remove(tag);
    if (sent != null) {
      countOf(sent.node()).decrementAndGet();
    }
    return sent;
  }

  private void send(@Nullable Outgoing outgoing) {
    if (outgoing != null && !link.test(outgoing.node(), outgoing.build().toByteArray())) {
      Reply.Builder refusal = Reply.newBuilder().setFailure(Wire.failure(NO_LEADER));
      outgoing.tags().forEach(tag -> receive(refusal.setTag(tag).build()));
    }
  }

  private void giveUp(Predicate<Sent> lost) {
    unanswered.forEach(
        (tag, sent) -> {
          if (lost.test(sent) && take(tag) != null) {
            String message =
                sent.node()
                    + " did not answer, and the request may still take effect;"
                    + " send it again with the same request ID";
            sent.reply().completeExceptionally(new TidemarkException(ErrorCode.UNKNOWN, message));
          }
        });
  }
}
