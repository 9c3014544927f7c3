package io.tidemark.replica.flow;

import io.tidemark.api.Limits;

/**
 * The results that one identity expects from the leader. A call that only the leader can run costs
 * a few bytes of credit, and may bring back a thousand times as many. A crowd of them would fill
 * the leader's memory with {@link io.tidemark.replica.lead.LargeAnswers}, so they wait in their own
 * identity's queue instead.
 */
public final class AwaitedResults {
  /** A node has room for 32 MiB of results, so at this weight an identity may await 1 MiB. */
  private static final int WEIGHT = 32;

  /** Small results say nothing of the next, so the leader gets at most 256 calls at a time. */
  private static final long LEAST_ESTIMATE_BYTES = 4 << 10;

  /** Over this round trip, those 256 give an identity 12,800 calls a second. */
  private static final long NEAR_NANOS = 20_000_000;

  /**
   * As many again may be on their way for each such time beyond that, so that no identity gets
   * under 9,000 a second. If their results turn out large, the leader stops running them.
   */
  private static final long STRETCH_NANOS = 8_000_000;

  /** The estimate follows a larger result at once, and a smaller one by this part each time. */
  private static final int DECAY = 8;

  private long estimateBytes = Limits.RESULT_BYTES;
  private long awaitedBytes;

  /** What the awaited results count for against the identity's share of the room for results. */
  public long weightBytes() {
    return WEIGHT * awaitedBytes;
  }

  /** Returns what is to be given to {@link #release}. It is never zero. */
  public long expectOne(long roundTripNanos) {
    long bytes =
        Math.max(
            estimateBytes,
            Math.ceilDiv(
                LEAST_ESTIMATE_BYTES,
                1 + Math.max(0, roundTripNanos - NEAR_NANOS) / STRETCH_NANOS));
    awaitedBytes += bytes;
    return bytes;
  }

  public void release(long bytes) {
    awaitedBytes -= bytes;
  }

  public void received(long bytes) {
    estimateBytes = Math.max(bytes, estimateBytes - estimateBytes / DECAY);
  }
}
