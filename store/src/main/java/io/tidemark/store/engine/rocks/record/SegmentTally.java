package io.tidemark.store.engine.rocks.record;

import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Follows the appended rows that one flush adds to a segment. */
public final class SegmentTally {
  private final RecordSegment segment;
  private final LongSummaryStatistics stamps = new LongSummaryStatistics();
  private long bytes;

  public SegmentTally(RecordSegment segment) {
    this.segment = segment;
  }

  /** What the flush must put before each key. */
  public byte[] prefix() {
    return segment.prefix();
  }

  /** Takes the rows in key order. */
  public void add(BufferedRow row) {
    stamps.accept(Stamp.seqno(row.array(), row.keyLength()));
    bytes += row.sizeBytes();
  }

  /** Lists and returns the segment with these rows, if there were any. */
  public @Nullable RecordSegment finish(AtomicWrites writes) {
    if (stamps.getCount() == 0) {
      return null;
    }
    RecordSegment grown = segment.with(stamps.getMin(), stamps.getMax(), bytes);
    grown.put(writes);
    return grown;
  }
}
