package io.tidemark.replica.flow;

/**
 * Tells whether an identity is part of a storm. It is if both signs show: many of its writes are
 * dear, and most of them start while a queue stands, be it its own or that of others. A bank that
 * contends where there is room, or that only has a backlog, is not.
 *
 * <p>A write is dear if it lost a race or a conflict, or if only the leader could run it. In a
 * storm such writes are answered last, and seconds late. So a write is charged as soon as later
 * ones have overtaken it, and the charge is returned if it turns out cheap.
 */
public final class StormSigns {
  /** So many cheap writes pay for a dear one. */
  private static final int PRICE = 16;

  /** A bank that has written much may have 32 dear writes in a row. */
  private static final int MOST_SAVED = 32 * PRICE;

  /** A storm is over after this many cheap writes. */
  private static final int MOST_OWED = 4 * PRICE;

  /** Whether a queue stands is judged by the starts of about this long. */
  private static final double MEMORY_NANOS = 1e9;

  /** A client holds back a backlog or moves it, so only this long without a queue ends one. */
  private static final long CALM_NANOS = 5_000_000_000L;

  private int balance = 2 * PRICE;

  /** The recent starts that met a queue, less those that met none. */
  private double queuedStarts;

  private long startedNanos;
  private long queuedNanos;
  private boolean hasStandingQueue;

  /** Whether many of its writes are dear. */
  public boolean showContention() {
    return balance < 0;
  }

  public boolean showStorm() {
    return showContention() && hasStandingQueue;
  }

  public void onStart(boolean metQueue, long nowNanos) {
    queuedStarts *= Math.clamp(1 - (nowNanos - startedNanos) / MEMORY_NANOS, 0, 1);
    queuedStarts += metQueue ? 1 : -1;
    startedNanos = nowNanos;
    queuedNanos = metQueue ? nowNanos : queuedNanos;
    hasStandingQueue =
        queuedStarts > 0 || (hasStandingQueue && nowNanos - queuedNanos < CALM_NANOS);
  }

  public void onDear() {
    add(-PRICE);
  }

  /** Notes a cheap write, which may have been taken for a dear one. */
  public void onCheap(boolean wasCharged) {
    add(wasCharged ? 1 + PRICE : 1);
  }

  private void add(int amount) {
    balance = Math.clamp(balance + amount, -MOST_OWED, MOST_SAVED);
  }
}
