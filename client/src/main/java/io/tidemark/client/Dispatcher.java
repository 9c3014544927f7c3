package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Welcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees each operation through: sends it, moves it when its node fails or the leader changes,
 * retries it, and ends it at its deadline. Any thread may call {@link #submit}, {@link #await} and
 * {@link #close}; the rest runs on the loop.
 */
final class Dispatcher implements Link.Listener {
  private static final long TICK_MILLIS = 50;

  /**
   * Writes are taken from a stalled follower this often in the long run, so resends cannot
   * snowball. Two rescues may come together, since the first may have been needless.
   */
  private static final long RESCUE_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** With this many writes unanswered on a link, the client's own backlog explains any wait. */
  private static final int BACKLOG_WRITES = 4096;

  private final EventLoop loop;
  private final Duration timeout;
  private final Allowance allowance;
  private final Queue<Operation<?>> submitted = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Runnable drain = this::drain;
  private volatile boolean closed;
  private volatile int connections;

  private final Nodes nodes;
  private final Retries retries;
  private final OwnWrites ownWrites = new OwnWrites();

  /** Operations for which no link is usable. */
  private final List<Operation<?>> parked = new ArrayList<>();

  /** No deadline falls before this, so a backlog is not searched at every tick. */
  private long sweepAtNanos = System.nanoTime();

  private long rescueAtNanos = System.nanoTime();
  private @Nullable Future<?> ticker;

  private Dispatcher(Settings settings, EventLoop loop) {
    this.loop = loop;
    this.timeout = settings.timeout();
    this.allowance = new Allowance(settings.maxInFlight());
    this.nodes = new Nodes(settings, loop, this);
    this.retries = new Retries(loop, this::dispatch);
  }

  static Dispatcher start(Settings settings, EventLoop loop) {
    Dispatcher dispatcher = new Dispatcher(settings, loop);
    loop.execute(dispatcher::startTicking);
    return dispatcher;
  }

  <T> CompletableFuture<T> submit(Operation<T> operation) {
    return submit(operation, timeout);
  }

  <T> CompletableFuture<T> submit(Operation<T> operation, Duration timeout) {
    try {
      allowance.acquire(operation);
    } catch (TidemarkException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    operation.deadlineNanos = System.nanoTime() + timeout.toNanos();
    submitted.add(operation);
    if (closed) {
      failSubmitted();
    } else if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      loop.execute(drain);
    }
    return operation.future;
  }

  /** Blocks for a result, and throws a failure as the {@link TidemarkException} that it is. */
  <T> T await(CompletableFuture<T> future) {
    if (loop.inEventLoop() && !future.isDone()) {
      throw new IllegalStateException("a callback must not block; use the asynchronous call");
    }
    try {
      return future.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new TidemarkException(ErrorCode.UNKNOWN, "interrupted; the call may still take effect");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
    }
  }

  <T> T call(Operation<T> operation) {
    return await(submit(operation));
  }

  /** Repeats a task on the loop until the returned future is cancelled. */
  Future<?> every(Duration period, Runnable task) {
    long millis = period.toMillis();
    return loop.scheduleWithFixedDelay(task, millis, millis, TimeUnit.MILLISECONDS);
  }

  Duration timeout() {
    return timeout;
  }

  int connections() {
    return connections;
  }

  OwnWrites ownWrites() {
    return ownWrites;
  }

  /** Counts an operation that another has left on a link. */
  void adopt(Operation<?> operation) {
    allowance.force(operation);
  }

  void shun(Link link) {
    nodes.shun(link, System.nanoTime());
  }

  void close() {
    if (!closed) {
      closed = true;
      CompletableFuture<Void> done = CompletableFuture.runAsync(this::shutDown, loop);
      if (!loop.inEventLoop()) {
        done.join();
      }
    }
  }

  @Override
  public void welcomed(Link link, Welcome welcome) {
    Link redundant = nodes.welcome(link, welcome);
    if (redundant != null) {
      redundant.close();
      redundant.evict(_ -> true, parked);
    }
  }

  /** Writes in flight go to a new leader at once: their request IDs make that safe. */
  @Override
  public void heard(Leadership leadership) {
    if (nodes.learn(leadership)) {
      parked.addAll(0, evict(operation -> operation.route.equals(Route.LEADER)));
      var _ = loop.schedule(this::dispatchParked, Nodes.INTRODUCTION_NANOS, TimeUnit.NANOSECONDS);
    }
    dispatchParked();
  }

  /** New writes already prefer another follower, which costs nothing if that was needless. */
  @Override
  public void overdue(Link link) {
    if (mayRescueFrom(link)) {
      link.probe();
    }
  }

  /** One node answering in time shows that the cluster is not to blame for another's delay. */
  @Override
  public void punctual(Link link) {
    for (Link other : nodes.links()) {
      if (other.punctuality().isOverdue() && !other.equals(link) && beginRescue(other)) {
        shun(other);
        other.evict(WriteOperation.class::isInstance, parked);
        dispatchParked();
      }
    }
  }

  @Override
  public boolean missedProbe(Link link) {
    return beginRescue(link);
  }

  @Override
  public void replied(Link link, Operation<?> operation, Reply reply) {
    if (reply.hasFailure()) {
      failed(link, operation, Wire.exception(reply.getFailure()));
    } else {
      complete(link, operation, reply);
    }
  }

  @Override
  public void changed(Link link) {
    connections = (int) nodes.links().stream().filter(Link::isConnected).count();
    if (!link.isConnected()) {
      link.evict(_ -> true, parked);
    }
    reroute();
  }

  private boolean mayRescueFrom(Link link) {
    return !nodes.leads(link)
        && link.unansweredWrites() < BACKLOG_WRITES
        && System.nanoTime() - rescueAtNanos >= 0;
  }

  private boolean beginRescue(Link link) {
    boolean may = mayRescueFrom(link);
    if (may) {
      long nowNanos = System.nanoTime();
      rescueAtNanos = nowNanos + Math.max(0, rescueAtNanos - nowNanos + RESCUE_GAP_NANOS);
    }
    return may;
  }

  private void startTicking() {
    ticker = every(Duration.ofMillis(TICK_MILLIS), this::tick);
    tick();
  }

  private void tick() {
    long nowNanos = System.nanoTime();
    for (Link link : nodes.links()) {
      link.tick(nowNanos);
    }
    if (nowNanos - sweepAtNanos >= 0) {
      sweepAtNanos = nowNanos + timeout.toNanos();
      for (Operation<?> overdue : evict(operation -> noteDeadline(operation, nowNanos))) {
        fail(overdue, timedOut(overdue));
      }
    }
    reroute();
  }

  /** Says whether the operation is overdue, and if not, has the next sweep come in time for it. */
  private boolean noteDeadline(Operation<?> operation, long nowNanos) {
    long leftNanos = operation.leftNanos(nowNanos);
    if (leftNanos > 0 && leftNanos < sweepAtNanos - nowNanos) {
      sweepAtNanos = nowNanos + leftNanos;
    }
    return leftNanos <= 0;
  }

  private void drain() {
    drainScheduled.set(false);
    if (closed) {
      return;
    }
    long nowNanos = System.nanoTime();
    for (var operation = submitted.poll(); operation != null; operation = submitted.poll()) {
      if (noteDeadline(operation, nowNanos)) {
        fail(operation, TidemarkException.unavailable("timed out before it could be sent"));
      } else {
        place(operation, nowNanos);
      }
    }
    nodes.links().forEach(Link::flush);
  }

  /** Takes operations off silent links, but only those that have somewhere better to go. */
  private void reroute() {
    long nowNanos = System.nanoTime();
    for (Link link : nodes.links()) {
      if (link.isConnected() && !link.isUsable()) {
        link.evict(operation -> nodes.pick(operation.route, nowNanos) != null, parked);
      }
    }
    dispatchParked();
  }

  private void dispatchParked() {
    if (parked.isEmpty()) {
      return;
    }
    List<Operation<?>> operations = List.copyOf(parked);
    parked.clear();
    TidemarkException refusal = nodes.refusal();
    if (refusal == null) {
      dispatch(operations);
    } else {
      String message = "no node accepts this connection: " + refusal.getMessage();
      operations.forEach(operation -> fail(operation, TidemarkException.forbidden(message)));
    }
  }

  private void dispatch(List<Operation<?>> operations) {
    long nowNanos = System.nanoTime();
    operations.forEach(operation -> place(operation, nowNanos));
    nodes.links().forEach(Link::flush);
  }

  private void place(Operation<?> operation, long nowNanos) {
    Link link = nodes.pick(operation.route, nowNanos);
    if (link == null) {
      parked.add(operation);
    } else {
      link.add(operation);
    }
  }

  private <T> void complete(Link link, Operation<T> operation, Reply reply) {
    T result;
    try {
      result = operation.result(reply, link);
    } catch (TidemarkException error) {
      failed(link, operation, error);
      return;
    }
    allowance.release(operation);
    operation.future.complete(result);
  }

  private void failed(Link link, Operation<?> operation, TidemarkException error) {
    operation.failed(error);
    // Only the node that holds a pin need keep its version, and that node may be back in a moment.
    boolean pinnedElsewhere =
        error.code() == ErrorCode.TOO_OLD && operation.route.isDetour(link.name());
    if (!error.code().retryable() && !pinnedElsewhere) {
      fail(operation, error);
      return;
    }
    if (error.code() == ErrorCode.UNAVAILABLE) {
      shun(link);
    }
    retries.add(operation, error);
  }

  private void fail(Operation<?> operation, TidemarkException error) {
    allowance.release(operation);
    operation.future.completeExceptionally(operation.verdict(error));
  }

  private TidemarkException timedOut(Operation<?> operation) {
    TidemarkException last = operation.lastError;
    return last == null
        ? TidemarkException.unavailable("timed out: " + nodes.trouble(operation.route))
        : new TidemarkException(
            last.code(),
            "timed out: " + last.getMessage(),
            last.retryAfter(),
            last.version().orElse(null));
  }

  private List<Operation<?>> evict(Predicate<Operation<?>> matches) {
    List<Operation<?>> evicted = new ArrayList<>();
    nodes.links().forEach(link -> link.evict(matches, evicted));
    retries.evict(matches, evicted);
    parked.removeIf(operation -> matches.test(operation) && evicted.add(operation));
    return evicted;
  }

  private void shutDown() {
    requireNonNull(ticker).cancel(false);
    nodes.links().forEach(Link::close);
    connections = 0;
    evict(_ -> true).forEach(this::failAsClosed);
    failSubmitted();
  }

  private void failSubmitted() {
    for (var operation = submitted.poll(); operation != null; operation = submitted.poll()) {
      failAsClosed(operation);
    }
  }

  private void failAsClosed(Operation<?> operation) {
    fail(operation, TidemarkException.unavailable("the client is closed"));
  }
}
