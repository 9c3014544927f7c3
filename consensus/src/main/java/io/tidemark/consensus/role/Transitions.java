package io.tidemark.consensus.role;

import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Poll;

/** Makes the role that comes next, so that a role needs nothing of what its successor needs. */
interface Transitions {
  /** Waits for a leader, and stands at {@code standAt} if none has spoken. */
  RaftRole unattached(long standAt);

  RaftRole rollCall(long now);

  /** Starts a poll. A {@code pinned} candidate is an operator's choice. */
  RaftRole candidate(Poll poll, boolean pinned, long now);

  /** Votes as if the successor had asked already, which spares it a round trip. */
  void voteForSuccessor(Origin successor);

  RaftRole leader(boolean pinned, long now);
}
