package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RefCount;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the {@link Layer}s that one flush will store, and the records of {@link
 * Column#META} that go with them. One thread fills it, and then hands it to the flush.
 */
public final class WriteBuffer {
  /** Pieces of one size let the allocator reuse an earlier buffer's memory. */
  private static final int SLAB_BYTES = 256 << 10;

  /** Every reader may have to look into each layer, so only this many are let pile up. */
  private static final int MOST_LAYERS = 64;

  /** Bounds the log's replay after a crash, and the span of an undo run. */
  private static final long LONGEST_MILLIS = 10_000;

  /** What passes through RocksDB's own buffers is in memory three times, so it counts for more. */
  private static final int BATCHED_WEIGHT = 4;

  private final Arena arena = Arena.ofShared();
  private final RefCount references;
  private final long limitBytes;
  private final Map<Bytes, byte @Nullable []> meta = new TreeMap<>();
  private MemorySegment slab = MemorySegment.NULL;
  private int slabUsed;
  private volatile long bytes;
  private long batchedBytes;
  private int layers;
  private boolean written;
  private volatile boolean flushed;
  private long firstMillis;
  private long firstNanos;

  /** Calls {@code unused} once the last holder has let go. */
  public WriteBuffer(long limitBytes, Consumer<WriteBuffer> unused) {
    this.limitBytes = limitBytes;
    this.references = new RefCount(() -> unused.accept(this));
  }

  public RefCount references() {
    return references;
  }

  /** Copies a block out of the heap. */
  MemorySegment store(Column column, ByteWriter block) {
    int size = block.size();
    MemorySegment target = size > SLAB_BYTES / 8 ? allocate(size) : slice(size);
    MemorySegment.copy(block.array(), 0, target, ValueLayout.JAVA_BYTE, 0, size);
    batchedBytes += column.isIngested() ? 0 : size;
    return target;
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

  /** Counts a write that has ended. */
  void noteWrite(boolean madeLayer, long nowMillis) {
    layers += madeLayer ? 1 : 0;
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
    return bytes;
  }

  public long nanosSinceFirstWrite() {
    return System.nanoTime() - firstNanos;
  }

  /** How near it is to the nearest of its limits, which is one. */
  public double fullness(long nowMillis) {
    double space = (double) Math.max(bytes, BATCHED_WEIGHT * batchedBytes) / limitBytes;
    double time = (double) Math.abs(nowMillis - firstMillis) / LONGEST_MILLIS;
    return written ? Math.max(Math.max(space, time), (double) layers / MOST_LAYERS) : 0;
  }

  public void free() {
    arena.close();
  }

  private MemorySegment slice(int size) {
    if (slabUsed + size > slab.byteSize()) {
      slab = allocate(SLAB_BYTES);
      slabUsed = 0;
    }
    slabUsed += size;
    return slab.asSlice(slabUsed - size, size);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes.
  private MemorySegment allocate(int size) {
    bytes += size;
    return arena.allocate(size);
  }
}
