package io.tidemark.store.engine.rocks.buffer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import io.tidemark.store.engine.Refusals;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads the rows of a write buffer, one at a time. A row is all that one drain did to one key.
 *
 * <pre>
 * row = key's length (2), value's length or -1 for a delete (4), history's length (4),
 *       key, {@link StoredValue}, history
 * </pre>
 *
 * <p>The history is the states that the drain replaced, as the package {@code undo} encodes them.
 */
public class BufferedRow {
  static final int HEADER_BYTES = 10;

  private static final int VALUE_LENGTH_AT = 2;
  private static final int HISTORY_LENGTH_AT = 6;
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final MemorySegment memory;
  private byte[] array = new byte[64];
  private int address;
  private int keyLength;
  private int valueLength;
  private int historyLength;
  private boolean isDelete;

  BufferedRow(MemorySegment memory) {
    this.memory = memory;
  }

  static void putHeader(byte[] block, int at, int keyLength, int valueLength, int historyLength) {
    CHAR.set(block, at, (char) keyLength);
    INT.set(block, at + VALUE_LENGTH_AT, valueLength);
    INT.set(block, at + HISTORY_LENGTH_AT, historyLength);
  }

  static int keyLengthAt(MemorySegment memory, long offset) {
    return memory.get(JAVA_CHAR_UNALIGNED, offset);
  }

  /** Moves to a row, and copies its key into {@link #array}, or else all of it but the header. */
  final void load(int rowAddress, boolean whole) {
    address = rowAddress;
    long offset = rowAddress;
    try {
      keyLength = keyLengthAt(memory, offset);
      int stored = memory.get(JAVA_INT_UNALIGNED, offset + VALUE_LENGTH_AT);
      isDelete = stored == TableWrites.DELETED;
      valueLength = Math.max(stored, 0);
      historyLength = memory.get(JAVA_INT_UNALIGNED, offset + HISTORY_LENGTH_AT);
      int length = whole ? sizeBytes() : keyLength;
      if (array.length < length) {
        array = new byte[length + length / 8];
      }
      MemorySegment.copy(memory, JAVA_BYTE, offset + HEADER_BYTES, array, 0, length);
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
  }

  /** Begins with the key. In the rows that a flush is shown, the value and the history follow. */
  public final byte[] array() {
    return array;
  }

  public final int keyLength() {
    return keyLength;
  }

  /** Zero for a delete. */
  public final int valueLength() {
    return valueLength;
  }

  public final int historyLength() {
    return historyLength;
  }

  public final int sizeBytes() {
    return keyLength + valueLength + historyLength;
  }

  public final boolean isDelete() {
    return isDelete;
  }

  public final int compareKey(byte[] key) {
    return Arrays.compareUnsigned(array, 0, keyLength, key, 0, key.length);
  }

  final boolean hasKeyOf(BufferedRow other) {
    return Arrays.equals(array, 0, keyLength, other.array, 0, other.keyLength);
  }

  public final byte[] copyKey() {
    return Arrays.copyOf(array, keyLength);
  }

  public final byte[] copyValue() {
    return copy(keyLength, valueLength);
  }

  /** Up to {@code most} bytes of the history, from an offset in it. */
  public final byte[] copyHistory(int from, int most) {
    return copy(keyLength + valueLength + from, Math.min(most, historyLength - from));
  }

  private byte[] copy(int from, int length) {
    byte[] copy = new byte[length];
    long offset = (long) address + HEADER_BYTES + from;
    try {
      MemorySegment.copy(memory, JAVA_BYTE, offset, copy, 0, length);
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
    return copy;
  }
}
