package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RefCount;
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

  /** Every reader may have to look into each layer, so only this many are let pile up. */
  private static final int MOST_LAYERS = 64;

  /** Bounds the log's replay after a crash, and the span of an undo run. */
  private static final long LONGEST_MILLIS = 10_000;

  /** What passes through RocksDB's own buffers is in memory three times, so it counts for more. */
  private static final int BATCHED_WEIGHT = 4;

  private final RowMemory memory;
  private final RefCount references;
  private final long limitBytes;
  private final Map<Bytes, byte @Nullable []> meta = new TreeMap<>();
  private long tableBytes;
  private long batchedBytes;
  private int layers;
  private boolean written;
  private volatile boolean flushed;
  private long firstMillis;
  private long firstNanos;

  /** Calls {@code unused} once the last holder has let go. */
  WriteBuffer(RowMemory memory, long limitBytes, Consumer<WriteBuffer> unused) {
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

  /**
   * Counts a write that has ended.
   *
   * @param tables how many it has rows in. With none it makes no layer
   * @param batched how many of its bytes will pass through RocksDB's own buffers
   */
  void noteWrite(int tables, long batched, long nowMillis) {
    layers += tables > 0 ? 1 : 0;
    tableBytes += (long) tables * TABLE_BYTES;
    batchedBytes += batched;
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

  public long nanosSinceFirstWrite() {
    return System.nanoTime() - firstNanos;
  }

  /** How near it is to the nearest of its limits, which is one. */
  public double fullness(long nowMillis) {
    double space =
        (double) Math.max(bytes() + tableBytes, BATCHED_WEIGHT * batchedBytes) / limitBytes;
    double time = (double) Math.abs(nowMillis - firstMillis) / LONGEST_MILLIS;
    return written ? Math.max(Math.max(space, time), (double) layers / MOST_LAYERS) : 0;
  }
}
