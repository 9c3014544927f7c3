package io.tidemark.replica.propose;

/**
 * The time around a change of leader, in which a node serves its writes in order of arrival.
 *
 * <p>Identities normally take turns, so that a backlog falls on whoever caused it. Nobody caused
 * this one. With turns, the largest bank would wait until all the others had been served, and so
 * several times as long as the leader was away (journal/failover-at-the-peak.md).
 *
 * <p>The node also draws in what its clients would hold back, unless it was overloaded before. They
 * then hold far more than an election causes (journal/overload.md).
 */
final class ElectionBacklog {
  /** A leader that owes an answer for this long is likely to be lost. */
  private static final long SILENCE_NANOS = 100_000_000;

  /** A backlog that outlasts this is more load than the cluster can take, and turns are fairer. */
  private static final long LONGEST_NANOS = 3_000_000_000L;

  /** Writes that the last leader left unanswered return to the queue only after a while. */
  private static final long SHORTEST_NANOS = 500_000_000;

  /** An executor that has emptied the queue gives back what it has not run within this time. */
  private static final long RETURN_NANOS = 50_000_000;

  /** A node whose oldest write has waited this long uses all of its credit. */
  private static final double URGENT_NANOS = 900_000_000;

  private static final double LEAST_CREDIT_SHARE = 0.125;

  /** Credit comes back once in a round trip, so a node beyond this needs more for the same rate. */
  private static final double NEAR_NANOS = 20_000_000;

  /** A node that has been full for this long is overloaded. A leader that falters goes sooner. */
  private static final long OVERLOAD_NANOS = 1_000_000_000;

  /** Clients hold back from a full node, so its queue runs dry now and then for up to this long. */
  private static final long LULL_NANOS = 250_000_000;

  private long fullSinceNanos;
  private long lastFullNanos = Long.MIN_VALUE / 2;
  private volatile boolean drawsIn;
  private long waitedNanos;
  private long stoodNanos = Long.MIN_VALUE / 2;
  private boolean hasHadLeader;
  private long electedNanos = Long.MIN_VALUE / 2;
  private boolean on;

  boolean isOn() {
    return on;
  }

  /**
   * Whether writes are to wait here, to keep their places, and not in clients. Any thread may ask.
   */
  boolean drawsIn() {
    return drawsIn;
  }

  /** Notes that the node tells its clients that it is full. */
  void noteFull(long nowNanos) {
    fullSinceNanos = nowNanos - lastFullNanos > LULL_NANOS ? nowNanos : fullSinceNanos;
    lastFullNanos = nowNanos;
  }

  /**
   * Whether a new leader is working it off. What a node has learnt of how much one identity may
   * have under way then stems from a sick leader, or from the backlog itself.
   */
  boolean isDraining(long nowNanos) {
    return on && nowNanos - electedNanos < LONGEST_NANOS;
  }

  /**
   * The part of its credit that this node uses. The leader grants every node the same, so one with
   * a short backlog holds back, and the leader's time goes to the oldest writes of the cluster.
   */
  long usable(long credit, long roundTripNanos) {
    double urgency = waitedNanos / URGENT_NANOS;
    double share =
        Math.max(urgency * urgency, LEAST_CREDIT_SHARE) * Math.max(roundTripNanos / NEAR_NANOS, 1);
    return on && share < 1 ? (long) Math.ceil(credit * share) : credit;
  }

  void onNewLeader(long nowNanos) {
    if (hasHadLeader) {
      electedNanos = nowNanos;
      set(true, nowNanos);
    }
    hasHadLeader = true;
  }

  /** Begins it when the leader falls silent, and ends it once no write has waited long. */
  void update(LeaderContact contact, WriteQueue queue) {
    boolean isLost = !contact.hasLeader() || contact.isSilentFor(SILENCE_NANOS);
    long sinceNanos = contact.nowNanos() - electedNanos;
    waitedNanos = on ? queue.longestWaitNanos(contact.nowNanos()) : 0;
    stoodNanos = waitedNanos > WriteQueue.LATE_NANOS ? contact.nowNanos() : stoodNanos;
    boolean stands = contact.nowNanos() - stoodNanos < RETURN_NANOS;
    boolean goesOn = on && sinceNanos < (stands ? LONGEST_NANOS : SHORTEST_NANOS);
    set(isLost || goesOn, contact.nowNanos());
  }

  private void set(boolean next, long nowNanos) {
    if (next != on) {
      boolean isOverloaded =
          nowNanos - lastFullNanos <= LULL_NANOS && lastFullNanos - fullSinceNanos > OVERLOAD_NANOS;
      drawsIn = next && !isOverloaded;
      on = next;
    }
  }
}
