package io.tidemark.server.front.operation;

import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.admission.FairPool;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Futures on the fair pools. */
final class Tasks {
  private static final Duration RETRY_AFTER = Duration.ofMillis(100);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
  private static final Duration LAST_PAUSE = Duration.ofSeconds(2);

  private Tasks() {}

  /** Runs the task in the lane once {@code ready} has completed, or fails as overloaded. */
  static <T> CompletableFuture<T> run(
      CompletableFuture<?> ready, FairPool.Lane lane, Supplier<T> task) {
    return ready.thenApplyAsync(_ -> task.get(), queueing(lane, null));
  }

  private static Executor queueing(FairPool.Lane lane, @Nullable LongSupplier rank) {
    return work -> {
      if (!lane.offer(work, System.nanoTime(), rank)) {
        throw overloaded("reads");
      }
    };
  }

  /**
   * Like {@link #run}, but whenever the task's turn comes while it must wait, it gives up its
   * thread and queues again a little later. After about ten seconds it runs regardless.
   */
  static <T> CompletableFuture<T> runAfterWaiting(
      CompletableFuture<?> ready, FairPool.Lane lane, BooleanSupplier mustWait, Supplier<T> task) {
    return runAfterWaiting(ready, lane, mustWait, task, FIRST_PAUSE);
  }

  private static <T> CompletableFuture<T> runAfterWaiting(
      CompletableFuture<?> ready,
      FairPool.Lane lane,
      BooleanSupplier mustWait,
      Supplier<T> task,
      Duration pause) {
    boolean mayWait = pause.compareTo(LAST_PAUSE) <= 0;
    Supplier<Optional<T>> turn =
        () -> mayWait && mustWait.getAsBoolean() ? Optional.empty() : Optional.of(task.get());
    Duration longer = pause.plus(pause.dividedBy(4));
    return run(ready, lane, turn)
        .thenCompose(
            done ->
                done.isPresent()
                    ? CompletableFuture.completedFuture(done.get())
                    : runAfterWaiting(after(pause), lane, mustWait, task, longer));
  }

  /**
   * Like {@link #run}, but it times out once the task has run for this long, or has been queued for
   * this long in a pool that has begun no other. So a long queue that moves fails nobody.
   */
  static <T> CompletableFuture<T> runUnlessStuck(
      FairPool.Lane lane, Duration patience, Supplier<T> task) {
    var begun = new CompletableFuture<Boolean>();
    CompletableFuture<T> result =
        run(
            now(),
            lane,
            () -> {
              begun.complete(true);
              return task.get();
            });
    var _ =
        begun.thenRun(
            () -> {
              var _ = within(patience, result);
            });
    failIfPoolStands(lane, patience, begun, result);
    return result;
  }

  /** Like {@link #run}, for a task with a rank. */
  static <T> CompletableFuture<T> runRanked(
      FairPool.Lane lane, LongSupplier rank, Supplier<T> task) {
    return now().thenApplyAsync(_ -> task.get(), queueing(lane, rank));
  }

  /**
   * The same, and {@code onWait} is given a future that ends when the task begins, or when the pool
   * has begun nothing for this long.
   */
  static <T> CompletableFuture<T> runRanked(
      FairPool.Lane lane,
      LongSupplier rank,
      Duration patience,
      Consumer<CompletableFuture<?>> onWait,
      Supplier<T> task) {
    var begun = new CompletableFuture<Boolean>();
    CompletableFuture<T> result =
        runRanked(
            lane,
            rank,
            () -> {
              begun.complete(true);
              return task.get();
            });
    if (result.isDone()) {
      begun.complete(false); // It was refused, or has run already.
    }
    CompletableFuture<Boolean> wait = begun.copy();
    failIfPoolStands(lane, patience, begun, wait);
    onWait.accept(wait);
    return result;
  }

  private static void failIfPoolStands(
      FairPool.Lane lane,
      Duration patience,
      CompletableFuture<?> begun,
      CompletableFuture<?> result) {
    long before = lane.begunInPool();
    // The timer is cancelled when the task begins, so that it does not keep the result in memory.
    var _ =
        within(patience, begun.copy())
            .whenComplete(
                (_, timeout) -> {
                  if (timeout != null && lane.begunInPool() == before) {
                    result.completeExceptionally(timeout);
                  } else if (timeout != null && !result.isDone()) {
                    failIfPoolStands(lane, patience, begun, result);
                  }
                });
  }

  static CompletableFuture<?> now() {
    return CompletableFuture.completedFuture(true);
  }

  static CompletableFuture<?> after(Duration delay) {
    return new CompletableFuture<>().completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  static <T> CompletableFuture<T> within(Duration deadline, CompletableFuture<T> future) {
    return future.isDone() ? future : future.orTimeout(deadline.toNanos(), TimeUnit.NANOSECONDS);
  }

  static TidemarkException overloaded(String what) {
    return TidemarkException.overloaded(
        "this identity has more " + what + " waiting than its share of the node", RETRY_AFTER);
  }
}
