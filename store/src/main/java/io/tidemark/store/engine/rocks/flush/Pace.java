package io.tidemark.store.engine.rocks.flush;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * Spreads a flush over some time, so that it takes the disk and a core in short turns and the log's
 * syncs slip in between. Time that it has lost is made up over all the rest, and not in one burst.
 * Thread-safe.
 */
final class Pace {
  /** How much work a thread should do between two calls of {@link #advance}. */
  static final int STEP_BYTES = 16 << 10;

  /** A shorter rest is not worth waking up from. */
  private static final long LEAST_REST_NANOS = Duration.ofMillis(10).toNanos();

  private final CountDownLatch hurried = new CountDownLatch(1);
  private final long endNanos;
  private long leftBytes;
  private long dueNanos;

  Pace(long bytes, long nanos, long nowNanos) {
    leftBytes = bytes;
    dueNanos = nowNanos;
    endNanos = nowNanos + nanos;
  }

  void hurry() {
    hurried.countDown();
  }

  /** Counts work that is done, and waits until more is due. */
  void advance(int bytes) {
    long restNanos = restAfter(bytes, System.nanoTime());
    if (restNanos > 0) {
      boolean _ = Uninterruptibles.awaitUninterruptibly(hurried, Duration.ofNanos(restNanos));
    }
  }

  synchronized long restAfter(int bytes, long nowNanos) {
    if (nowNanos - dueNanos > LEAST_REST_NANOS) {
      dueNanos = nowNanos - LEAST_REST_NANOS;
    }
    dueNanos += (long) ((double) (endNanos - dueNanos) * bytes / Math.max(bytes, leftBytes));
    leftBytes -= bytes;
    return dueNanos - nowNanos < LEAST_REST_NANOS ? 0 : dueNanos - nowNanos;
  }
}
