package io.tidemark.store.window;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.Words;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.window.counter.PlacedKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Versions packed into large arrays and named by address, so that the collector has a few hundred
 * objects to trace rather than millions. One thread appends; whoever is handed an address safely
 * may read it.
 */
final class Arena {
  /** The address of no version. */
  static final int NONE = 0;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** Past 256 KiB, ZGC keeps arrays apart from short-lived objects and need not move them. */
  private static final int OFFSET_BITS = 19;

  private static final int CHUNK_BYTES = 1 << OFFSET_BITS;
  private static final int FIRST_CHUNK_BYTES = 4096;
  private static final int MAX_CHUNKS = 128;
  private static final int MAX_BYTES = 32 << 20;

  private static final int SEQNO = 0;
  private static final int TERM = 8;
  private static final int PREVIOUS = 16;
  private static final int VALUE_LENGTH = 20;
  private static final int KEY_LENGTH = 24;
  private static final int KEY = 28;
  private static final int DELETED = -1;
  private static final int USED = 32;
  private static final int CACHE_LINE_BYTES = 64;

  /** Numbered from one, so that no version has the address {@link #NONE}. */
  private final byte[][] chunks = new byte[MAX_CHUNKS + 1][];

  /**
   * Its middle element is how much of the last chunk is used. As a field, each append would take
   * the cache line that every reader needs to find the chunks.
   */
  private final int[] padded = new int[2 * USED];

  private byte[] chunk = new byte[0];
  private int chunkNumber;
  private long allocatedBytes;
  private boolean isFull;

  boolean isFull() {
    return isFull;
  }

  long allocatedBytes() {
    return allocatedBytes;
  }

  /** Appends a version, a deletion if {@code value} is absent, and returns its address. */
  int append(long term, long seqno, PlacedKey key, ByteSlice value) {
    int address = begin(term, seqno, key, value.isAbsent() ? DELETED : value.length());
    int valueAt = offsetOf(address) + KEY + key.length();
    Words.append(value.array(), value.offset(), chunk, valueAt, value.length());
    return address;
  }

  /** The same for a counter. */
  int append(long term, long seqno, PlacedKey key, long number) {
    int address = begin(term, seqno, key, Long.BYTES);
    ByteWriter.LONG.set(chunk, offsetOf(address) + KEY + key.length(), number);
    return address;
  }

  private int begin(long term, long seqno, PlacedKey key, int valueLength) {
    int keyLength = key.length();
    int size = KEY + keyLength + Math.max(0, valueLength);
    int at = padded[USED];
    if (size > chunk.length - at) {
      addChunk(size);
      at = 0;
    }
    padded[USED] = at + size;
    byte[] bytes = chunk;
    LONG.set(bytes, at + SEQNO, seqno);
    LONG.set(bytes, at + TERM, term);
    INT.set(bytes, at + PREVIOUS, NONE); // The last copy may have left bytes here.
    INT.set(bytes, at + VALUE_LENGTH, valueLength);
    INT.set(bytes, at + KEY_LENGTH, keyLength);
    key.appendTo(bytes, at + KEY);
    return chunkNumber << OFFSET_BITS | at;
  }

  private void addChunk(int leastBytes) {
    int usual = Math.clamp(4 * allocatedBytes, FIRST_CHUNK_BYTES, CHUNK_BYTES);
    chunk = new byte[Math.max(leastBytes, usual)];
    chunks[++chunkNumber] = chunk;
    allocatedBytes += chunk.length;
    isFull = chunkNumber == MAX_CHUNKS || allocatedBytes >= MAX_BYTES;
  }

  long seqno(int address) {
    return (long) LONG.get(chunkOf(address), offsetOf(address) + SEQNO);
  }

  /**
   * Loads the two cache lines that a counter's version lies in, and returns a meaningless number.
   */
  int touch(int address) {
    byte[] bytes = chunkOf(address);
    int at = offsetOf(address);
    return bytes[at] + bytes[Math.min(at + CACHE_LINE_BYTES, bytes.length - 1)];
  }

  /** The address of the version before this one in its chain, or {@link #NONE}. */
  int previous(int address) {
    return intAt(address, PREVIOUS);
  }

  /** Links a version that no look-up can reach yet. */
  void setPrevious(int address, int previous) {
    INT.set(chunkOf(address), offsetOf(address) + PREVIOUS, previous);
  }

  /** Whether the version is linked to an earlier one of its own key. */
  boolean repeatsKey(int address) {
    int from = offsetOf(address) + KEY;
    int previous = previous(address);
    return previous != NONE
        && hasKey(previous, chunkOf(address), from, from + intAt(address, KEY_LENGTH));
  }

  boolean hasKey(int address, byte[] array, int keyFrom, int keyTo) {
    int from = offsetOf(address) + KEY;
    return Arrays.equals(
        chunkOf(address), from, from + intAt(address, KEY_LENGTH), array, keyFrom, keyTo);
  }

  boolean hasKeyIn(int address, Spans spans) {
    return spans.contains(chunkOf(address), offsetOf(address) + KEY, intAt(address, KEY_LENGTH));
  }

  byte[] key(int address) {
    int from = offsetOf(address) + KEY;
    return Arrays.copyOfRange(chunkOf(address), from, from + intAt(address, KEY_LENGTH));
  }

  /** The write as a key's history lists it. */
  Revision revision(int address) {
    long term = (long) LONG.get(chunkOf(address), offsetOf(address) + TERM);
    Versioned value = WindowView.valueOf(version(address));
    return new Revision(new TxId(term, seqno(address)), value == null ? null : value.bytes());
  }

  Versioned version(int address) {
    int length = intAt(address, VALUE_LENGTH);
    if (length == DELETED) {
      return WindowView.DELETED;
    }
    byte[] bytes = chunkOf(address);
    int from = offsetOf(address) + KEY + intAt(address, KEY_LENGTH);
    long term = (long) LONG.get(bytes, offsetOf(address) + TERM);
    return new Versioned(term, seqno(address), Arrays.copyOfRange(bytes, from, from + length));
  }

  /** Points the slice at the version's value, which never changes. A deletion leaves it absent. */
  void version(int address, VersionSlice into) {
    byte[] bytes = chunkOf(address);
    int at = offsetOf(address);
    int length = (int) INT.get(bytes, at + VALUE_LENGTH);
    into.setVersion((long) LONG.get(bytes, at + TERM), (long) LONG.get(bytes, at + SEQNO));
    if (length == DELETED) {
      into.setAbsent();
    } else {
      into.set(bytes, at + KEY + (int) INT.get(bytes, at + KEY_LENGTH), length);
    }
  }

  private int intAt(int address, int field) {
    return (int) INT.get(chunkOf(address), offsetOf(address) + field);
  }

  private byte[] chunkOf(int address) {
    return chunks[address >>> OFFSET_BITS];
  }

  private static int offsetOf(int address) {
    return address & (CHUNK_BYTES - 1);
  }
}
