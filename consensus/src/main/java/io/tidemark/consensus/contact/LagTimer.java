package io.tidemark.consensus.contact;

import static io.tidemark.consensus.host.Timing.NEVER;

import java.util.ArrayDeque;

/** Tells how long ago a moving head was where a position that chases it has not yet got to. */
public final class LagTimer {
  private static final int MAX_MARKS = 1024;

  private record Mark(long head, long at) {}

  private final long resolutionNanos;
  private final ArrayDeque<Mark> unreached = new ArrayDeque<>();
  private long updatedAt = NEVER;

  public LagTimer(long resolutionNanos) {
    this.resolutionNanos = resolutionNanos;
  }

  public void update(long position, long head, long now) {
    updatedAt = now;
    // The head may have fallen below its marks, by a truncation.
    while (!unreached.isEmpty() && Math.min(head, unreached.getFirst().head()) <= position) {
      unreached.removeFirst();
    }
    boolean due = unreached.isEmpty() || now - unreached.getLast().at() >= resolutionNanos;
    if (head > position && due && unreached.size() < MAX_MARKS) {
      unreached.addLast(new Mark(head, now));
    }
  }

  /** A position that has not been seen lately counts as behind since it was. */
  public long behindFor(long now) {
    return now - (unreached.isEmpty() ? updatedAt : unreached.getFirst().at());
  }
}
