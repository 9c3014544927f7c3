package io.tidemark.lab.link;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Notes for how long one of the emulator's threads stood still, and with it the links on it. */
final class StallWatch {
  private static final long LOOK_MILLIS = 20;

  private final EventExecutor loop;
  private long lookedAtNanos = System.nanoTime();
  private long longestNanos;

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with its loop.
  StallWatch(EventExecutor loop) {
    this.loop = loop;
    loop.scheduleWithFixedDelay(this::look, 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Asks on that thread, so that a stall which has only just ended is counted. */
  Duration takeLongest() {
    return loop.submit(this::take).syncUninterruptibly().resultNow();
  }

  private Duration take() {
    look();
    Duration longest = Duration.ofNanos(longestNanos);
    longestNanos = 0;
    return longest;
  }

  private void look() {
    long nowNanos = System.nanoTime();
    longestNanos = Math.max(longestNanos, nowNanos - lookedAtNanos);
    lookedAtNanos = nowNanos;
  }
}
