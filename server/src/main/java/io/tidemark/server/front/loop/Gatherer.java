package io.tidemark.server.front.loop;

/** An event loop that at times keeps a {@link Beat}. */
public interface Gatherer {
  /**
   * Runs the task on this loop at the next beat. Only the loop may call this.
   *
   * @return false if there is no beat now, and the task has not been taken
   */
  boolean gather(Runnable task);

  /** Whether the beat is stretched, so that sharing a message is worth more than a quick reply. */
  boolean isStretched();
}
