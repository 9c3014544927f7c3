package io.tidemark.consensus.host;

/**
 * Every interval of the protocol, in nanoseconds, as a multiple of the lease. The comments give the
 * values for the default of 400 ms. Only {@link #promise} and {@link #discount} matter to safety.
 */
public record Timing(long lease) {
  /** A time before every clock reading. */
  public static final long NEVER = Long.MIN_VALUE / 4;

  /** How long an acknowledgement keeps a member from voting: the lease, on clocks 2% apart. */
  public long promise() {
    return lease + lease / 40;
  }

  /** The part of a span on the leader's clock that is sure to fit into it on a follower's. */
  public static long discount(long nanos) {
    return nanos - nanos / 40;
  }

  /** Between heartbeats, and between repeats of an unanswered request: 40 ms. */
  public long heartbeat() {
    return lease / 10;
  }

  /** The least between two rounds when a read or a follower waits for one: 1 ms. */
  public long urgentRound() {
    return lease / 400;
  }

  /** How long the watermark may wait for an entry to carry it, before it gets a round: 5 ms. */
  public long watermarkRound() {
    return lease / 80;
  }

  /** The least between the acknowledgements of a follower that commits do not wait for: 4 ms. */
  public long lazyAck() {
    return lease / 100;
  }

  /** A gap that stays open for this long is taken for a lost packet: 4 ms. */
  public long reordering() {
    return lease / 100;
  }

  /** A follower this much nearer or farther than the nearest majority can be lazy: 12 ms. */
  public long ackSlack() {
    return 3 * lazyAck();
  }

  /**
   * Between the candidacies of successive ranks, enough for a pre-vote and a vote nearby: 60 ms.
   */
  public long stagger() {
    return lease * 3 / 20;
  }

  /** A shorter wait for a processor is the ordinary scheduling of a busy machine: 4 ms. */
  public long leastPause() {
    return lease / 100;
  }

  /** A member whose disk is this far behind, or whose steps are this far apart, is slow: 60 ms. */
  public long slow() {
    return lease * 3 / 20;
  }

  /** How long a member needs to read what arrived while it had no processor: 10 ms. */
  public long waking() {
    return lease / 40;
  }

  /** Followers prepare for an election once their leader has been silent for this long: 200 ms. */
  public long suspicion() {
    return lease / 2;
  }

  /** How long a poll may take: 300 ms. */
  public long poll() {
    return lease * 3 / 4;
  }

  /** A leader whose rounds go unanswered for this long steps down: 600 ms. */
  public long quorumTimeout() {
    return lease * 3 / 2;
  }

  /** Between the hellos that measure round trips: 250 ms. */
  public long hello() {
    return lease * 5 / 8;
  }

  /** After this, a member is unreachable, and a transfer, read or message is given up: 1 s. */
  public long patience() {
    return lease * 5 / 2;
  }

  /** A leader that cannot commit for this long, though others could, steps down: 1.4 s. */
  public long commitGap() {
    return lease * 7 / 2;
  }

  /** A hand-over delays writes by about this much, so a shorter delay is put up with: 200 ms. */
  public long movePrice() {
    return lease / 2;
  }

  /** A member whose disk is this far behind has stalled, and hands over: 2 s. */
  public long diskStall() {
    return lease * 5;
  }

  /** A leader issues no more IDs while an entry has waited this long for a majority: 5 s. */
  public long backlog() {
    return commitStall() / 2;
  }

  /**
   * A leader that has entries pending and gets none to a majority for this long steps down: 10 s.
   */
  public long commitStall() {
    return lease * 25;
  }

  /** So does one that commits, but so slowly that an entry has waited this long: 20 s. */
  public long commitLag() {
    return lease * 50;
  }

  /** How long members that share such a leader's backlog then leave the election to others: 2 s. */
  public long aside() {
    return lease * 5;
  }

  /** And how long leadership is not handed back to them: 1 minute. */
  public long withdrawal() {
    return lease * 150;
  }

  /** Clocks' rates are compared over one or two such spans: 4 s. */
  public long driftSpan() {
    return lease * 10;
  }

  /** Machines are compared by how much they were paused in about this long: 4 s. */
  public long pauseMemory() {
    return lease * 10;
  }

  /** And their worst such spell is remembered for about this long: 10 minutes. */
  public long spellMemory() {
    return lease * 1500;
  }

  /** How long a member must have been better placed before it is made leader: 2 s. */
  public long settle() {
    return lease * 5;
  }

  /** How long a member that dropped out, or failed to take over, is not made leader: 16 s. */
  public long probation() {
    return lease * 40;
  }

  /** How long leadership stays where an operator put it: 5 minutes. */
  public long pin() {
    return lease * 750;
  }
}
