package io.tidemark.store.engine.rocks.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Entries in a ring, where each new one overwrites the oldest, and an index of them by hash. An
 * entry that is used in the last quarter of its life is written again at the head. Thread-safe.
 *
 * <pre>
 * entry = key's length (4), value's length (4), key, value, up to 7 bytes of padding
 * slot  = the entry's position in units of 8 bytes (48 bits), the hash's tag (16)
 * </pre>
 *
 * <p>A <em>position</em> counts all bytes ever written, so it tells whether the entry still stands.
 * A bucket of eight slots has each tag at most once. So writing a key ends its older entry without
 * reading that, and at worst ends another key's too.
 */
final class ValueRing {
  static final int TAG_BITS = 16;
  static final int BUCKET_BYTES = 8 * Long.BYTES;

  private static final long TAG_MASK = (1L << TAG_BITS) - 1;
  private static final long LAST_POSITION = 1L << 50;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The index has a slot for each 256 bytes. */
  private static final int INDEX_SHARE = 32;

  /** No entry may take more of the ring than one part in this many. */
  private static final int ENTRY_SHARE = 8;

  private final MemorySegment index;
  private final MemorySegment ring;
  private final long capacity;

  /** It starts two laps on, so that an empty slot names an entry that is gone. */
  private volatile long head;

  /** The memory must be zeroed, and a multiple of {@link #BUCKET_BYTES}. */
  ValueRing(MemorySegment memory) {
    long indexBytes = Math.max(BUCKET_BYTES, memory.byteSize() / INDEX_SHARE & -BUCKET_BYTES);
    this.index = memory.asSlice(0, indexBytes);
    this.ring = memory.asSlice(indexBytes);
    this.capacity = ring.byteSize();
    this.head = firstHead();
  }

  long usedBytes() {
    return head == firstHead() ? 0 : index.byteSize() + Math.min(capacity, head - firstHead());
  }

  /**
   * Shows a reader a key's value, and returns what that makes of it; or null if there is none.
   *
   * @param isUse whether the entry should then stay longer
   */
  synchronized <T> @Nullable T get(
      byte[] key, long hash, boolean isUse, Function<MemorySegment, @Nullable T> reader) {
    long position = positionFor(slotFor(hash), hash);
    if (head - position > capacity || ring.get(JAVA_INT, position % capacity) != key.length) {
      return null;
    }
    long keyAt = position % capacity + HEADER_BYTES;
    long valueAt = keyAt + key.length;
    if (MemorySegment.mismatch(ring, keyAt, valueAt, MemorySegment.ofArray(key), 0, key.length)
        >= 0) {
      return null;
    }
    MemorySegment value = ring.asSlice(valueAt, contentBytes(position) - key.length);
    T read = reader.apply(value);
    if (isUse && isOld(position)) {
      byte[] copy = value.toArray(JAVA_BYTE);
      put(key, hash, copy, 0, copy.length);
    }
    return read;
  }

  /** Replaces a key's entry. A value that is too large only ends the older one. */
  synchronized void put(byte[] key, long hash, byte[] value, int offset, int length) {
    int size = sizeOf(key.length + length);
    if (size > capacity / ENTRY_SHARE) {
      remove(hash);
      return;
    }
    long slot = slotFor(hash);
    long position = positionFor(slot, hash);
    // The slot names the entry only while that is whole, since an error may end this at any call.
    index.set(JAVA_LONG, slot, 0);
    if (isOld(position) || sizeOf(contentBytes(position)) != size) {
      position = allocate(size);
    }
    long at = position % capacity;
    ring.set(JAVA_INT, at, key.length);
    ring.set(JAVA_INT, at + Integer.BYTES, length);
    MemorySegment.copy(key, 0, ring, JAVA_BYTE, at + HEADER_BYTES, key.length);
    MemorySegment.copy(value, offset, ring, JAVA_BYTE, at + HEADER_BYTES + key.length, length);
    index.set(JAVA_LONG, slot, (position / Long.BYTES) << TAG_BITS | (hash & TAG_MASK));
  }

  synchronized void remove(long hash) {
    long slot = slotFor(hash);
    if (positionFor(slot, hash) != 0) {
      index.set(JAVA_LONG, slot, 0);
    }
  }

  /** Starts fetching a hash's bucket from memory. The result means nothing. */
  long prefetch(long hash) {
    return index.get(JAVA_LONG, bucketOf(hash));
  }

  /** A page's first touch can take milliseconds, which must not pass under the lock. */
  void touchAhead(int contentBytes) {
    long end = head - firstHead() + sizeOf(contentBytes);
    if (end < capacity) {
      // Adding zero atomically cannot undo another thread's write.
      long _ = (long) JAVA_LONG.varHandle().getAndAdd(ring, end, 0L);
    }
  }

  private long bucketOf(long hash) {
    return Math.unsignedMultiplyHigh(hash, index.byteSize() / BUCKET_BYTES) * BUCKET_BYTES;
  }

  /** The offset of the slot in use with the hash's tag, or else of its bucket's oldest slot. */
  private long slotFor(long hash) {
    long first = bucketOf(hash);
    long oldest = first;
    for (long slot = first; slot < first + BUCKET_BYTES; slot += Long.BYTES) {
      if (positionFor(slot, hash) != 0) {
        return slot;
      }
      oldest = index.get(JAVA_LONG, slot) < index.get(JAVA_LONG, oldest) ? slot : oldest;
    }
    return oldest;
  }

  /** The position in a slot, or zero if the slot is empty or has another tag. */
  private long positionFor(long slot, long hash) {
    long content = index.get(JAVA_LONG, slot);
    return ((content ^ hash) & TAG_MASK) == 0 ? (content >>> TAG_BITS) * Long.BYTES : 0;
  }

  private long allocate(int size) {
    long position = head;
    if (position + capacity >= LAST_POSITION) {
      index.fill((byte) 0);
      position = firstHead();
    }
    long room = capacity - position % capacity;
    position += size > room ? room : 0;
    head = position + size;
    return position;
  }

  private boolean isOld(long position) {
    return head - position > capacity / 4 * 3;
  }

  private long firstHead() {
    return 2 * capacity;
  }

  private int contentBytes(long position) {
    long at = position % capacity;
    return ring.get(JAVA_INT, at) + ring.get(JAVA_INT, at + Integer.BYTES);
  }

  private static int sizeOf(int contentBytes) {
    return (HEADER_BYTES + contentBytes + Long.BYTES - 1) & -Long.BYTES;
  }
}
