package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.os.RefCount;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the {@link Layer}s that one flush will store, and the records of {@link
 * Column#META} that go with them. One thread fills it, and then hands it to the flush.
 */
public final class WriteBuffer {
  /** What a layer keeps on the heap for each of its tables counts for this much. */
  private static final int TABLE_BYTES = 1024;

  /** A scan may have to look into each layer, so only this many are let pile up. */
  private static final int MOST_LAYERS = 64;

  /** Bounds the log's replay after a crash, and the span of an undo run. */
  private static final long LONGEST_MILLIS = 10_000;

  private final RowMemory memory;
  private final RefCount references;
  private final long limitBytes;
  private final Map<Bytes, byte @Nullable []> meta = new TreeMap<>();
  private final int expectedRows;
  private @Nullable RowIndex index;
  private int rowCount;

  /** Whether it has rows of a write that has not ended. */
  private boolean isWriting;

  private volatile boolean spilled;
  private long tableBytes;
  private long flushedBytes;
  private int layers;
  private boolean written;
  private volatile boolean flushed;
  private long firstMillis;
  private long firstNanos;

  /** Calls {@code unused} once the last holder has let go. */
  WriteBuffer(RowMemory memory, long limitBytes, int expectedRows, Consumer<WriteBuffer> unused) {
    this.expectedRows = expectedRows;
    this.memory = memory;
    this.limitBytes = limitBytes;
    this.references = new RefCount(() -> unused.accept(this));
  }

  public RefCount references() {
    return references;
  }

  RowMemory memory() {
    return memory;
  }

  /**
   * Begins a drain whose writes come after a sequence number. Unless its layer is built, the buffer
   * {@linkplain #isClosed takes no more}.
   */
  public RowWriter beginWrite(long seqnoBefore) {
    Check.that(!isClosed(), "a closed buffer takes no writes");
    isWriting = true;
    return new RowWriter(this, seqnoBefore);
  }

  /**
   * Whether it must take no further writes. After one that was given up, later layers would show
   * its states. After a spilled one, the flush could not tell whose history to write.
   */
  public boolean isClosed() {
    return isWriting || spilled;
  }

  /** Says that the history of its only write is in files already. */
  public void noteSpilled() {
    spilled = true;
  }

  public boolean isSpilled() {
    return spilled;
  }

  public int rowCount() {
    return rowCount;
  }

  @Nullable RowIndex index() {
    return index;
  }

  RowIndex indexWithRoom(int moreRows) {
    int rows = rowCount + moreRows;
    if (index == null) {
      index = RowIndex.create(memory, Math.max(rows, expectedRows));
    } else if (!index.hasRoomFor(rows)) {
      index = index.grown(memory, rows + rows / 2);
    }
    return index;
  }

  void countRows(int added) {
    rowCount += added;
  }

  /** Sets a record, or with null deletes it. */
  void putMeta(byte[] key, byte @Nullable [] value) {
    meta.put(Bytes.wrap(key), value);
  }

  public void copyMeta(AtomicWrites writes) {
    meta.forEach(
        (key, value) -> {
          if (value == null) {
            writes.delete(Column.META, key.array());
          } else {
            writes.put(Column.META, key.array(), new ByteWriter(0).put(value, 0, value.length));
          }
        });
  }

  /** Counts a write that has ended. With no tables it makes no layer. */
  void noteWrite(List<TableWrites> tables, long nowMillis) {
    isWriting = false;
    layers += tables.isEmpty() ? 0 : 1;
    for (TableWrites table : tables) {
      tableBytes += TABLE_BYTES;
      flushedBytes += table.grownBytes();
    }
    if (!written) {
      written = true;
      firstMillis = nowMillis;
      firstNanos = System.nanoTime();
    }
  }

  public boolean isEmpty() {
    return !written;
  }

  public void noteFlushed() {
    flushed = true;
  }

  public boolean isFlushed() {
    return flushed;
  }

  public long bytes() {
    return memory.bytes();
  }

  /** About the sum of {@link BufferedRow#sizeBytes} over the rows that go into table files. */
  public long flushedBytes() {
    return flushedBytes;
  }

  public long nanosSinceFirstWrite() {
    return System.nanoTime() - firstNanos;
  }

  /** How near it is to the nearest of its limits, which is one. */
  public double fullness(long nowMillis) {
    double space = (double) (bytes() + tableBytes) / limitBytes;
    double time = (double) Math.abs(nowMillis - firstMillis) / LONGEST_MILLIS;
    return written ? Math.max(Math.max(space, time), (double) layers / MOST_LAYERS) : 0;
  }
}
