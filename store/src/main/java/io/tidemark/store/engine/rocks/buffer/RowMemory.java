package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.engine.rocks.db.Platform;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * One write buffer's memory outside the heap. It is one piece, of which only the used part is
 * resident. An <em>address</em> is an offset in it, and is never zero. One thread stores, and
 * whoever is handed an address safely may read.
 */
final class RowMemory {
  /** So many bytes may be read beyond the end of what was stored. */
  static final int PADDING_BYTES = 512;

  private static final int FIRST_ADDRESS = 1;

  private final Arena arena = Arena.ofShared();
  private final long expectedBytes;
  private volatile MemorySegment segment = MemorySegment.NULL;
  private volatile int end = FIRST_ADDRESS;
  private volatile long earlierBytes;

  /** It can hold more than is expected, at the price of a copy. */
  RowMemory(long expectedBytes) {
    this.expectedBytes = expectedBytes;
  }

  /** Copies bytes out of the heap, and returns their address. */
  int store(byte[] source, int length) {
    int address = allocate(length);
    MemorySegment.copy(source, 0, segment, ValueLayout.JAVA_BYTE, address, length);
    return address;
  }

  int store(int[] numbers) {
    int address = allocate(numbers.length * Integer.BYTES);
    MemorySegment.copy(
        numbers, 0, segment, ValueLayout.JAVA_INT_UNALIGNED, address, numbers.length);
    return address;
  }

  /** Holds all that was stored so far, until {@link #free}. */
  MemorySegment segment() {
    return segment;
  }

  long bytes() {
    return (long) end - FIRST_ADDRESS;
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
    end = FIRST_ADDRESS;
    return fits;
  }

  /** A later access throws {@link IllegalStateException}. */
  void free() {
    arena.close();
  }

  private int allocate(int length) {
    int address = end;
    long needed = (long) address + length + PADDING_BYTES;
    if (needed > segment.byteSize()) {
      // The smaller one stays, since readers may be in it.
      MemorySegment larger = Platform.inHugePages(Math.max(expectedBytes, 2 * needed), arena);
      MemorySegment.copy(segment, 0, larger, 0, Math.min(address, segment.byteSize()));
      segment = larger;
    }
    end = Math.addExact(address, length);
    return address;
  }
}
