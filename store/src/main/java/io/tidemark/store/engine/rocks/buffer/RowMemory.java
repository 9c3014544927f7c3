package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.engine.rocks.db.Platform;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One write buffer's memory outside the heap. It is one piece, of which only the used part is
 * resident. An <em>address</em> is an offset in it, and is never zero. One thread stores, and
 * whoever is handed an address safely may read.
 */
final class RowMemory {
  /** So many bytes may be read beyond the end of what was stored. */
  static final int PADDING_BYTES = 512;

  private static final int FIRST_ADDRESS = Long.BYTES;

  private final Arena arena = Arena.ofShared();
  private final long expectedBytes;

  /** Other threads read it only to report sizes, so it is written without a fence. */
  private final AtomicInteger end = new AtomicInteger(FIRST_ADDRESS);

  private MemorySegment segment = MemorySegment.NULL;
  private volatile long earlierBytes;

  /** It can hold more than is expected, at the price of a copy. */
  RowMemory(long expectedBytes) {
    this.expectedBytes = expectedBytes;
  }

  /** Copies bytes out of the heap, and returns their address. */
  int store(byte[] source, int offset, int length) {
    int address = allocate(length);
    MemorySegment.copy(source, offset, segment, ValueLayout.JAVA_BYTE, address, length);
    return address;
  }

  /** The address of some bytes that hold anything. It is a multiple of eight. */
  int allocate(int length) {
    int address = end.getPlain();
    int next = Math.addExact(address, RowFormat.padded(length));
    if ((long) next + PADDING_BYTES > segment.byteSize()) {
      grow((long) next + PADDING_BYTES);
    }
    end.setOpaque(next);
    return address;
  }

  /** The address that the next bytes will get. */
  int end() {
    return end.getOpaque();
  }

  /** Holds all that was stored so far, until {@link #free}. */
  MemorySegment segment() {
    return segment;
  }

  long bytes() {
    return (long) end() - FIRST_ADDRESS;
  }

  /** The most that it has ever held, all of which is resident. */
  long residentBytes() {
    return Math.max(earlierBytes, bytes());
  }

  /**
   * Empties it, once nobody reads it, and says whether it suits another buffer. It does not if it
   * has had to grow, or if its last buffer used little of what is resident.
   */
  boolean recycle() {
    earlierBytes = residentBytes();
    boolean fits = segment.byteSize() <= expectedBytes && bytes() >= earlierBytes / 4;
    end.set(FIRST_ADDRESS);
    return fits;
  }

  /** A later access throws {@link IllegalStateException}. */
  void free() {
    arena.close();
  }

  /** The smaller piece stays as it is, for the readers of the layers that were built in it. */
  private void grow(long neededBytes) {
    MemorySegment larger = Platform.inHugePages(Math.max(expectedBytes, 2 * neededBytes), arena);
    MemorySegment.copy(segment, 0, larger, 0, Math.min(end(), segment.byteSize()));
    segment = larger;
  }
}
