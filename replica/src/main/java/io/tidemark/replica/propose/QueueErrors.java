package io.tidemark.replica.propose;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.time.Duration;

/** Why a proposer ends a write that it has not offered to a leader. */
final class QueueErrors {
  static final TidemarkException NO_LEADER =
      new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "this node is out of touch with a leader and its majority; nothing was written",
          Duration.ofMillis(50),
          null);
  static final TidemarkException NOT_LEADING =
      TidemarkException.unavailable("this node does not lead; nothing was written");
  static final TidemarkException QUEUED_TOO_LONG =
      TidemarkException.overloaded(
          "the write waited too long for its turn; nothing was written", Duration.ofMillis(100));

  private QueueErrors() {}
}
