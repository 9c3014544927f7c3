package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.ScanRange;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One layer's rows in one column, with distinct keys and a hash index of them. Never changed. */
final class ColumnRows {
  private final MemorySegment memory;
  private final List<TableRows> tables;
  private final KeyFilter filter;

  /** Where the slots lie. A row's address is in the first free one from that of its hash. */
  private final long index;

  private final int slotCount;

  /** Takes the tables in key order, each with the writes that its rows were made from. */
  ColumnRows(RowMemory memory, List<TableRows> tables, List<TableWrites> writes) {

    this.tables = List.copyOf(tables);
    int rowCount = writes.stream().mapToInt(TableWrites::keyCount).sum();
    this.filter = new KeyFilter(rowCount);
    this.slotCount = 2 * rowCount;
    int[] slots = new int[slotCount];
    for (int i = 0; i < tables.size(); i++) {
      enter(tables.get(i).addresses(), writes.get(i), slots);
    }
    this.index = memory.store(slots);
    this.memory = memory.segment();
  }

  MemorySegment memory() {
    return memory;
  }

  List<TableRows> tables() {
    return tables;
  }

  /** The tables that can have keys in a range, in the order of its scan. */
  List<TableRows> tablesIn(ScanRange range) {
    int from = Halving.firstMatch(tables, table -> !table.liesBefore(range.from()));
    int to = Halving.firstMatch(tables, table -> table.liesFrom(range.to()));
    List<TableRows> met = tables.subList(from, Math.max(from, to));
    return range.reverse() ? met.reversed() : met;
  }

  boolean mayHold(long hash) {
    return filter.mayHold(hash);
  }

  @Nullable BufferedRow find(byte[] key, long hash) {
    BufferedRow row = new BufferedRow(memory);
    for (int slot = slotOf(hash); addressIn(slot) != 0; slot = after(slot)) {
      row.load(addressIn(slot), false);
      if (row.compareKey(key) == 0) {
        return row;
      }
    }
    return null;
  }

  private void enter(int[] addresses, TableWrites writes, int[] slots) {
    for (int key = 0; key < addresses.length; key++) {
      long hash = writes.hash(key);
      filter.add(hash);
      int slot = slotOf(hash);
      while (slots[slot] != 0) {
        slot = after(slot);
      }
      slots[slot] = addresses[key];
    }
  }

  private int addressIn(int slot) {
    try {
      return memory.get(ValueLayout.JAVA_INT_UNALIGNED, index + (long) slot * Integer.BYTES);
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
  }

  private int slotOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, slotCount);
  }

  private int after(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }
}
