package io.tidemark.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.OwnWrites;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Carries operations from any thread to the {@link Scheduler} on the loop, many at a time. */
final class Dispatcher {
  /** So that a flood of calls cannot keep the loop from reading their answers. */
  private static final int CALLS_PER_STEP = 4096;

  private final Environment environment;
  private final Duration timeout;
  private final boolean confirmsOnceReadable;
  private final Allowance allowance;
  private final Scheduler scheduler;
  private final HeadKeeper keeper;
  private final OwnWrites ownWrites = new OwnWrites();
  private final Queue<Operation<?>> submitted = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Runnable drain = this::drain;
  private volatile boolean closed;

  private Dispatcher(Settings settings, Environment environment) {
    this.environment = environment;
    timeout = settings.timeout();
    confirmsOnceReadable = settings.confirmOnceReadable();
    allowance = new Allowance(settings.maxInFlight());
    keeper = new HeadKeeper(settings.heads(), settings.onBreak());
    scheduler = new Scheduler(settings, environment, allowance, keeper);
  }

  static Dispatcher start(Settings settings, Environment environment) {
    Dispatcher dispatcher = new Dispatcher(settings, environment);
    dispatcher.scheduleDrain();
    return dispatcher;
  }

  <T> CompletableFuture<T> submit(Operation<T> operation) {
    return submit(operation, timeout);
  }

  @CanIgnoreReturnValue
  <T> CompletableFuture<T> submit(Operation<T> operation, Duration timeout) {
    try {
      allowance.acquire(operation);
    } catch (TidemarkException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    long nowNanos = scheduler.alarm().readClock();
    operation.submittedAtNanos = nowNanos;
    operation.deadlineNanos =
        nowNanos + Math.min(TimeUnit.NANOSECONDS.convert(timeout), Alarm.NEVER - nowNanos);
    submitted.add(operation);
    if (closed) {
      failSubmitted();
    } else {
      scheduleDrain();
    }
    return operation.future;
  }

  /** Blocks for a result, and throws a failure as the {@link TidemarkException} that it is. */
  <T> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      requireMayBlock();
    }
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException(ErrorCode.UNKNOWN, "interrupted; the call may still take effect");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
    }
  }

  /** A blocking call that changes anything asks this first, so that its refusal is true. */
  void requireMayBlock() {
    if (environment.inLoop()) {
      throw new IllegalStateException("a callback must not block; use the asynchronous call");
    }
  }

  <T> T call(Operation<T> operation) {
    requireMayBlock();
    return await(submit(operation));
  }

  /** Runs a task on the loop after a delay, unless the client is closed by then. */
  void later(Duration delay, Runnable task) {
    environment.schedule(
        () -> {
          if (!closed) {
            task.run();
          }
        },
        TimeUnit.NANOSECONDS.convert(delay));
  }

  Duration timeout() {
    return timeout;
  }

  /** What is left of one timeout that begins now, for a call of several requests. */
  Supplier<Duration> countdown() {
    long startNanos = environment.nanoTime();
    return () -> timeout.minusNanos(environment.nanoTime() - startNanos);
  }

  boolean confirmsOnceReadable() {
    return confirmsOnceReadable;
  }

  boolean isClosed() {
    return closed;
  }

  int connections() {
    return scheduler.connections();
  }

  /** The names of the nodes that the client knows of. Only for the loop. */
  List<String> nodeNames() {
    return scheduler.nodeNames();
  }

  /** Only for the loop. */
  FeedSeats feedSeats() {
    return scheduler.feedSeats();
  }

  KeptHeads heads() {
    return keeper.kept();
  }

  OwnWrites ownWrites() {
    return ownWrites;
  }

  /**
   * Notes a Committed write. It stands for those of earlier terms only if no restore or recovery
   * lay between, so the newest of them is asked about once more. Only the loop may call this.
   */
  void committed(TxId id) {
    TxId before = ownWrites.newestCommitted();
    ownWrites.committed(id);
    if (before.term() < id.term() && !before.equals(TxId.ZERO)) {
      ownWrites.pending(before);
      submit(new Watch(before, this), Duration.ofNanos(Alarm.NEVER));
    }
  }

  /** Has the next current read repeat a notice that never reached the program. */
  void oweAgain(TidemarkException notice) {
    TxId id = notice.version().orElseThrow();
    environment.execute(
        () -> {
          ownWrites.pending(id);
          ownWrites.unanswerable(id, notice);
        });
  }

  /** Counts an operation that another has left on a link. */
  void adopt(Operation<?> operation) {
    allowance.force(operation);
  }

  void close() {
    if (!closed) {
      closed = true;
      CompletableFuture<Void> done =
          CompletableFuture.runAsync(
              () -> {
                scheduler.close();
                failSubmitted();
              },
              environment);
      if (!environment.inLoop()) {
        done.join();
      }
    }
  }

  private void scheduleDrain() {
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      environment.execute(drain);
    }
  }

  private void drain() {
    drainScheduled.set(false);
    if (closed) {
      return;
    }
    scheduler.alarm().advance();
    Operation<?> operation;
    for (int i = 0; i < CALLS_PER_STEP && (operation = submitted.poll()) != null; i++) {
      scheduler.add(operation);
    }
    scheduler.step();
    if (!submitted.isEmpty()) {
      scheduleDrain();
    }
  }

  private void failSubmitted() {
    for (var operation = submitted.poll(); operation != null; operation = submitted.poll()) {
      allowance.release(operation);
      operation.future.completeExceptionally(TidemarkException.unavailable("the client is closed"));
    }
  }
}
