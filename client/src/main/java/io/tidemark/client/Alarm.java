package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * The loop's clock and its one timer. Times count from the client's start. Code that acts at a
 * certain time asks {@link #isDue} at each step, and is stepped again by then.
 */
final class Alarm {
  static final long NEVER = Long.MAX_VALUE;

  /**
   * A timer that is no earlier than this is left alone, so that a busy client need not move it at
   * each reply. Answers are given a wider margin, so it still does not ring while they come in
   * time.
   */
  private static final long EARLY_NANOS = 2_000_000;

  private final Runnable ring = this::ring;
  private final Environment environment;
  private final long startNanos;
  private final Runnable step;
  private long nowNanos;
  private long wantedNanos = NEVER;
  private long setForNanos = NEVER;
  private @Nullable Runnable cancel;

  Alarm(Environment environment, Runnable step) {
    this.environment = environment;
    this.step = step;
    startNanos = environment.nanoTime();
  }

  /** Any thread may ask. */
  long readClock() {
    return environment.nanoTime() - startNanos;
  }

  /** Takes the time of the event that is about to be handled. */
  void advance() {
    nowNanos = readClock();
  }

  long now() {
    return nowNanos;
  }

  /** Whether the time has come. If not, there will be a step when it does. */
  boolean isDue(long atNanos) {
    if (atNanos <= nowNanos) {
      return true;
    }
    wantedNanos = Math.min(wantedNanos, atNanos);
    return false;
  }

  /** Runs a part of a step, and returns the first time that it asked about and was not due. */
  long nextWantedBy(Runnable part) {
    long othersNanos = wantedNanos;
    wantedNanos = NEVER;
    part.run();
    long partsNanos = wantedNanos;
    wantedNanos = Math.min(othersNanos, partsNanos);
    return partsNanos;
  }

  /** Ends a step. Moving the timer costs far less than waking the thread for nothing. */
  void set() {
    if (wantedNanos < setForNanos || wantedNanos - setForNanos > EARLY_NANOS) {
      stop();
      setForNanos = wantedNanos;
      cancel = wantedNanos == NEVER ? null : environment.schedule(ring, wantedNanos - nowNanos);
    }
    wantedNanos = NEVER;
  }

  void stop() {
    if (cancel != null) {
      cancel.run();
    }
  }

  private void ring() {
    cancel = null;
    setForNanos = NEVER;
    advance();
    step.run();
  }
}
