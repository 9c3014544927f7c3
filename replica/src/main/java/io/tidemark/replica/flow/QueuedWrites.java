package io.tidemark.replica.flow;

/** One identity's writes that wait for their turn on this node. Any thread may ask. */
public interface QueuedWrites {
  /** The size of their requests. */
  long queuedBytes();

  /** Whether the queue has been standing, and not only absorbing a burst. */
  boolean isLate();

  /**
   * Whether the oldest has waited so long that a new write is better refused than queued. That is
   * never so while the node {@linkplain #isCatchingUp catches up}.
   */
  boolean isOverloaded();

  /**
   * Whether they wait only because of a change of leader, and will be served in order of arrival.
   */
  boolean isCatchingUp();
}
