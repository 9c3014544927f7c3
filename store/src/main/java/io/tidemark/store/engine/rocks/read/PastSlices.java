package io.tidemark.store.engine.rocks.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.api.Bytes;
import io.tidemark.store.engine.ScanRange;
import java.time.Duration;
import java.util.Map;

/**
 * The slices that scans of the past have just read. A slice costs a seek in every undo run, so a
 * long scan needs large ones, yet it arrives a page at a time, each through a new view. What a
 * committed version holds never changes, so a kept slice is never stale.
 */
public final class PastSlices {
  private record Start(long seqno, Bytes edge, boolean reverse) {}

  private static final int MOST_ROWS = 1 << 17;

  private final Cache<Start, ScanSlice> recent =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(6L * ScanSlice.MOST_BYTES)
          .<Start, ScanSlice>weigher(
              (_, slice) -> Math.max(slice.sizeBytes(), ScanSlice.MOST_BYTES / 32))
          .expireAfterWrite(Duration.ofSeconds(10))
          .build();

  /** A version's first rows in a range, read from {@code source} unless they are at hand. */
  ScanSlice read(long seqno, ScanRange range, int leastRows, SliceCursor.Source source) {
    int rows = leastRows;
    for (Map.Entry<Start, ScanSlice> entry : recent.asMap().entrySet()) {
      ScanSlice slice = entry.getValue();
      Start start = entry.getKey();
      if (start.seqno == seqno
          && start.reverse == range.reverse()
          && range.compare(start.edge.array(), range.start()) <= 0) {
        int order = range.compare(range.start(), slice.covers().end());
        if (order < 0) {
          return slice.part(range);
        }
        if (order == 0) {
          rows = Math.clamp(4L * slice.size(), rows, MOST_ROWS);
          recent.invalidate(start);
        }
      }
    }
    ScanSlice slice = source.read(range, rows);
    recent.put(new Start(seqno, Bytes.copyOf(range.start()), range.reverse()), slice);
    return slice;
  }

  public void releaseExpired() {
    recent.cleanUp();
  }
}
