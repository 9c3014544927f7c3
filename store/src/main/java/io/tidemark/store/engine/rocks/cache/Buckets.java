package io.tidemark.store.engine.rocks.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Words;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * The layout of the {@link HotCache}'s memory. A bucket is named by its offset, and the caller
 * holds its lock. A reader without the lock may get nonsense or an exception, but harms nothing.
 *
 * <pre>
 * bucket = last delete (8), bytes of entries (2), their number (1), whether the filter is used (1),
 *          a tag and a length for each entry, the entries from the oldest, free space, filter (64)
 * entry  = prefix's code and number of dropped zeros (2), length of the key's rest, that rest, value
 * </pre>
 *
 * <p>A tag is a byte of the key's hash, so a look-up fetches only the start of the bucket and one
 * entry from memory. Zeros are dropped from the start of a value's last eight bytes, which is where
 * a counter has them. A <em>place</em> is an entry's index and its offset in the bucket, in one
 * int.
 */
final class Buckets {
  static final int BYTES = 1024;
  static final int FILTER_BITS = 512;
  static final int NOWHERE = -1;
  static final int CACHE_LINE_BYTES = 64;

  private static final int FILTER_PROBES = 3;
  private static final int PROBE_BITS = 9;

  /** How many of a hash's low bits go to the filter and the tag. */
  static final int HASH_BITS = FILTER_PROBES * PROBE_BITS + Byte.SIZE;

  private static final int ENTRY_BYTES_AT = 8;
  private static final int COUNT_AT = 10;
  private static final int FILTER_USED_AT = 11;
  private static final int DIRECTORY_AT = 12;
  private static final int FILTER_AT = BYTES - FILTER_BITS / Byte.SIZE;
  private static final int SLOT_BYTES = 2;
  private static final long EACH_SLOT = 0x0001_0001_0001_0001L;
  private static final ValueLayout.OfLong LOW_FIRST =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int HEADER_BYTES = 3;
  private static final int LONGEST_ENTRY = 200;
  private static final int MOST_DROPPED_ZEROS = 7;
  private static final int CODE_MASK = (1 << KeyPrefixes.CODE_BITS) - 1;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final MemorySegment memory;
  private final KeyPrefixes prefixes = new KeyPrefixes();
  private final LongAdder usedBytes = new LongAdder();

  /** The memory must be zeroed. */
  Buckets(MemorySegment memory) {
    this.memory = memory;
  }

  /** What the entries of all buckets take. */
  long usedBytes() {
    return usedBytes.sum();
  }

  /**
   * Starts fetching a bucket's first cache lines. Until the cache is at its full size, they hold
   * most entries, so a look-up waits for memory once and not twice.
   */
  void fetchFirstEntries(long bucket) {
    long bits = 0;
    for (int line = 0; line < 4; line++) {
      bits ^= memory.get(JAVA_LONG_UNALIGNED, bucket + (long) line * CACHE_LINE_BYTES);
    }
    if (bits == Long.MIN_VALUE + 1) {
      Thread.onSpinWait(); // Harmless, and keeps the compiler from dropping the reads.
    }
  }

  /** Fetches all that adding to these buckets will move. It needs no lock. */
  void fetchUsedLines(long[] buckets) {
    int longest = 0;
    for (long bucket : buckets) {
      longest += end(bucket);
    }
    longest = Math.min(longest / Math.max(1, buckets.length) + 2 * CACHE_LINE_BYTES, FILTER_AT);
    int sum = 0;
    for (long bucket : buckets) {
      for (int at = CACHE_LINE_BYTES; at < longest; at += CACHE_LINE_BYTES) {
        sum += unsigned(bucket + at);
      }
    }
    if (sum == Integer.MIN_VALUE) {
      Thread.onSpinWait(); // Harmless, and keeps the compiler from dropping the reads.
    }
  }

  /** The place of the key's entry, or {@link #NOWHERE}. */
  int find(long bucket, byte[] key, long hash) {
    int place = nextTagged(bucket, hash, 0);
    while (place != NOWHERE && !hasKey(bucket + offsetOf(place), key)) {
      place = nextTagged(bucket, hash, indexOf(place) + 1);
    }
    return place;
  }

  /** An entry's value, as it was given. */
  byte[] value(long bucket, int place) {
    long entry = bucket + offsetOf(place);
    int keyEnd = keyEnd(entry);
    int kept = length(bucket, indexOf(place)) - keyEnd;
    int zeros = header(entry) >>> KeyPrefixes.CODE_BITS;
    byte[] value = new byte[kept + zeros];
    int gap = Math.max(0, value.length - Long.BYTES);
    MemorySegment.copy(memory, JAVA_BYTE, entry + keyEnd, value, 0, gap);
    MemorySegment.copy(memory, JAVA_BYTE, entry + keyEnd + gap, value, gap + zeros, kept - gap);
    return value;
  }

  /**
   * Changes a value in place, or returns false if the entry must be made anew: it would no longer
   * fit, or it is in the older half of a bucket that pushes entries out.
   */
  boolean overwrite(long bucket, int place, byte[] value, int length) {
    long entry = bucket + offsetOf(place);
    int zeros = zerosOf(value, length);
    int size = keyEnd(entry) + length - zeros;
    int growth = size - length(bucket, indexOf(place));
    if (isFilterUsed(bucket) && indexOf(place) < count(bucket) / 2) {
      return false;
    }
    if (growth != 0) {
      if (size > LONGEST_ENTRY || end(bucket) + growth > FILTER_AT) {
        return false;
      }
      move(bucket, offsetOf(place) + size - growth, end(bucket), growth);
      memory.set(JAVA_BYTE, bucket + slotAt(indexOf(place)) + 1, (byte) size);
      account(bucket, 0, growth);
    }
    putValue(entry, header(entry) & CODE_MASK, value, length, zeros);
    return true;
  }

  /** Adds the entry of a key that has none, or puts the key in the filter if it does not fit. */
  void add(long bucket, byte[] key, long hash, byte[] value, int length, boolean mayPushOut) {
    int code = prefixes.codeOf(key);
    int prefix = prefixes.prefixOf(code).length;
    int zeros = zerosOf(value, length);
    int size = HEADER_BYTES + key.length - prefix + length - zeros;
    if (size > LONGEST_ENTRY || !(mayPushOut || hasRoom(bucket, size))) {
      addToFilter(bucket, hash);
      return;
    }
    while (!hasRoom(bucket, size)) {
      int oldest = slotAt(count(bucket));
      addToFilter(bucket, hashOf(bucket + oldest));
      remove(bucket, placeOf(0, oldest));
    }
    long entry = append(bucket, hash, size);
    memory.set(JAVA_BYTE, entry + Character.BYTES, (byte) (key.length - prefix));
    MemorySegment.copy(key, prefix, memory, JAVA_BYTE, entry + HEADER_BYTES, key.length - prefix);
    putValue(entry, code, value, length, zeros);
  }

  void remove(long bucket, int place) {
    int at = offsetOf(place);
    int size = length(bucket, indexOf(place));
    move(bucket, slotAt(indexOf(place) + 1), at, -SLOT_BYTES);
    move(bucket, at + size, end(bucket), -SLOT_BYTES - size);
    account(bucket, -1, -size);
  }

  /** Moves the entries whose hashes have this bit to an empty bucket, and copies all else. */
  void split(long bucket, long sibling, long hashBit) {
    setLastDelete(sibling, lastDelete(bucket));
    if (isFilterUsed(bucket)) {
      memory.set(JAVA_BYTE, sibling + FILTER_USED_AT, (byte) 1);
      MemorySegment.copy(
          memory, bucket + FILTER_AT, memory, sibling + FILTER_AT, BYTES - FILTER_AT);
    }
    int keptBytes = 0;
    for (int index = 0; index < count(bucket); ) {
      int at = slotAt(count(bucket)) + keptBytes;
      int size = length(bucket, index);
      long hash = hashOf(bucket + at);
      if ((hash & hashBit) == 0) {
        keptBytes += size;
        index++;
      } else {
        MemorySegment.copy(memory, bucket + at, memory, append(sibling, hash, size), size);
        remove(bucket, placeOf(index, at));
      }
    }
  }

  long lastDelete(long bucket) {
    return memory.get(JAVA_LONG_UNALIGNED, bucket);
  }

  void setLastDelete(long bucket, long seqno) {
    memory.set(JAVA_LONG_UNALIGNED, bucket, seqno);
  }

  void addToFilter(long bucket, long hash) {
    memory.set(JAVA_BYTE, bucket + FILTER_USED_AT, (byte) 1);
    for (int probe = 0; probe < FILTER_PROBES; probe++) {
      int bit = filterBit(hash, probe);
      long at = bucket + FILTER_AT + bit / Byte.SIZE;
      memory.set(JAVA_BYTE, at, (byte) (unsigned(at) | 1 << (bit % Byte.SIZE)));
    }
  }

  boolean mayBeInFilter(long bucket, long hash) {
    boolean passes = isFilterUsed(bucket);
    for (int probe = 0; passes && probe < FILTER_PROBES; probe++) {
      int bit = filterBit(hash, probe);
      passes = (unsigned(bucket + FILTER_AT + bit / Byte.SIZE) & (1 << (bit % Byte.SIZE))) != 0;
    }
    return passes;
  }

  /** Reads at each offset, and {@code reach} bytes after it. The result means nothing. */
  int touch(long[] offsets, int count, int reach) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += unsigned(offsets[i]) + unsigned(offsets[i] + reach);
    }
    return sum;
  }

  /** Where the key's entry probably is, or will be. It needs no lock. */
  long likelyEntry(long bucket, long hash) {
    int place = nextTagged(bucket, hash, 0);
    return place == NOWHERE ? bucket : bucket + Math.min(offsetOf(place), FILTER_AT);
  }

  /** The first entry with the hash's tag, from an index on. It takes four slots at a time. */
  private int nextTagged(long bucket, long hash, int fromIndex) {
    int count = count(bucket);
    int at = slotAt(count);
    long tags = tagOf(hash) * EACH_SLOT;
    for (int first = 0; first < count; first += Long.BYTES / SLOT_BYTES) {
      long slots = memory.get(LOW_FIRST, bucket + slotAt(first));
      // The product has in each slot the sum of the lengths up to it.
      long ends = ((slots >>> Byte.SIZE) & (0xFF * EACH_SLOT)) * EACH_SLOT;
      // 256 less a byte keeps its ninth bit only if the byte is zero.
      long matches = (256 * EACH_SLOT - ((slots ^ tags) & (0xFF * EACH_SLOT))) & (256 * EACH_SLOT);
      for (; matches != 0; matches &= matches - 1) {
        int lane = Long.numberOfTrailingZeros(matches) / Character.SIZE;
        if (first + lane >= fromIndex && first + lane < count) {
          return placeOf(
              first + lane, at + (char) ((ends << Character.SIZE) >>> (lane * Character.SIZE)));
        }
      }
      at += (int) (ends >>> (Long.SIZE - Character.SIZE));
    }
    return NOWHERE;
  }

  private boolean hasKey(long entry, byte[] key) {
    byte[] prefix = prefixes.prefixOf(header(entry) & CODE_MASK);
    int at = prefix.length;
    if (at + keyEnd(entry) - HEADER_BYTES != key.length) {
      return false;
    }
    long shift = entry + HEADER_BYTES - at;
    long difference = 0;
    for (int last = key.length - Long.BYTES;
        last >= prefix.length && at < key.length;
        at += Long.BYTES) {
      int word = Math.min(at, last);
      difference |= memory.get(JAVA_LONG_UNALIGNED, shift + word) ^ (long) WORD.get(key, word);
    }
    for (; at < key.length; at++) {
      difference |= memory.get(JAVA_BYTE, shift + at) ^ key[at];
    }
    return difference == 0 && Arrays.equals(prefix, 0, prefix.length, key, 0, prefix.length);
  }

  private long hashOf(long entry) {
    byte[] prefix = prefixes.prefixOf(header(entry) & CODE_MASK);
    int rest = keyEnd(entry) - HEADER_BYTES;
    byte[] key = Arrays.copyOf(prefix, prefix.length + rest);
    MemorySegment.copy(memory, JAVA_BYTE, entry + HEADER_BYTES, key, prefix.length, rest);
    return KeyHash.of(key);
  }

  private void putValue(long entry, int code, byte[] value, int length, int zeros) {
    memory.set(JAVA_CHAR_UNALIGNED, entry, (char) (zeros << KeyPrefixes.CODE_BITS | code));
    long start = entry + keyEnd(entry);
    int gap = Math.max(0, length - Long.BYTES);
    putBytes(value, 0, gap, start);
    putBytes(value, gap + zeros, length - gap - zeros, start + gap);
  }

  /** A few bytes go as one word, which keeps those that follow them in the bucket. */
  private void putBytes(byte[] source, int from, int length, long at) {
    if (length > 0 && length <= Long.BYTES) {
      long kept = memory.get(LOW_FIRST, at) & ~Words.mask(length);
      memory.set(LOW_FIRST, at, kept | Words.head(source, from, length));
    } else {
      MemorySegment.copy(source, from, memory, JAVA_BYTE, at, length);
    }
  }

  private static int zerosOf(byte[] value, int length) {
    if (length < Long.BYTES) {
      return 0;
    }
    long last = Words.head(value, length - Long.BYTES, Long.BYTES);
    return Math.min(Long.numberOfTrailingZeros(last) / Byte.SIZE, MOST_DROPPED_ZEROS);
  }

  /** Lists a newest entry in the directory, and returns where its bytes belong. */
  private long append(long bucket, long hash, int size) {
    int slot = slotAt(count(bucket));
    move(bucket, slot, end(bucket), SLOT_BYTES);
    memory.set(JAVA_BYTE, bucket + slot, (byte) tagOf(hash));
    memory.set(JAVA_BYTE, bucket + slot + 1, (byte) size);
    account(bucket, 1, size);
    return bucket + end(bucket) - size;
  }

  private void account(long bucket, int entries, int bytes) {
    memory.set(JAVA_BYTE, bucket + COUNT_AT, (byte) (count(bucket) + entries));
    memory.set(JAVA_CHAR_UNALIGNED, bucket + ENTRY_BYTES_AT, (char) (entryBytes(bucket) + bytes));
    usedBytes.add((long) entries * SLOT_BYTES + bytes);
  }

  private void move(long bucket, int from, int to, int by) {
    MemorySegment.copy(memory, bucket + from, memory, bucket + from + by, to - from);
  }

  private boolean hasRoom(long bucket, int size) {
    return end(bucket) + SLOT_BYTES + size <= FILTER_AT;
  }

  private boolean isFilterUsed(long bucket) {
    return unsigned(bucket + FILTER_USED_AT) != 0;
  }

  private int count(long bucket) {
    return unsigned(bucket + COUNT_AT);
  }

  private int entryBytes(long bucket) {
    return memory.get(JAVA_CHAR_UNALIGNED, bucket + ENTRY_BYTES_AT);
  }

  private int end(long bucket) {
    return slotAt(count(bucket)) + entryBytes(bucket);
  }

  private int length(long bucket, int index) {
    return unsigned(bucket + slotAt(index) + 1);
  }

  private int header(long entry) {
    return memory.get(JAVA_CHAR_UNALIGNED, entry);
  }

  /** Where the value starts within an entry. */
  private int keyEnd(long entry) {
    return HEADER_BYTES + unsigned(entry + Character.BYTES);
  }

  private int unsigned(long at) {
    return memory.get(JAVA_BYTE, at) & 0xFF;
  }

  private static int slotAt(int index) {
    return DIRECTORY_AT + index * SLOT_BYTES;
  }

  private static int placeOf(int index, int offset) {
    return index << Character.SIZE | offset;
  }

  private static int indexOf(int place) {
    return place >>> Character.SIZE;
  }

  private static int offsetOf(int place) {
    return (char) place;
  }

  private static int tagOf(long hash) {
    return (int) (hash >>> (FILTER_PROBES * PROBE_BITS)) & 0xFF;
  }

  private static int filterBit(long hash, int probe) {
    return (int) (hash >>> (probe * PROBE_BITS)) & (FILTER_BITS - 1);
  }
}
