package io.tidemark.store.engine.rocks.buffer;

import com.google.common.primitives.Ints;
import io.tidemark.api.Bytes;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All of one buffer's rows in one column, in key order, for its flush. This is the one time that
 * most rows are sorted. It takes a table at a time, and 16 bytes of heap for each of its rows.
 */
public final class SortedRows {
  /** Is shown whole rows, each of which is valid until the next. A key's oldest comes first. */
  @FunctionalInterface
  public interface Visitor<E extends Exception> {
    void visit(BufferedRow row, boolean isNewestOfKey) throws E;
  }

  private final MemorySegment memory;
  private final Map<Bytes, List<int[]>> tables = new TreeMap<>();
  private BufferedRow row;
  private BufferedRow following;

  /** The mean size of the rows that were shown last. */
  private int rowBytes = BufferedRow.HEADER_BYTES;

  SortedRows(MemorySegment memory, List<ColumnRows> oldestFirst) {
    this.memory = memory;
    this.row = new BufferedRow(memory);
    this.following = new BufferedRow(memory);
    for (ColumnRows layer : oldestFirst) {
      for (TableRows table : layer.tables()) {
        tables
            .computeIfAbsent(Bytes.wrap(table.prefix()), _ -> new ArrayList<>())
            .add(table.addresses());
      }
    }
  }

  public boolean isEmpty() {
    return tables.isEmpty();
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
    Prefetch prefetch = new Prefetch(memory);
    int sorted = sort.advance(0);
    row.load(addresses[0], true);
    for (int from = 1; from < addresses.length; ) {
      sorted = from < sorted ? sorted : sort.advance(sorted);
      int to = Math.min(sorted, from + 2 * KeySort.STEP_ROWS);
      prefetch.touch(addresses, from, to, rowBytes);
      visitBefore(addresses, from, to, visitor);
      from = to;
    }
    visitor.visit(row, true);
  }

  /**
   * Shows the row before each of these, since only the next row tells whether one is the newest.
   */
  private <E extends Exception> void visitBefore(
      int[] addresses, int from, int to, Visitor<E> visitor) throws E {
    BufferedRow shown = row;
    BufferedRow next = following;
    long bytes = 0;
    for (int i = from; i < to; i++) {
      next.load(addresses[i], true);
      visitor.visit(shown, !next.hasKeyOf(shown));
      bytes += Math.min(next.sizeBytes(), RowMemory.PADDING_BYTES);
      BufferedRow spent = shown;
      shown = next;
      next = spent;
    }
    rowBytes = BufferedRow.HEADER_BYTES + (int) (bytes / (to - from));
    row = shown;
    following = next;
  }
}
