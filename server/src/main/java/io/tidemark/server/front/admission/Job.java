package io.tidemark.server.front.admission;

/** A write that waits for an executor. */
public interface Job {
  /** An executor has taken it, and is about to run it. */
  default void begin(long nowNanos) {}
}
