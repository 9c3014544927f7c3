package io.tidemark.store.engine.rocks.record;

import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * One scan of all segments in key order. It holds no iterator for each segment, only an edge before
 * which that segment has nothing left, and always reads from the segment whose edge comes first.
 *
 * <p>A scan that starts within an owner's rows knows such edges without reading, from the segments'
 * sequence numbers. So it touches only the segments that its rows' span of time covers. Going on to
 * another owner costs a seek in every segment, once.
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

  void run(List<RecordSegment> segments) {
    byte[] marked = markedOwner();
    for (RecordSegment segment : range.reverse() ? segments.reversed() : segments) {
      byte[] start = marked.length == 0 ? range.start() : startIn(segment, marked);
      if (range.compare(start, range.end()) < 0) {
        rests.add(new Rest(segment, start));
      }
    }
    while (wanted && !rests.isEmpty()) {
      read(rests.remove());
    }
  }

  /** Passes on a segment's rows until another segment may have an earlier one. */
  private void read(Rest rest) {
    RecordSegment segment = rest.segment;
    byte[] until = rests.isEmpty() ? range.end() : rests.element().start;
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

  /**
   * What the keys of the owner within whose rows the scan starts begin with, up to and with the
   * mark; or nothing. No owner holds the mark, so an owner's rows are the last with its prefix.
   */
  private byte[] markedOwner() {
    byte[] start = range.start();
    int mark = RecordKey.markIn(start, 0);
    if (mark >= 0 || !range.reverse() || start[start.length - 1] == 0) {
      return Arrays.copyOf(start, mark + 1);
    }
    byte[] marked = Arrays.copyOf(start, start.length + 1);
    marked[start.length - 1]--;
    marked[start.length] = RecordKey.MARK;
    return marked;
  }

  /** The furthest edge up to which the segment is known to have nothing for this scan. */
  private byte[] startIn(RecordSegment segment, byte[] marked) {
    byte[] least = stamped(marked, segment.leastSeqno());
    byte[] beyond = stamped(marked, segment.greatestSeqno() + 1);
    var own = new ScanRange(least, beyond, range.reverse());
    if (range.compare(range.start(), own.start()) <= 0) {
      return own.start();
    }
    if (range.compare(range.start(), own.end()) < 0) {
      return range.start();
    }
    if (range.reverse()) {
      return marked;
    }
    byte[] nextOwner = Arrays.copyOf(marked, marked.length - 1);
    nextOwner[nextOwner.length - 1]++;
    return nextOwner;
  }

  private static byte[] stamped(byte[] marked, long seqno) {
    return ByteBuffer.allocate(marked.length - 1 + Stamp.BYTES).put(marked).putLong(seqno).array();
  }
}
