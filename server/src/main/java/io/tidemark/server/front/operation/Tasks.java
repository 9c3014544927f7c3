package io.tidemark.server.front.operation;

import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.admission.FairPool;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Futures on the fair pools. */
final class Tasks {
  private static final Duration RETRY_AFTER = Duration.ofMillis(100);

  private Tasks() {}

  /** Runs the task in the lane once {@code ready} has completed, or fails as overloaded. */
  static <T> CompletableFuture<T> run(
      CompletableFuture<?> ready, FairPool.Lane lane, Supplier<T> task) {
    return ready.thenApplyAsync(
        _ -> task.get(),
        work -> {
          if (!lane.offer(work, System.nanoTime())) {
            throw overloaded("reads");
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
