package io.tidemark.store.engine.rocks.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.Bytes;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import java.time.Duration;
import java.util.Map;

/**
 * The slices that scans of the past have just read. A slice costs a seek in every undo run, so a
 * long scan needs large ones, yet it arrives a page at a time, each through a new view. What a
 * committed version holds never changes, so a kept slice is never stale.
 *
 * <p>A slice that is dropped early is read from the disk twice. So the long scans share the room
 * equally, and the slice that goes first is the one that was used longest ago.
 */
public final class PastSlices {
  /**
   * Where a slice starts.
   *
   * @param isOfLongScan whether it follows an earlier slice, and ends before its range does
   */
  private record Start(long seqno, Bytes edge, boolean reverse, boolean isOfLongScan) {}

  private static final int FIRST_ROWS = 1024;

  /** Each may cost a read of the disk. */
  private static final int FIRST_LARGE_ROWS = 256;

  private static final int LEAST_ROWS = 16;
  private static final int MOST_ROWS = 1 << 17;
  private static final long KEPT_BYTES = 16L * ScanSlice.MOST_BYTES;

  /** Not Caffeine's, which would rather keep a finished scan's slice than admit a new one. */
  private final Cache<Start, ScanSlice> recent =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(KEPT_BYTES)
          .<Start, ScanSlice>weigher(
              (_, slice) -> Math.max(slice.sizeBytes(), ScanSlice.MOST_BYTES / 16))
          .expireAfterAccess(Duration.ofSeconds(15))
          .build();

  /** A version's first rows in a range, read from {@code source} unless they are at hand. */
  ScanSlice read(long seqno, ScanRange range, int wantedRows, SliceCursor.Source source) {
    ScanSlice before = null;
    for (Map.Entry<Start, ScanSlice> entry : recent.asMap().entrySet()) {
      ScanSlice slice = entry.getValue();
      Start start = entry.getKey();
      if (start.seqno == seqno
          && start.reverse == range.reverse()
          && range.compare(start.edge.array(), range.start()) <= 0) {
        int order = range.compare(range.start(), slice.covers().end());
        if (order < 0) {
          var _ = recent.getIfPresent(start); // Counts as a use.
          return slice.part(range);
        }
        if (order == 0) {
          before = slice;
          recent.invalidate(start);
        }
      }
    }
    boolean isLarge = Column.ofKey(range.from()) == Column.LARGE;
    int rows = Math.max(wantedRows, isLarge ? FIRST_LARGE_ROWS : FIRST_ROWS);
    ScanSlice slice = source.read(range, before == null ? rows : rowsAfter(before, rows));
    boolean isLong = before != null && range.compare(slice.covers().end(), range.end()) < 0;
    recent.put(new Start(seqno, Bytes.copyOf(range.start()), range.reverse(), isLong), slice);
    return slice;
  }

  public void releaseExpired() {
    recent.cleanUp();
  }

  /** Each slice of a scan is four times the one before, up to the scan's share of the room. */
  private int rowsAfter(ScanSlice before, int wantedRows) {
    long scans = 1 + recent.asMap().keySet().stream().filter(Start::isOfLongScan).count();
    long rowBytes = Math.max(1, before.sizeBytes() / Math.max(1, before.size()));
    long fittingRows = KEPT_BYTES / 2 / scans / rowBytes;
    long rows = Math.min(Math.max(4L * before.size(), wantedRows), fittingRows);
    return Math.clamp(rows, LEAST_ROWS, MOST_ROWS);
  }
}
