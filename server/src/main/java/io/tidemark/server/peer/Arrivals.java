package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The numbered messages that have lately come over several streams: which are repeats, and whether
 * the link is losing packets. TCP hides a loss, but the stream that it hits falls a round trip
 * behind the others.
 */
final class Arrivals {
  private static final int REMEMBERED = 1024;

  /** A message that comes this long after a later one was held up. A client would notice that. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(10);

  /** This many hold-ups make a link lossy, if each follows the last within a second. */
  private static final int HOLD_UPS = 5;

  private static final long HOLD_UP_GAP_NANOS = SECONDS.toNanos(1);
  private static final long LOSSY_NANOS = SECONDS.toNanos(10);

  private final long[] seen = new long[REMEMBERED];

  /** When each recent number, or a higher one, first came. */
  private final long[] dueNanos = new long[REMEMBERED];

  private long highest;
  private int holdUps;
  private long heldUpNanos;
  private volatile long lossyUntilNanos;

  Arrivals(long nowNanos) {
    heldUpNanos = nowNanos - HOLD_UP_GAP_NANOS;
    lossyUntilNanos = nowNanos;
  }

  /** Takes a message's number, counted from 1, and says whether it may be new. One thread only. */
  boolean add(long number, long nowNanos) {
    if (number > highest) {
      for (long due = Math.max(highest, number - REMEMBERED) + 1; due <= number; due++) {
        dueNanos[slot(due)] = nowNanos;
      }
      highest = number;
    } else if (highest - number >= REMEMBERED) {
      noteHoldUp(nowNanos);
      return true;
    } else if (nowNanos - dueNanos[slot(number)] > LATE_NANOS) {
      noteHoldUp(nowNanos);
    }
    boolean fresh = seen[slot(number)] != number;
    seen[slot(number)] = number;
    return fresh;
  }

  /** Any thread may ask. */
  boolean isLossy(long nowNanos) {
    return lossyUntilNanos - nowNanos > 0;
  }

  private void noteHoldUp(long nowNanos) {
    long gapNanos = nowNanos - heldUpNanos;
    // All that waited behind one lost packet comes together.
    if (gapNanos > LATE_NANOS) {
      holdUps = gapNanos < HOLD_UP_GAP_NANOS ? Math.min(holdUps + 1, HOLD_UPS) : 1;
      heldUpNanos = nowNanos;
      if (holdUps == HOLD_UPS) {
        lossyUntilNanos = nowNanos + LOSSY_NANOS;
      }
    }
  }

  private static int slot(long number) {
    return Math.floorMod(number, REMEMBERED);
  }
}
