package io.tidemark.store.engine.rocks.flush;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spreads a flush over some time, so that it takes the disk and a core in short turns and the log's
 * syncs slip in between. Thread-safe.
 */
final class Pace {
  /** How much work a thread should do between two calls of {@link #advance}. */
  static final int STEP_BYTES = 256 << 10;

  private final CountDownLatch hurried = new CountDownLatch(1);
  private final long startNanos = System.nanoTime();
  private final double nanosPerByte;
  private final AtomicLong doneBytes = new AtomicLong();

  Pace(long bytes, long nanos) {
    nanosPerByte = (double) nanos / Math.max(1, bytes);
  }

  void hurry() {
    hurried.countDown();
  }

  /** Counts work that is done, and waits until more is due. */
  void advance(int bytes) {
    long dueNanos = startNanos + (long) (doneBytes.addAndGet(bytes) * nanosPerByte);
    boolean _ =
        Uninterruptibles.awaitUninterruptibly(
            hurried, Duration.ofNanos(dueNanos - System.nanoTime()));
  }
}
