package io.tidemark.client.loop;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives each loop a turn when its first timer is due. A client moves its timer at nearly every
 * reply and it seldom rings, so the loops are not kept in order. They are searched instead when the
 * earliest time that any has asked for comes.
 */
final class LoopTimers {
  static final long NEVER = Long.MAX_VALUE;

  private final Queue<PooledLoop> loops = new ConcurrentLinkedQueue<>();
  private final AtomicLong searchAtNanos = new AtomicLong(NEVER);

  /** Takes note of the loop's timer, and says whether that brings the next search forward. */
  @CanIgnoreReturnValue
  boolean watch(PooledLoop loop) {
    long dueNanos = loop.timerNanos;
    if (dueNanos != NEVER && !loop.timed.get() && loop.timed.compareAndSet(false, true)) {
      loops.add(loop);
    }
    return dueNanos < searchAtNanos.get()
        && dueNanos < searchAtNanos.getAndAccumulate(dueNanos, Math::min);
  }

  long searchAtNanos() {
    return searchAtNanos.get();
  }

  /** One thread at a time may call this. */
  void ring(long nowNanos) {
    if (nowNanos < searchAtNanos.get()) {
      return;
    }
    searchAtNanos.set(NEVER);
    for (var listed = loops.iterator(); listed.hasNext(); ) {
      PooledLoop loop = listed.next();
      long dueNanos = loop.timerNanos;
      if (dueNanos == NEVER) {
        listed.remove();
        loop.timed.set(false);
      }
      if (dueNanos <= nowNanos) {
        loop.execute(() -> {});
      } else {
        watch(loop);
      }
    }
  }
}
