package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.engine.ScanRange;
import java.util.List;

/** Walks the rows of several layers as one, giving only the newest row of each key. */
final class RowMerge {
  private final Tournament<RowCursor> cursors;

  /** Starts and ends as each {@link RowCursor} does. */
  RowMerge(List<ColumnRows> newestFirst, ScanRange range) {
    cursors =
        new Tournament<>(
            newestFirst.stream()
                .map(rows -> new RowCursor(rows, range))
                .filter(RowCursor::isValid)
                .toList(),
            range.reverse());
  }

  boolean isValid() {
    return cursors.isValid();
  }

  RowCursor row() {
    return cursors.winner();
  }

  /** Moves to the next key. */
  void next() {
    do {
      cursors.next();
    } while (cursors.repeatsKey());
  }
}
