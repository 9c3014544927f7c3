package io.tidemark.client.loop;

import java.util.concurrent.atomic.LongAdder;

/**
 * Decides whether a pool may rest between its polls. Waking a thread costs more than the message
 * that it wakes for, and a resting thread is woken by nobody. A rest pays only while writes stream,
 * and goes unnoticed only if they take far longer than it does. A read would notice it.
 */
final class Pacing {
  /** The least time between two polls while writes stream. See journal/client-threads.md. */
  static final long SPACING_NANOS = 150_000;

  private static final long SLOW_WRITE_NANOS = 10_000_000;
  private static final long PERIOD_NANOS = 20_000_000;

  /** With fewer than 5,000 writes a second, most rests would end with nothing to do. */
  private static final long STREAMING_GAP_NANOS = 200_000;

  private final LongAdder slowWrites = new LongAdder();
  private long countedAtNanos;
  private boolean streaming;
  private volatile boolean hasRead;

  /** Any thread may call this. */
  void writeAnswered(long waitNanos) {
    if (waitNanos >= SLOW_WRITE_NANOS) {
      slowWrites.increment();
    }
  }

  /** Any thread may call this. */
  void readSent() {
    hasRead = true;
  }

  /** One thread at a time may ask. */
  boolean isStreaming(long nowNanos) {
    if (nowNanos - countedAtNanos >= PERIOD_NANOS) {
      streaming = slowWrites.sumThenReset() * STREAMING_GAP_NANOS >= nowNanos - countedAtNanos;
      streaming &= !hasRead;
      hasRead = false;
      countedAtNanos = nowNanos;
    }
    return streaming;
  }
}
