package io.tidemark.replica.flow;

/** How many of a node's writes have been Committed, and how long they took together. */
public record CommitWaits(long count, long nanos) {
  public static final CommitWaits NONE = new CommitWaits(0, 0);
}
