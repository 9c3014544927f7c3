package io.tidemark.server.front.loop;

import java.util.function.LongSupplier;

/**
 * Decides whether one thread should read all connections at intervals, in place of each loop's
 * thread waking for each message. A wake-up costs as much as serving two writes, mostly in cold
 * caches (journal/front-beat.md).
 *
 * <p>There is a beat only while several writes arrive in each period, they are most of the
 * requests, and the one thread has time left to rest. A lone client, or traffic that mostly reads,
 * so waits for nothing. Belongs to the first loop's thread.
 */
public final class Beat {
  /** The traffic is judged this often. */
  static final long REVIEW_NANOS = 50_000_000;

  /** After one thread has not kept up, all work for this long before it tries again. */
  static final long RETRY_NANOS = 500_000_000;

  private static final int LEAST_WRITES_PER_PERIOD = 2;
  private static final int LEAST_REST_PERCENT = 10;
  private static final int LEAST_READ_PERCENT = 2;

  private final LongSupplier writes;
  private final LongSupplier requests;
  private final LongSupplier allowedNanos;
  private long periodNanos;
  private boolean hasReads;
  private long reviewedNanos;
  private long retryNanos;
  private long restedNanos;
  private long writesBefore;
  private long requestsBefore;

  /**
   * Starts with no beat.
   *
   * @param writes how many the node has admitted so far
   * @param requests how many of all kinds it has received so far
   * @param allowedNanos how long writes may wait for each other, or zero
   */
  public Beat(
      LongSupplier writes, LongSupplier requests, LongSupplier allowedNanos, long nowNanos) {
    this.writes = writes;
    this.requests = requests;
    this.allowedNanos = allowedNanos;
    reviewedNanos = nowNanos;
    retryNanos = nowNanos;
  }

  /** The interval at which to submit the writes, or zero if there is no beat now. */
  long periodNanos(long nowNanos) {
    if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
      review(nowNanos);
    }
    return periodNanos;
  }

  /** The longest time between two readings of the sockets. Reads halve it, as they wait for it. */
  long pollNanos() {
    return hasReads ? periodNanos / 2 : periodNanos;
  }

  /** Notes time for which the thread had nothing to do. */
  void rested(long nanos) {
    restedNanos += nanos;
  }

  private void review(long nowNanos) {
    long elapsedNanos = nowNanos - reviewedNanos;
    long newWrites = writes.getAsLong() - writesBefore;
    long newRequests = requests.getAsLong() - requestsBefore;
    if (periodNanos > 0 && restedNanos * 100 < elapsedNanos * LEAST_REST_PERCENT) {
      retryNanos = nowNanos + RETRY_NANOS;
    }
    long allowed = allowedNanos.getAsLong();
    boolean streams =
        newWrites * allowed >= LEAST_WRITES_PER_PERIOD * elapsedNanos
            && 2 * newWrites >= newRequests;
    periodNanos = streams && nowNanos - retryNanos >= 0 ? allowed : 0;
    hasReads = (newRequests - newWrites) * 100 >= newRequests * LEAST_READ_PERCENT;
    writesBefore += newWrites;
    requestsBefore += newRequests;
    reviewedNanos = nowNanos;
    restedNanos = 0;
  }
}
