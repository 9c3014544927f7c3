package io.tidemark.server.front.loop;

import io.tidemark.replica.flow.Gathering;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides whether the loops should read their connections at intervals, in place of waking for each
 * message. A wake-up costs as much as serving two writes, mostly in cold caches
 * (journal/front-beat.md).
 *
 * <p>There is a beat only while several writes arrive in each period, and they are most of the
 * requests. A lone client, or traffic that mostly reads, so waits for nothing. Nor does a dense
 * stream on a node with cores to spare. One thread runs all loops while it has time left to rest.
 * Otherwise each has its own thread, and keeps the beat only if that is stretched. Belongs to the
 * first loop's thread.
 */
public final class Beat {
  /** The traffic is judged this often. */
  static final long REVIEW_NANOS = 50_000_000;

  /** After one thread has not kept up, all work for this long before it tries again. */
  static final long RETRY_NANOS = 500_000_000;

  /** The sockets are read no more often than this for the sake of reads. */
  private static final long SHORTEST_POLL_NANOS = 250_000;

  private static final int LEAST_REST_PERCENT = 10;
  private static final int LEAST_READ_PERCENT = 2;

  private final LongSupplier writes;
  private final LongSupplier requests;
  private final Supplier<Gathering> allowed;
  private Tempo tempo = Tempo.NONE;
  private boolean servesAtOnce;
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
   * @param allowed how long writes may wait for each other
   */
  public Beat(
      LongSupplier writes, LongSupplier requests, Supplier<Gathering> allowed, long nowNanos) {
    this.writes = writes;
    this.requests = requests;
    this.allowed = allowed;
    reviewedNanos = nowNanos;
    retryNanos = nowNanos;
  }

  Tempo tempo(long nowNanos) {
    if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
      review(nowNanos);
    }
    return tempo;
  }

  /** Notes time for which the thread had nothing to do. */
  void rested(long nanos) {
    restedNanos += nanos;
  }

  private void review(long nowNanos) {
    long elapsedNanos = nowNanos - reviewedNanos;
    long newWrites = writes.getAsLong() - writesBefore;
    long newRequests = requests.getAsLong() - requestsBefore;
    if (tempo.isShared() && restedNanos * 100 < elapsedNanos * LEAST_REST_PERCENT) {
      retryNanos = nowNanos + RETRY_NANOS;
    }
    Gathering wait = allowed.get();
    servesAtOnce = wait.servesAtOnce(newWrites, elapsedNanos, servesAtOnce);
    long usualNanos =
        2 * newWrites >= newRequests && !servesAtOnce ? wait.nanosFor(newWrites, elapsedNanos) : 0;
    long stretchNanos = wait.stretchNanos();
    boolean isShared = nowNanos - retryNanos >= 0;
    // Reads wait for the sockets to be read, and not for the beat.
    boolean hasReads = (newRequests - newWrites) * 100 >= newRequests * LEAST_READ_PERCENT;
    long pollNanos =
        hasReads && usualNanos >= 2 * SHORTEST_POLL_NANOS ? usualNanos / 2 : usualNanos;
    // A short beat on each of several threads costs more than none.
    tempo =
        usualNanos > 0 && (isShared || stretchNanos > 0)
            ? new Tempo(usualNanos + stretchNanos, pollNanos + stretchNanos, stretchNanos, isShared)
            : Tempo.NONE;
    writesBefore += newWrites;
    requestsBefore += newRequests;
    reviewedNanos = nowNanos;
    restedNanos = 0;
  }
}
