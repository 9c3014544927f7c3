package io.tidemark.store.engine.rocks.buffer;

import static io.tidemark.store.engine.rocks.buffer.RowFormat.DELETED;
import static io.tidemark.store.engine.rocks.buffer.RowFormat.KEY_AT;
import static io.tidemark.store.engine.rocks.buffer.RowFormat.NEWEST_LENGTH_AT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.google.common.primitives.Ints;
import io.tidemark.api.Bytes;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchReader;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds one drain's writes to a buffer's rows, in commit order. Readers pass over all that it adds,
 * until they are shown the {@link Layer} that is built from it.
 */
public final class RowWriter {
  /** In place of a prior's length. */
  private static final int NO_PRIOR = -1;

  private static final int UNKNOWN_PRIOR = -2;

  private final WriteBuffer buffer;
  private final RowMemory memory;
  private final long seqnoBefore;
  private final RowBlock block = new RowBlock();
  private final Prefetch prefetch = new Prefetch();
  private final Map<Bytes, Integer> tableNumbers = new HashMap<>();
  private final List<TableWrites> tables = new ArrayList<>();

  /** One more than the table's number for each space of the open batch, or zero. */
  private int[] tableOfSpace = new int[16];

  // For each write in the block.
  private final int[] tableOfWrite = new int[RowBlock.MOST_WRITES];
  private final int[] priorLengths = new int[RowBlock.MOST_WRITES];
  private final long[] hashes = new long[RowBlock.MOST_WRITES];

  /** Begins a drain whose writes come after a sequence number. */
  RowWriter(WriteBuffer buffer, long seqnoBefore) {
    this.buffer = buffer;
    this.memory = buffer.memory();
    this.seqnoBefore = seqnoBefore;
  }

  /** Call it before the first write of each batch. */
  public void beginBatch() {
    Arrays.fill(tableOfSpace, 0);
  }

  /** Adds the write that the reader is on. */
  public void add(long term, BatchReader write) {
    int space = write.spaceIndex();
    if (space >= tableOfSpace.length || tableOfSpace[space] == 0) {
      tableOfSpace = Ints.ensureCapacity(tableOfSpace, space + 1, space);
      tableOfSpace[space] = 1 + tableOf(write.keyArray());
    }
    BatchReader.Prior prior = write.prior();
    boolean hasPrior = prior == BatchReader.Prior.PRESENT;
    tableOfWrite[block.count()] = tableOfSpace[space] - 1;
    priorLengths[block.count()] =
        hasPrior
            ? write.priorLength()
            : prior == BatchReader.Prior.UNKNOWN ? UNKNOWN_PRIOR : NO_PRIOR;
    block.add(term, write, hasPrior);
    if (block.isFull()) {
      storeBlock();
    }
  }

  /** Adds a row that keeps its version and replaces nothing, as those of a backup do. */
  public void add(byte[] key, Versioned value) {
    tableOfWrite[block.count()] = tableOf(key);
    priorLengths[block.count()] = NO_PRIOR;
    block.add(key, value);
    if (block.isFull()) {
      storeBlock();
    }
  }

  /** Ends the writes, and returns their tables in key order. */
  public List<TableWrites> finish() {
    if (block.count() > 0) {
      storeBlock();
    }
    return tables.stream()
        .sorted(Comparator.comparing(TableWrites::prefix, Arrays::compareUnsigned))
        .toList();
  }

  /** After {@link #finish}, gives a key the prior that was unknown, in a chunk of its own. */
  public void setPrior(TableWrites table, int key, Versioned prior) {
    int row = table.row(key);
    int chunk = memory.allocate(RowFormat.chunkBytes(1));
    long head = RowFormat.head(chunk - row, 1, 1);
    block.add(table.prefix(), prior);
    block.storeState(0, memory, row, row + RowFormat.stateOffset(head, 0));
    block.clear();
    MemorySegment segment = memory.segment();
    int keyLength = RowFormat.keyLength(segment, row);
    segment.set(JAVA_LONG_UNALIGNED, chunk, 0);
    segment.set(JAVA_LONG_UNALIGNED, (long) row + KEY_AT + RowFormat.padded(keyLength), head);
    table.countPrior(keyLength, prior.value().length);
  }

  private int tableOf(byte[] key) {
    return tableNumbers.computeIfAbsent(
        Bytes.wrap(Arrays.copyOf(key, Space.prefixLength(key, 0))),
        prefix -> {
          tables.add(new TableWrites(prefix.array(), memory, prefetch));
          return tables.size() - 1;
        });
  }

  private void storeBlock() {
    int count = block.count();
    RowIndex index = buffer.indexWithRoom(count);
    for (int write = 0; write < count; write++) {
      hashes[write] = block.hash(write);
    }
    prefetch.rowsOf(memory.segment(), index, hashes, count);
    int newRows = 0;
    for (int write = 0; write < count; write++) {
      newRows += store(write, index);
    }
    buffer.countRows(newRows);
    block.clear();
  }

  /** Returns how many rows it has made, which is one or none. */
  private int store(int write, RowIndex index) {
    TableWrites table = tables.get(tableOfWrite[write]);
    MemorySegment segment = memory.segment();
    long hash = hashes[write];
    int slot = index.firstSlot(hash);
    for (long entry = index.entry(segment, slot); entry != RowIndex.FREE; ) {
      if (RowIndex.matches(entry, hash) && block.hasKey(write, segment, RowIndex.rowOf(entry))) {
        addState(write, table, RowIndex.rowOf(entry));
        return 0;
      }
      slot = index.after(slot);
      entry = index.entry(segment, slot);
    }
    int row = block.storeRow(write, memory);
    index.enter(memory.segment(), slot, hash, row);
    table.countRow(block.keyLength(write), block.valueLength(write));
    table.bringIn(row, hash, priorLengths[write] == UNKNOWN_PRIOR);
    if (priorLengths[write] >= 0) {
      table.countPrior(block.keyLength(write), priorLengths[write]);
    }
    return 1;
  }

  private void addState(int write, TableWrites table, int row) {
    MemorySegment before = memory.segment();
    long head = before.get(JAVA_LONG_UNALIGNED, row);
    int replacedLength = before.get(JAVA_INT_UNALIGNED, (long) row + NEWEST_LENGTH_AT);
    int length = block.valueLength(write);
    if (replacedLength == DELETED) {
      if (length == DELETED) {
        return; // A delete that follows a delete changes nothing.
      }
      noteReturn(write, table, row, head);
    }
    table.countState(replacedLength, length);
    if (RowFormat.count(head) == RowFormat.room(head)) {
      head = addChunk(row, head);
    }
    block.storeState(write, memory, row, row + RowFormat.stateOffset(head, RowFormat.count(head)));
    MemorySegment after = memory.segment();
    after.set(JAVA_INT_UNALIGNED, (long) row + NEWEST_LENGTH_AT, length);
    RowFormat.publishHead(after, row, head + 1);
  }

  /**
   * Brings a key in again that an earlier drain has deleted. A scan may have found its range empty
   * since, and then looks for it only in later layers.
   */
  private void noteReturn(int write, TableWrites table, int row, long head) {
    long delete = row + RowFormat.stateOffset(head, RowFormat.count(head) - 1);
    if (RowFormat.seqno(memory.segment().get(JAVA_LONG_UNALIGNED, delete)) <= seqnoBefore) {
      table.bringIn(row, hashes[write], false);
    }
  }

  /** Returns the head of an empty chunk that follows a full one. */
  private long addChunk(int row, long full) {
    int room = Math.min(2 * RowFormat.room(full), RowFormat.MOST_STATES_IN_CHUNK);
    int chunk = memory.allocate(RowFormat.chunkBytes(room));
    memory.segment().set(JAVA_LONG_UNALIGNED, chunk, full);
    return RowFormat.head(chunk - row, room, 0);
  }
}
