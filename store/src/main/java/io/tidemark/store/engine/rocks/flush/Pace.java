package io.tidemark.store.engine.rocks.flush;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * Spreads a flush over some time, so that it takes the disk and a core in short turns and the log's
 * syncs slip in between. Any thread may tell it to hurry.
 */
final class Pace {
  private static final int STEP_BYTES = 512 << 10;

  private final CountDownLatch hurried = new CountDownLatch(1);
  private final long startNanos = System.nanoTime();
  private final double nanosPerByte;
  private long doneBytes;
  private long pausedAtBytes;

  Pace(long bytes, long nanos) {
    nanosPerByte = (double) nanos / Math.max(1, bytes);
  }

  void hurry() {
    hurried.countDown();
  }

  /** Counts work, and now and then waits until it is due. */
  void advance(int bytes) {
    doneBytes += bytes;
    if (doneBytes - pausedAtBytes >= STEP_BYTES) {
      pausedAtBytes = doneBytes;
      long earlyNanos = startNanos + (long) (doneBytes * nanosPerByte) - System.nanoTime();
      boolean _ = Uninterruptibles.awaitUninterruptibly(hurried, Duration.ofNanos(earlyNanos));
    }
  }
}
