package io.tidemark.store.engine.rocks.buffer;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes write buffers, and keeps the memory of one that is no longer used for the next. On a
 * virtual machine, touching fresh pages would cost a fifth of the drain's time. Thread-safe.
 */
public final class BufferPool implements AutoCloseable {
  private final long bufferBytes;
  private final Set<WriteBuffer> inUse = new HashSet<>();
  private @Nullable RowMemory spare;

  public BufferPool(long bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  /** An empty buffer, which calls {@code unused} once its last holder has let go. */
  public synchronized WriteBuffer take(int expectedRows, Consumer<WriteBuffer> unused) {
    // A buffer's last layer takes it past its limit.
    RowMemory memory = spare;
    if (memory == null) {
      memory = new RowMemory(bufferBytes + bufferBytes / 2);
    }
    spare = null;
    WriteBuffer buffer = new WriteBuffer(memory, bufferBytes, expectedRows, unused);
    inUse.add(buffer);
    return buffer;
  }

  /** Takes back a buffer that nobody holds. It may wait for every running thread. */
  public void giveBack(WriteBuffer buffer) {
    if (!keep(buffer)) {
      buffer.memory().free();
    }
  }

  /** The memory of all buffers, including the spare and flushed ones that a view still reads. */
  public synchronized long residentBytes() {
    return inUse.stream().mapToLong(buffer -> buffer.memory().residentBytes()).sum()
        + (spare == null ? 0 : spare.residentBytes());
  }

  /** What the buffers hold that have yet to be flushed. */
  public synchronized long unflushedBytes() {
    return inUse.stream().filter(one -> !one.isFlushed()).mapToLong(WriteBuffer::bytes).sum();
  }

  /** Frees every buffer, held or not. None may be given back afterwards. */
  @Override
  public synchronized void close() {
    inUse.forEach(buffer -> buffer.memory().free());
    inUse.clear();
    if (spare != null) {
      spare.free();
      spare = null;
    }
  }

  private synchronized boolean keep(WriteBuffer buffer) {
    inUse.remove(buffer);
    boolean kept = spare == null && buffer.memory().recycle();
    if (kept) {
      spare = buffer.memory();
    }
    return kept;
  }
}
