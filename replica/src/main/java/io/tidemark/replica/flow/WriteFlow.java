package io.tidemark.replica.flow;

import io.tidemark.api.Principal;

/** How one node's writes are getting on. Any thread may ask, and no answer takes a lock. */
public interface WriteFlow {
  /** The same object each time. They are bounded by the identities that the authority issued. */
  QueuedWrites queueOf(Principal identity);

  /** Whether this node has given up on its leader, and refuses writes. */
  boolean hasLostTouch();

  /**
   * Whether clients should send their writes here. A follower invites them as soon as it knows a
   * new leader, before it has a lease, or they would all turn to that leader meanwhile. One that is
   * far behind could only hold their writes.
   */
  boolean invitesWrites();

  /** Whether writes wait for this node's own executors, link or state, so another could help. */
  boolean isSaturated();

  /** For how much of the time this node has lately been sequencing. Zero unless it leads. */
  int sequencerPercent();

  /** Since the node started. It is up to a few milliseconds old. */
  CommitWaits commitWaits();

  /** How many writes wait for their turn. */
  int waiting();

  /** For how long the writes of a stream may be gathered before they are submitted together. */
  Gathering gathering();

  /** Says whether writes are gathered so. The executors then need not wait for more of them. */
  void setGathered(boolean gathered);

  /** What holds this node's writes. The counts are up to a few milliseconds old. */
  GateCounts gates();

  /** Names the procedures whose runs are past their time limit and go on; empty if none are. */
  String blocked();
}
