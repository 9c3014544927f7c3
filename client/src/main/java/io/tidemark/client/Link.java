package io.tidemark.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.netty.channel.EventLoop;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Welcome;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The way to one node. It keeps a session open, packs operations into messages, and notices
 * silence: a node that owes an answer and says nothing is pinged, and is <em>silent</em> if the
 * ping goes unanswered too. An idle link sends nothing.
 */
final class Link {
  private static final long PING_AFTER_NANOS = MILLISECONDS.toNanos(100);
  private static final long PONG_GRACE_NANOS = MILLISECONDS.toNanos(150);

  /** The same for a follower whose writes are overdue, as another can take its place at once. */
  private static final long PROBE_GRACE_NANOS = MILLISECONDS.toNanos(20);

  /** TCP backs off on a dead path, so after this long a new connection is the quicker way. */
  private static final long REDIAL_AFTER_NANOS = SECONDS.toNanos(10);

  private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(2);

  /**
   * While answers are owed, messages are at least this far apart, because a message costs the
   * leader more than a transaction does. A request on a quiet link goes at once.
   */
  private static final long SPACING_NANOS = MILLISECONDS.toNanos(1);

  /** What a link reports, always on the loop. */
  interface Listener {
    /** Throws {@link TidemarkException} to refuse the node. */
    void welcomed(Link link, Welcome welcome);

    void heard(Leadership leadership);

    void replied(Link link, Operation<?> operation, Reply reply);

    /** The node has not answered writes in the usual time. */
    void overdue(Link link);

    /** The node has answered a write in the usual time. */
    void punctual(Link link);

    /** The node did not answer a {@link #probe}. Returns whether that makes it silent. */
    boolean missedProbe(Link link);

    /** The link became usable or ceased to be. */
    void changed(Link link);
  }

  private enum State {
    DOWN,
    CONNECTING,
    OPEN,
    SILENT
  }

  private final Supplier<ManagedChannel> dialer;
  private final EventLoop loop;
  private final Listener listener;
  private final Outstanding outstanding = new Outstanding();
  private final Punctuality punctuality;

  private State state = State.DOWN;
  private @Nullable Session session;
  private @Nullable TidemarkException error;
  private String name;
  private String region = "";
  private long followedTerm = -1;
  private long unusableSinceNanos = System.nanoTime();
  private long dialAtNanos = unusableSinceNanos;
  private long retryNanos = MIN_RETRY_NANOS;
  private long quietSinceNanos;
  private long sentAtNanos;
  private long pingedAtNanos;
  private boolean pinged;
  private long roundTripNanos;
  private boolean flushScheduled;

  Link(
      String name,
      Supplier<ManagedChannel> dialer,
      EventLoop loop,
      Patience patience,
      Listener listener) {
    this.name = name;
    this.dialer = dialer;
    this.loop = loop;
    this.listener = listener;
    punctuality = new Punctuality(patience, loop, () -> listener.overdue(this));
  }

  /** Empty for a seed that has never answered. */
  String name() {
    return name;
  }

  String region() {
    return region;
  }

  boolean isUsable() {
    return state == State.OPEN;
  }

  boolean isConnected() {
    return state == State.OPEN || state == State.SILENT;
  }

  /** The term whose leader the node last said that it hears, or -1. */
  long followedTerm() {
    return followedTerm;
  }

  Punctuality punctuality() {
    return punctuality;
  }

  int unansweredWrites() {
    return outstanding.unansweredWrites();
  }

  long unusableSinceNanos() {
    return unusableSinceNanos;
  }

  /** The shortest seen; zero until the first pong. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  /** Why the last session ended, until a new one opens. */
  @Nullable TidemarkException error() {
    return error;
  }

  /** For streaming calls beside the session. The link must be connected. */
  Channel channel() {
    return requireNonNull(session).channel();
  }

  /** Queues an operation until the next {@link #flush}. */
  void add(Operation<?> operation) {
    outstanding.add(operation);
  }

  void expectFinal(Watch watch) {
    outstanding.addWatch(watch);
  }

  void evict(Predicate<Operation<?>> matches, List<Operation<?>> evicted) {
    outstanding.evict(matches, evicted);
    if (unansweredWrites() == 0) {
      punctuality.clear(System.nanoTime());
    }
  }

  /** Finds out quickly whether the node is there at all. */
  void probe() {
    if (isUsable()) {
      long probedNanos = System.nanoTime();
      if (!pinged) {
        ping(probedNanos);
      }
      Runnable judge =
          () -> {
            if (isUsable() && quietSinceNanos - probedNanos < 0 && listener.missedProbe(this)) {
              fallSilent(System.nanoTime());
            }
          };
      var _ = loop.schedule(judge, PROBE_GRACE_NANOS + 2 * roundTripNanos, NANOSECONDS);
    }
  }

  /** Sends what is queued, unless the last message has only just left or the node is behind. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports through the listener.
  void flush() {
    if (!outstanding.hasSendable()) {
      return;
    }
    long earlyNanos = sentAtNanos + SPACING_NANOS - System.nanoTime();
    if (earlyNanos <= 0 || !outstanding.awaitsAnswer()) {
      send();
    } else if (!flushScheduled) {
      flushScheduled = true;
      loop.schedule(this::flushWhenDue, earlyNanos, NANOSECONDS);
    }
  }

  private void flushWhenDue() {
    flushScheduled = false;
    flush();
  }

  private void send() {
    while (session != null && outstanding.hasSendable() && session.isReady()) {
      sentAtNanos = System.nanoTime();
      if (!outstanding.awaitsAnswer()) {
        quietSinceNanos = sentAtNanos;
      }
      int writesBefore = unansweredWrites();
      ClientMessage message = outstanding.nextMessage();
      if (unansweredWrites() > writesBefore) {
        punctuality.sent(message.getRequests(0).getTag(), sentAtNanos);
      }
      session.send(message);
    }
  }

  void tick(long nowNanos) {
    switch (state) {
      case DOWN -> {
        if (nowNanos - dialAtNanos >= 0) {
          state = State.CONNECTING;
          quietSinceNanos = nowNanos;
          session = Session.open(dialer.get(), this);
        }
      }
      case CONNECTING, SILENT -> {
        if (nowNanos - quietSinceNanos > REDIAL_AFTER_NANOS) {
          drop(TidemarkException.unavailable("no answer for 10 s"));
        }
      }
      case OPEN -> {
        flush(); // Writes that timed out may have made room.
        watchForSilence(nowNanos);
      }
    }
  }

  private void watchForSilence(long nowNanos) {
    if (pinged) {
      if (nowNanos - pingedAtNanos > PONG_GRACE_NANOS + 2 * roundTripNanos) {
        fallSilent(nowNanos);
      }
    } else if ((outstanding.awaitsAnswer() || outstanding.hasSendable())
        && nowNanos - quietSinceNanos > PING_AFTER_NANOS) {
      ping(nowNanos);
    }
  }

  private void fallSilent(long nowNanos) {
    state = State.SILENT;
    unusableSinceNanos = nowNanos;
    listener.changed(this);
  }

  private void ping(long nowNanos) {
    pinged = true;
    pingedAtNanos = nowNanos;
    requireNonNull(session).send(ClientMessage.newBuilder().setPing(nowNanos | 1).build());
  }

  void receive(ServerMessage message) {
    quietSinceNanos = System.nanoTime();
    pinged = false;
    if (message.hasWelcome() && !welcome(message.getWelcome())) {
      return;
    }
    if (message.getPong() != 0) {
      long sampleNanos = Math.max(1, quietSinceNanos - message.getPong());
      roundTripNanos = roundTripNanos == 0 ? sampleNanos : Math.min(roundTripNanos, sampleNanos);
    }
    boolean wasUsable = isUsable();
    state = State.OPEN;
    deliver(message);
    if (message.hasLeadership()) {
      Leadership leadership = message.getLeadership();
      followedTerm = leadership.getLeader().isEmpty() ? -1 : leadership.getTerm();
      listener.heard(leadership);
    }
    if (!wasUsable) {
      listener.changed(this);
    }
    flush();
  }

  private void deliver(ServerMessage message) {
    for (Reply reply : message.getRepliesList()) {
      Operation<?> operation = outstanding.answered(reply);
      if (operation instanceof WriteOperation
          && punctuality.answered(reply.getTag(), !reply.hasFailure(), quietSinceNanos)) {
        listener.punctual(this);
      }
      if (operation != null) {
        listener.replied(this, operation, reply);
      }
    }
    for (TxReply status : message.getFinalsList()) {
      for (Watch watch : outstanding.settled(Wire.txId(status.getTxid()))) {
        listener.replied(this, watch, Reply.newBuilder().setTx(status).build());
      }
    }
  }

  private boolean welcome(Welcome welcome) {
    try {
      listener.welcomed(this, welcome);
    } catch (TidemarkException refusal) {
      drop(refusal);
      return false;
    }
    name = welcome.getNode();
    region = welcome.getRegion();
    error = null;
    retryNanos = MIN_RETRY_NANOS;
    ping(quietSinceNanos);
    return true;
  }

  /** Ends the session, and dials again after a wait that doubles. */
  void drop(TidemarkException why) {
    long nowNanos = System.nanoTime();
    if (isUsable()) {
      unusableSinceNanos = nowNanos;
    }
    close();
    error = why;
    dialAtNanos = nowNanos + ThreadLocalRandom.current().nextLong(retryNanos / 2, retryNanos);
    retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS);
    listener.changed(this);
  }

  void close() {
    state = State.DOWN;
    if (session != null) {
      session.close();
      session = null;
    }
  }
}
