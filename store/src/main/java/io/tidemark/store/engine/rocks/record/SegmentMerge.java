package io.tidemark.store.engine.rocks.record;

import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * One scan of many segments in key order. It holds no iterator for each segment, only an edge
 * before which that segment has nothing left, and always reads from the segment whose edge comes
 * first.
 *
 * <p>Within one owner's rows it knows such edges without reading, from the segments' sequence
 * numbers. So it takes up a segment only when it comes to its time. Going on to other owners costs
 * a seek in every segment, once.
 */
final class SegmentMerge {
  @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
  private record Rest(RecordSegment segment, byte[] start) {}

  private final RecordSource stored;
  private final ScanRange range;
  private final boolean cache;
  private final RecordSource.Visitor visitor;
  private final PriorityQueue<Rest> rests;
  private boolean wanted = true;

  SegmentMerge(RecordSource stored, ScanRange range, boolean cache, RecordSource.Visitor visitor) {
    this.stored = stored;
    this.range = range;
    this.cache = cache;
    this.visitor = visitor;
    this.rests = new PriorityQueue<>((one, other) -> range.compare(one.start, other.start));
  }

  /** Scans a range that lies within one owner's rows, and says whether more rows are wanted. */
  boolean runWithinOwner(OwnerWalk coming) {
    while (wanted) {
      byte[] edge = earlier(coming.edge(), range.end());
      if (!rests.isEmpty() && range.compare(rests.element().start, edge) <= 0) {
        read(rests.remove(), edge);
        continue;
      }
      RecordSegment segment = range.compare(edge, range.end()) < 0 ? coming.next() : null;
      if (segment != null) {
        rests.add(new Rest(segment, range.start()));
      } else if (rests.isEmpty()) {
        break;
      }
    }
    return wanted;
  }

  /** Scans any range. */
  void run(List<RecordSegment> segments) {
    segments.forEach(segment -> rests.add(new Rest(segment, range.start())));
    while (wanted && !rests.isEmpty()) {
      read(rests.remove(), range.end());
    }
  }

  /** Passes on a segment's rows up to an edge, or until another segment may have an earlier one. */
  private void read(Rest rest, byte[] limit) {
    RecordSegment segment = rest.segment;
    byte[] until = rests.isEmpty() ? limit : earlier(limit, rests.element().start);
    stored.scan(
        Column.RECORD,
        range.between(segment.place(rest.start), segment.place(range.end())),
        cache,
        (placed, value) -> {
          byte[] key = Arrays.copyOfRange(placed, Long.BYTES, placed.length);
          byte[] edge = range.edgeBefore(key);
          if (range.compare(edge, until) > 0) {
            rests.add(new Rest(segment, edge));
            return false;
          }
          wanted = visitor.visit(key, value);
          return wanted;
        });
  }

  private byte[] earlier(byte[] one, byte[] other) {
    return range.compare(one, other) <= 0 ? one : other;
  }
}
