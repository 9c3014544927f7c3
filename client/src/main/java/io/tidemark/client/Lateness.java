package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The client's one estimate of how long an answer takes, kept as TCP keeps its own. A node whose
 * answer is overdue gets no new work while a near one can take it. It is then given a short grace
 * to show that it lives and is no slower than the others; if it fails to, what it holds is sent
 * again by another path. A node that is only as slow as the whole cluster keeps its work.
 */
final class Lateness {
  private static final long FIRST_NANOS = MILLISECONDS.toNanos(250);
  private static final long LEAST_MARGIN_NANOS = MILLISECONDS.toNanos(12);
  private static final long LEAST_GRACE_NANOS = MILLISECONDS.toNanos(20);

  /** Around an election every node is busy with every client at once, and slow to answer a ping. */
  private static final long ELECTION_GRACE_NANOS = MILLISECONDS.toNanos(200);

  private static final long ELECTION_NANOS = SECONDS.toNanos(1);

  /** With {@link #FIRST_NANOS} before the ping, a silent node is left within a second. */
  private static final long LONGEST_PING_GRACE_NANOS = MILLISECONDS.toNanos(500);

  /** A slow link takes this long for a byte, and its node is silent until a request is whole. */
  private static final long SLOW_BYTE_NANOS = 1_000;

  private static final int MOST_DOUBLINGS = 6;
  private static final long HALVING_NANOS = SECONDS.toNanos(1);
  private static final long LATELY_NANOS = SECONDS.toNanos(2);

  private long meanNanos;
  private long deviationNanos;
  private long leastNanos = FIRST_NANOS;
  private long longestSampleNanos;
  private long roundBeganAtNanos = -1;
  private long answeredAtNanos = -LATELY_NANOS;
  private int doublings;
  private long doubledAtNanos;
  private long electionUntilNanos;

  /** The time within which a write is nearly always answered. */
  long expectedNanos() {
    return meanNanos + marginNanos();
  }

  /** After this long, an answer is overdue. */
  long timeoutNanos() {
    return meanNanos == 0 ? FIRST_NANOS : expectedNanos();
  }

  /** After this long without a byte, a node is pinged. It answers that however long writes take. */
  long quietNanos(int largestRequestBytes) {
    return Math.min(timeoutNanos(), FIRST_NANOS + SLOW_BYTE_NANOS * largestRequestBytes);
  }

  /** How long it then has for its pong. */
  long pingGraceNanos(long roundTripNanos, long nowNanos) {
    long longestNanos = Math.max(LONGEST_PING_GRACE_NANOS, LEAST_GRACE_NANOS + 2 * roundTripNanos);
    return Math.min(graceNanos(roundTripNanos, nowNanos), longestNanos);
  }

  /** Whether some node has just committed a write of this client's. */
  boolean hasAnsweredLately(long nowNanos) {
    return nowNanos - answeredAtNanos < LATELY_NANOS;
  }

  /** About what an answer takes when nothing queues. */
  long leastNanos() {
    return leastNanos;
  }

  /** The way to another leader may be longer. But an overload's waits must not pass for it. */
  void forgetLeast() {
    leastNanos = Math.min(timeoutNanos(), FIRST_NANOS);
  }

  /** How much longer than usual an answer may take. */
  long marginNanos() {
    return Math.max(LEAST_MARGIN_NANOS, 4 * deviationNanos);
  }

  /** It doubles with each resend and halves each second, so resends cannot feed on their load. */
  long graceNanos(long roundTripNanos, long nowNanos) {
    long usualNanos = (LEAST_GRACE_NANOS + 2 * roundTripNanos) << doublings(nowNanos);
    return Math.max(usualNanos, nowNanos < electionUntilNanos ? ELECTION_GRACE_NANOS : 0);
  }

  /** Takes note that a node has lost its leader, or has a new one. */
  void leaderChanged(long nowNanos) {
    electionUntilNanos = nowNanos + ELECTION_NANOS;
  }

  /**
   * A stall counts as no more than overdue, so that it is soon forgotten. Each of its answers
   * raises that bound for the next, so there is also one for the round trip.
   */
  void answered(long sentAtNanos, long nowNanos) {
    long waitNanos = nowNanos - sentAtNanos;
    answeredAtNanos = nowNanos;
    if (meanNanos == 0) {
      meanNanos = Math.min(Math.max(1, waitNanos), FIRST_NANOS);
    }
    leastNanos = Math.min(waitNanos, leastNanos);
    if (sentAtNanos >= roundBeganAtNanos) {
      roundBeganAtNanos = nowNanos;
      longestSampleNanos = Math.max(FIRST_NANOS, 2 * timeoutNanos());
    }
    long errorNanos = Math.min(Math.min(waitNanos, timeoutNanos()), longestSampleNanos) - meanNanos;
    meanNanos += errorNanos / 16;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 16;
  }

  void resent(long nowNanos) {
    doublings = Math.min(doublings(nowNanos) + 1, MOST_DOUBLINGS);
    doubledAtNanos = nowNanos;
  }

  private int doublings(long nowNanos) {
    return (int) Math.max(0, doublings - (nowNanos - doubledAtNanos) / HALVING_NANOS);
  }
}
