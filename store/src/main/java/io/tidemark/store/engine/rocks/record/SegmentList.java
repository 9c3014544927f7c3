package io.tidemark.store.engine.rocks.record;

import io.tidemark.store.engine.Halving;
import java.util.List;

/**
 * Segments in the order of their numbers, searched by halves. Never changed.
 *
 * <p>Their spans of sequence numbers ascend, except that those of a restore overlap their
 * neighbours. So a search goes by bounds that also cover all earlier or all later segments.
 */
final class SegmentList {
  private final List<RecordSegment> oldestFirst;
  private final long[] greatestThrough;
  private final long[] leastFrom;

  SegmentList(List<RecordSegment> oldestFirst) {
    this.oldestFirst = List.copyOf(oldestFirst);
    this.greatestThrough = oldestFirst.stream().mapToLong(RecordSegment::greatestSeqno).toArray();
    this.leastFrom = oldestFirst.stream().mapToLong(RecordSegment::leastSeqno).toArray();
    for (int i = 1, back = leastFrom.length - 2; back >= 0; i++, back--) {
      greatestThrough[i] = Math.max(greatestThrough[i], greatestThrough[i - 1]);
      leastFrom[back] = Math.min(leastFrom[back], leastFrom[back + 1]);
    }
  }

  List<RecordSegment> all() {
    return oldestFirst;
  }

  /** No segment up to and with this index has a later row. */
  long greatestThrough(int index) {
    return greatestThrough[index];
  }

  /** No segment from this index on has an earlier row. */
  long leastFrom(int index) {
    return leastFrom[index];
  }

  /** The first index that can have a row with this sequence number or a later one. */
  int firstReaching(long seqno) {
    return Halving.firstMatch(greatestThrough.length, index -> greatestThrough[index] >= seqno);
  }

  /** The index from which on all rows are later than this sequence number. */
  int firstAfter(long seqno) {
    return Halving.firstMatch(leastFrom.length, index -> leastFrom[index] > seqno);
  }

  /** The index of the first segment with this number or a higher one. */
  int firstNumbered(long number) {
    return Halving.firstMatch(oldestFirst, segment -> segment.number() >= number);
  }
}
