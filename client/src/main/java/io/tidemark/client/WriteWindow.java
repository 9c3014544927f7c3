package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.wire.v1.Reply;

/**
 * How many writes one link may have unanswered. There is no limit until the node sheds one; then
 * the limit is what the node has kept, and it grows by a quarter each round trip. So a backlog
 * waits in the client, instead of costing an overloaded node a refusal each, again and again.
 */
final class WriteWindow {
  static final int MIN_WRITES = 64;
  private static final double GROWTH = 0.25;

  private double limit = Double.POSITIVE_INFINITY;
  private int unanswered;

  boolean hasRoom() {
    return unanswered < limit;
  }

  int unanswered() {
    return unanswered;
  }

  void sent() {
    unanswered++;
  }

  void abandoned() {
    unanswered--;
  }

  void answered(Reply reply) {
    unanswered--;
    if (!reply.hasFailure()) {
      limit += GROWTH;
    } else if (reply.getFailure().getCode().equals(ErrorCode.OVERLOADED.name())) {
      limit = Math.max(MIN_WRITES, Math.min(limit, unanswered));
    }
  }
}
