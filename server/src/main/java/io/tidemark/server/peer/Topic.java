package io.tidemark.server.peer;

/**
 * What a frame is about, and so which part of the node takes it. The ordinal is sent, so only add
 * at the end. A node drops a frame whose topic it does not serve.
 */
public enum Topic {
  /** Votes, heartbeats and acknowledgements. */
  CONSENSUS(Lane.CONTROL),
  /** Questions to the leader, such as the status of an ID, and its answers. */
  READ_INDEX(Lane.CONTROL),
  /** Wall clocks, from every node to every other. */
  CLOCK(Lane.CONTROL),
  ENTRIES(Lane.BULK),
  PROPOSAL(Lane.FORWARD),
  /** The leader's answers to proposals. */
  SEQUENCED(Lane.FORWARD),
  /** Administrators' requests that only the leader can serve. */
  ADMIN(Lane.CALLS),
  /** Checkpoints. */
  TRANSFER(Lane.CALLS),
  /** Which versions of applications a node holds, from every node to every other. */
  APPLICATIONS(Lane.CONTROL),
  /** The oldest version that is pinned at a node, or 0.0, from every node to every other. */
  PINS(Lane.CONTROL),
  /** Whether a node finds another's token in its own archive. */
  ARCHIVE(Lane.CALLS),
  /** The newest address book that a node knows, as JSON, from every node to every other. */
  ADDRESSES(Lane.CONTROL),
  /** Signatures for the heads that a majority signs, from every node to every other. */
  HEADS(Lane.CONTROL),
  /** Questions about old heads for which the asker has no hash, and their answers. */
  HASHES(Lane.CONTROL),
  /** How a node's processor and disk fare, from every node to every other. */
  VITALS(Lane.CONTROL);

  private final Lane lane;

  Topic(Lane lane) {
    this.lane = lane;
  }

  Lane lane() {
    return lane;
  }

  @SuppressWarnings("EnumOrdinal")
  int code() {
    return ordinal();
  }
}
