package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.ScanRange;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.List;

/**
 * Walks one layer's rows in the order of a scan, from its start. It goes on to the end of the last
 * table that the scan's range touches, so the caller must watch for the range's end.
 */
final class RowCursor extends BufferedRow implements Tournament.Source {
  private final MemorySegment rowMemory;
  private final Iterator<TableRows> tables;
  private final boolean reverse;
  private int[] addresses = {};
  private int index;

  /** Walks one layer's tables, and reads their rows as its buffer's newest layer has them. */
  RowCursor(Layer top, List<TableRows> inRange, ScanRange range) {
    super(top.memory(), top.lastSeqno());
    this.rowMemory = top.memory();
    this.tables = inRange.iterator();
    this.reverse = range.reverse();
    if (tables.hasNext()) {
      addresses = tables.next().inKeyOrder(rowMemory);
      int firstFromStart = Halving.firstMatch(addresses.length, at -> isFrom(at, range.start()));
      moveTo(reverse ? firstFromStart - 1 : firstFromStart);
    }
  }

  @Override
  public boolean isValid() {
    return index >= 0 && index < addresses.length;
  }

  @Override
  public void next() {
    moveTo(reverse ? index - 1 : index + 1);
  }

  @Override
  public int keyOffset() {
    return 0;
  }

  private boolean isFrom(int at, byte[] key) {
    loadKey(addresses[at]);
    return compareKey(key) >= 0;
  }

  private void moveTo(int at) {
    index = at;
    while (!isValid() && tables.hasNext()) {
      addresses = tables.next().inKeyOrder(rowMemory);
      index = reverse ? addresses.length - 1 : 0;
    }
    if (isValid()) {
      loadKey(addresses[index]);
    }
  }
}
