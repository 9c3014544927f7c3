package io.tidemark.admin;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waiting for real processes, which give no sign but what they answer when asked. */
public final class Await {
  private static final Duration POLL = Duration.ofMillis(20);

  /** What was waited for did not happen. */
  public static final class Timeout extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Timeout(String message) {
      super(message);
    }
  }

  private Await() {}

  /** Asks until there is an answer; {@code what} completes "waited in vain for ...". */
  public static <T> T value(String what, Duration limit, Supplier<Optional<T>> question) {
    long start = System.nanoTime();
    while (true) {
      Optional<T> answer = question.get();
      if (answer.isPresent()) {
        return answer.get();
      }
      if (System.nanoTime() - start > limit.toNanos()) {
        throw new Timeout("waited " + limit.toSeconds() + " s in vain for " + what);
      }
      sleep(POLL);
    }
  }

  /** Asks until the condition holds. */
  public static void until(String what, Duration limit, BooleanSupplier condition) {
    value(what, limit, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
  }

  /** Sleeps, and turns an interrupt into a {@link CancellationException}. */
  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
