package io.tidemark.replica.service;

import java.util.concurrent.Executor;

/**
 * Whoever steps the {@link io.tidemark.replica.Replica}. {@link #execute} runs a task there, before
 * the next step.
 */
public interface Core extends Executor {
  /** Brings the next step forward, unless it is due within two milliseconds anyway. */
  void wakeIfIdle();

  /** Runs the listener after every step. */
  void afterStep(Runnable listener);
}
