package io.tidemark.store.engine.rocks.buffer;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * The hash table of one buffer's rows, which lies in the buffer's memory. An <em>entry</em> is the
 * high half of a key's hash above its row's address, and lies in the first free slot from that of
 * its hash. No entry ever moves or leaves, so readers need no lock.
 *
 * @param address where the slots begin
 */
record RowIndex(int address, int slots) {
  static final long FREE = 0;

  private static final int LEAST_SLOTS = 64;

  /** An empty table, which about so many rows leave roomy. */
  static RowIndex create(RowMemory memory, int rows) {
    int slots = LEAST_SLOTS + 2 * rows + rows / 2;
    int bytes = (slots + 1) * Long.BYTES; // A prefetch reads one slot past the last.
    int address = memory.allocate(bytes);
    memory.segment().asSlice(address, bytes).fill((byte) 0);
    return new RowIndex(address, slots);
  }

  /** Whether an entry may be that of the key with this hash. */
  static boolean matches(long entry, long hash) {
    return (entry ^ hash) >>> Integer.SIZE == 0;
  }

  static int rowOf(long entry) {
    return (int) entry;
  }

  boolean hasRoomFor(int rows) {
    return 5L * rows <= 3L * slots;
  }

  /** A copy for more rows. This table stays as it is, for the readers that have it. */
  RowIndex grown(RowMemory memory, int rows) {
    RowIndex larger = create(memory, rows);
    MemorySegment segment = memory.segment();
    for (int old = 0; old < slots; old++) {
      long entry = entry(segment, old);
      if (entry != FREE) {
        int slot = larger.firstSlot(entry);
        while (larger.entry(segment, slot) != FREE) {
          slot = larger.after(slot);
        }
        larger.enter(segment, slot, entry, rowOf(entry));
      }
    }
    return larger;
  }

  int firstSlot(long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots) >>> Integer.SIZE);
  }

  int after(int slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }

  int addressOf(int slot) {
    return address + slot * Long.BYTES;
  }

  long entry(MemorySegment memory, int slot) {
    return memory.get(JAVA_LONG_UNALIGNED, addressOf(slot));
  }

  void enter(MemorySegment memory, int slot, long hash, int row) {
    long entry = hash >>> Integer.SIZE << Integer.SIZE | row;
    memory.set(JAVA_LONG_UNALIGNED, addressOf(slot), entry);
  }
}
