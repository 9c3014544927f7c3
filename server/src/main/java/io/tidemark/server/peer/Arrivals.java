package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Set;

/**
 * The numbered messages that have come over several streams: which are repeats, and whether the
 * link is losing packets. TCP hides a loss, but the stream that it hits falls a round trip behind
 * the others.
 */
final class Arrivals {
  private static final int REMEMBERED = 1024;

  /** This many hold-ups make a link lossy, if each follows the last within a second. */
  private static final int HOLD_UPS = 5;

  private static final long HOLD_UP_GAP_NANOS = SECONDS.toNanos(1);
  private static final long LOSSY_NANOS = SECONDS.toNanos(10);

  /** Those above {@link #complete}. A stream that stays behind is closed, which bounds them. */
  private final Set<Long> early = new HashSet<>();

  /** When each recent number, or a higher one, first came. */
  private final long[] dueNanos = new long[REMEMBERED];

  private long complete;
  private long highest;
  private int holdUps;
  private long heldUpNanos;
  private volatile long lossyUntilNanos;

  Arrivals(long nowNanos) {
    heldUpNanos = nowNanos - HOLD_UP_GAP_NANOS;
    lossyUntilNanos = nowNanos;
  }

  /** Takes a message's number, counted from 1, and says whether it is new. One thread only. */
  boolean add(long number, long roundTripNanos, long nowNanos) {
    if (number > highest) {
      for (long due = Math.max(highest, number - REMEMBERED) + 1; due <= number; due++) {
        dueNanos[slot(due)] = nowNanos;
      }
      highest = number;
    } else if (highest - number >= REMEMBERED
        || nowNanos - dueNanos[slot(number)] > roundTripNanos / 2) {
      noteHoldUp(roundTripNanos, nowNanos);
    }
    if (number <= complete || !early.add(number)) {
      return false;
    }
    while (early.remove(complete + 1)) {
      complete++;
    }
    return true;
  }

  /** Any thread may ask. */
  boolean isLossy(long nowNanos) {
    return lossyUntilNanos - nowNanos > 0;
  }

  private void noteHoldUp(long roundTripNanos, long nowNanos) {
    long gapNanos = nowNanos - heldUpNanos;
    // All that waited behind one lost packet comes together.
    if (gapNanos > roundTripNanos / 2) {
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
