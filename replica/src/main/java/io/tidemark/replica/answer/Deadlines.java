package io.tidemark.replica.answer;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The host's timers. */
public interface Deadlines {
  /** Fails the future with a {@code TimeoutException} unless it completes in time; returns it. */
  <T> CompletableFuture<T> within(Duration deadline, CompletableFuture<T> future);

  /** Completes after the delay. */
  default CompletableFuture<?> after(Duration delay) {
    return within(delay, new CompletableFuture<Boolean>()).exceptionally(_ -> true);
  }
}
