package io.tidemark.consensus;

/**
 * Every interval of the protocol, in nanoseconds, as a multiple of the lease. The comments give the
 * values for the default of 400 ms. Only {@link #promise} and {@link #discount} matter to safety.
 */
record Timing(long lease) {
  /** A time before every clock reading. */
  static final long NEVER = Long.MIN_VALUE / 4;

  /** How long an acknowledgement keeps a member from voting: the lease, on clocks 2% apart. */
  long promise() {
    return lease + lease / 40;
  }

  /** The part of a span on the leader's clock that is sure to fit into it on a follower's. */
  static long discount(long nanos) {
    return nanos - nanos / 40;
  }

  /** Between heartbeats, and between repeats of an unanswered request: 40 ms. */
  long heartbeat() {
    return lease / 10;
  }

  /** The least between two rounds when a read or a follower waits for one: 1 ms. */
  long urgentRound() {
    return lease / 400;
  }

  /** How long the watermark may wait for an entry to carry it, before it gets a round: 5 ms. */
  long watermarkRound() {
    return lease / 80;
  }

  /** The least between the acknowledgements of a follower that commits do not wait for: 4 ms. */
  long lazyAck() {
    return lease / 100;
  }

  /** A gap that stays open for this long is taken for a lost packet: 4 ms. */
  long reordering() {
    return lease / 100;
  }

  /** A follower this much nearer or farther than the nearest majority can be lazy: 12 ms. */
  long ackSlack() {
    return 3 * lazyAck();
  }

  /**
   * Between the candidacies of successive ranks, enough for a pre-vote and a vote nearby: 60 ms.
   */
  long stagger() {
    return lease * 3 / 20;
  }

  /** How long a poll may take: 300 ms. */
  long poll() {
    return lease * 3 / 4;
  }

  /** A leader whose rounds go unanswered for this long steps down: 600 ms. */
  long quorumTimeout() {
    return lease * 3 / 2;
  }

  /** Between the hellos that measure round trips: 250 ms. */
  long hello() {
    return lease * 5 / 8;
  }

  /** After this, a member is unreachable, and a transfer, read or message is given up: 1 s. */
  long patience() {
    return lease * 5 / 2;
  }

  /** A member whose disk is this far behind has stalled, and hands over: 2 s. */
  long diskStall() {
    return lease * 5;
  }

  /** A leader issues no more IDs while an entry has waited this long for a majority: 5 s. */
  long backlog() {
    return commitStall() / 2;
  }

  /**
   * A leader that has entries pending and gets none to a majority for this long steps down: 10 s.
   */
  long commitStall() {
    return lease * 25;
  }

  /** So does one that commits, but so slowly that an entry has waited this long: 20 s. */
  long commitLag() {
    return lease * 50;
  }

  /** How long members that share such a leader's backlog then leave the election to others: 2 s. */
  long aside() {
    return lease * 5;
  }

  /** And how long leadership is not handed back to them: 1 minute. */
  long withdrawal() {
    return lease * 150;
  }

  /** Clocks' rates are compared over one or two such spans: 4 s. */
  long driftSpan() {
    return lease * 10;
  }

  /** How long a member must have been better placed before it is made leader: 2 s. */
  long settle() {
    return lease * 5;
  }

  /** How long a member that dropped out, or failed to take over, is not made leader: 16 s. */
  long probation() {
    return lease * 40;
  }

  /** How long leadership stays where an operator put it: 5 minutes. */
  long pin() {
    return lease * 750;
  }
}
