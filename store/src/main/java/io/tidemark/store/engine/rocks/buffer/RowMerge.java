package io.tidemark.store.engine.rocks.buffer;

import java.util.List;

/** Walks the rows of several layers as one, giving only the newest row of each key. */
final class RowMerge {
  private final Tournament<RowCursor> cursors;

  /** Starts and ends as the cursors do. */
  RowMerge(List<RowCursor> newestFirst, boolean reverse) {
    cursors = new Tournament<>(newestFirst, reverse);
  }

  boolean isValid() {
    return cursors.isValid();
  }

  int compareKey(byte[] key) {
    return cursors.winner().compareKey(key);
  }

  /** The present key's row, on its newest state. */
  BufferedRow newest() {
    RowCursor row = cursors.winner();
    row.loadNewest();
    return row;
  }

  /** Moves to the next key. */
  void next() {
    do {
      cursors.next();
    } while (cursors.repeatsKey());
  }
}
