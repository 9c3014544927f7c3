package io.tidemark.store.engine.rocks.buffer;

import java.util.List;

/** Walks several {@link SortedRows} as one, giving only the newest row of each key. */
public final class RowMerge {
  private final Tournament<RowCursor> cursors;

  /** Starts as each {@link RowCursor} does. */
  RowMerge(List<SortedRows> newestFirst, byte[] edge, boolean reverse) {
    cursors =
        new Tournament<>(
            newestFirst.stream().map(rows -> new RowCursor(rows, edge, reverse)).toList(), reverse);
  }

  public boolean isValid() {
    return cursors.isValid();
  }

  public RowCursor row() {
    return cursors.winner();
  }

  /** Moves to the next key. */
  public void next() {
    do {
      cursors.next();
    } while (cursors.repeatsKey());
  }
}
