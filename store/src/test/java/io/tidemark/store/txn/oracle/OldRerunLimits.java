package io.tidemark.store.txn.oracle;

import java.time.Duration;

/** The bounds on reruns, in which the leader runs again the calls that lost a race. */
public final class OldRerunLimits {
  /** How many reruns may be under way at once. A node has a thread for each. */
  public static final int MAX_RERUNS = 16;

  /** The most calls in a rerun. It keeps short the step in which the sequencer takes one back. */
  public static final int MAX_CALLS = 256;

  /** A call that ran for longer than this is slow, and a rerun that is away longer is late. */
  public static final long LATE_NANOS = Duration.ofMillis(5).toNanos();

  /** After this time an ordinary rerun's keys are no longer reserved. */
  public static final long LAPSE_NANOS = Duration.ofMillis(250).toNanos();

  private OldRerunLimits() {}
}
