package io.tidemark.store.engine.rocks.buffer;

import com.google.common.primitives.Ints;
import io.tidemark.api.Bytes;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Some tables of one buffer in key order, as its flush needs them. This is the one time that most
 * rows are sorted. It takes a table at a time, and 16 bytes of heap for each of its rows.
 */
public final class SortedRows {
  /** Is shown each row once, on its newest state. The row is valid until the next. */
  @FunctionalInterface
  public interface Visitor<E extends Exception> {
    void visit(BufferedRow row) throws E;
  }

  /** About what a row takes in the buffer beyond its {@link BufferedRow#sizeBytes}. */
  private static final int BARE_ROW_BYTES = RowFormat.KEY_AT + RowFormat.chunkBytes(1) + Long.BYTES;

  private final MemorySegment memory;
  private final Map<Bytes, List<int[]>> tables = new TreeMap<>();
  private final BufferedRow row;
  private final Prefetch prefetch = new Prefetch();

  /** The mean size of the rows that were shown last. */
  private int rowBytes = BARE_ROW_BYTES;

  SortedRows(MemorySegment memory, long lastSeqno, List<TableRows> parts) {
    this.memory = memory;
    this.row = new BufferedRow(memory, lastSeqno);
    for (TableRows part : parts) {
      tables
          .computeIfAbsent(Bytes.wrap(part.prefix()), _ -> new ArrayList<>())
          .add(part.addresses());
    }
  }

  public <E extends Exception> void forEach(Visitor<E> visitor) throws E {
    for (Map.Entry<Bytes, List<int[]>> table : tables.entrySet()) {
      int[] addresses = Ints.concat(table.getValue().toArray(int[][]::new));
      visitTable(addresses, table.getKey().length(), visitor);
    }
  }

  private <E extends Exception> void visitTable(
      int[] addresses, int prefixLength, Visitor<E> visitor) throws E {
    KeySort sort = new KeySort(memory, addresses, prefixLength);
    int sorted = 0;
    for (int from = 0; from < addresses.length; ) {
      sorted = from < sorted ? sorted : sort.advance(sorted);
      int to = Math.min(sorted, from + Prefetch.MOST_ROWS);
      prefetch.touch(memory, addresses, from, to, rowBytes);
      prefetch.chunksOf(memory, addresses, from, to);
      visit(addresses, from, to, visitor);
      from = to;
    }
  }

  private <E extends Exception> void visit(int[] addresses, int from, int to, Visitor<E> visitor)
      throws E {
    long bytes = 0;
    for (int i = from; i < to; i++) {
      // A row is listed again whenever a drain brings it back after a delete.
      if (i == 0 || addresses[i] != addresses[i - 1]) {
        row.loadKey(addresses[i]);
        row.loadNewest();
        bytes += Math.min(row.sizeBytes(), RowMemory.PADDING_BYTES);
        visitor.visit(row);
      }
    }
    rowBytes = BARE_ROW_BYTES + (int) (bytes / (to - from));
  }
}
