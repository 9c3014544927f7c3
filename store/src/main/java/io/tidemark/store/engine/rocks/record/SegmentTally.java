package io.tidemark.store.engine.rocks.record;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.owner.OwnerFilters;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Follows the appended rows that one flush adds to a segment. */
public final class SegmentTally {
  private final RecordSegment segment;
  private final LongSummaryStatistics stamps = new LongSummaryStatistics();
  private final long flush;
  private final OwnerFilters filters;
  private final OwnerFilters.Owners owners = new OwnerFilters.Owners();
  private final ByteWriter lastOwner = new ByteWriter(256);
  private long bytes;

  SegmentTally(long flush, RecordSegment segment, OwnerFilters filters) {
    this.flush = flush;
    this.filters = filters;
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
    int markedLength = row.keyLength() - Stamp.BYTES + 1;
    if (!Arrays.equals(row.array(), 0, markedLength, lastOwner.array(), 0, lastOwner.size())) {
      owners.add(row.array(), markedLength);
      lastOwner.truncate(0);
      lastOwner.put(row.array(), 0, markedLength);
    }
  }

  /** Lists and returns the segment with these rows, if there were any. */
  public @Nullable RecordSegment finish(AtomicWrites writes) {
    filters.put(flush, segment.number(), owners, writes);
    if (stamps.getCount() == 0) {
      return null;
    }
    RecordSegment grown = segment.with(stamps.getMin(), stamps.getMax(), bytes);
    grown.put(writes);
    return grown;
  }
}
