package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.KeyHash;

/**
 * Proves request IDs absent that arrive behind their member's frontier, as nearly all do while a
 * backlog drains over many connections. It keeps the frontiers of a while ago, and Bloom filters of
 * every ID written since: an ID beyond the one and in none of the others was never written.
 *
 * <p>The drain thread adds, before it publishes the write. Any thread asks.
 */
final class RecentRequests {
  /** Between one and two spans are covered, and a span is ten seconds at a peak. */
  static final int SPAN_KEYS = 1 << 20;

  private static final class Span {
    final FrontierTable atStart;
    final KeyFilter filter = new KeyFilter(SPAN_KEYS);
    int keys;

    Span(FrontierTable frontiers) {
      atStart = frontiers.copy();
    }

    void add(long hash) {
      filter.add(hash);
      keys++;
    }
  }

  private record Spans(Span older, Span newer) {}

  private final FrontierTable frontiers;
  private volatile Spans spans;

  RecentRequests(FrontierTable frontiers) {
    this.frontiers = frontiers;
    Span first = new Span(frontiers);
    this.spans = new Spans(first, first);
  }

  /** Notes a key that the frontiers cover already. */
  void add(byte[] key) {
    if (spans.newer.keys == SPAN_KEYS) {
      spans = new Spans(spans.newer, new Span(frontiers));
    }
    spans.newer.add(KeyHash.of(key));
  }

  boolean provesAbsent(byte[] key) {
    Spans now = spans;
    long hash = KeyHash.of(key);
    return now.older.atStart.provesAbsent(key)
        && !now.older.filter.mayHold(hash)
        && !now.newer.filter.mayHold(hash);
  }
}
