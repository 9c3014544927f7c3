package io.tidemark.store.engine.rocks.buffer;

import static io.tidemark.store.engine.rocks.buffer.RowFormat.DELETED;
import static io.tidemark.store.engine.rocks.buffer.RowFormat.KEY_AT;
import static io.tidemark.store.engine.rocks.buffer.RowFormat.KEY_LENGTH_AT;
import static io.tidemark.store.engine.rocks.buffer.RowFormat.NEWEST_LENGTH_AT;
import static io.tidemark.store.engine.rocks.buffer.RowFormat.STATE_BYTES;
import static io.tidemark.store.engine.rocks.buffer.RowFormat.TERM_AT;
import static io.tidemark.store.engine.rocks.buffer.RowFormat.VALUE_AT;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.Words;
import io.tidemark.store.data.batch.BatchReader;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A few decoded writes on their way into a buffer, each already in the {@link RowFormat} of a new
 * row. They are looked up together, so that their waits for memory overlap. It is reused.
 */
final class RowBlock {
  static final int MOST_WRITES = 256;

  /** About what the processor's nearest cache keeps. */
  private static final int FULL_BYTES = 28 << 10;

  /** What {@link Words#append} may overwrite. */
  private static final int SLACK_BYTES = 32;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** Where each write's row begins, and then where the last one ends. */
  private final int[] starts = new int[MOST_WRITES + 1];

  private byte[] bytes = new byte[FULL_BYTES + 1024];
  private int count;

  int count() {
    return count;
  }

  boolean isFull() {
    return count == MOST_WRITES || starts[count] >= FULL_BYTES;
  }

  void clear() {
    count = 0;
  }

  /** Adds the write that the reader is on, with its prior if the batch has that. */
  void add(long term, BatchReader write, boolean hasPrior) {
    int row = starts[count];
    int length = write.isDelete() ? DELETED : write.valueLength();
    int priorLength = hasPrior ? write.priorLength() : 0;
    int end = begin(write.keyArray(), write.keyLength(), length, hasPrior ? 2 : 1, priorLength);
    int state = end - STATE_BYTES;
    end = putState(row, state, term, write.seqno(), length, end);
    if (length == Long.BYTES) {
      ByteWriter.LONG.set(bytes, state + VALUE_AT, write.number());
    } else {
      putValue(state, write.valueArray(), write.valueOffset(), length, end);
    }
    if (hasPrior) {
      int prior = state - STATE_BYTES;
      write.copyPriorValue(bytes, priorLength == Long.BYTES ? prior + VALUE_AT : end);
      end = putState(row, prior, write.priorTerm(), write.priorSeqno(), priorLength, end);
    }
    starts[++count] = RowFormat.padded(end);
  }

  /** Adds a row that replaces nothing. */
  void add(byte[] key, Versioned value) {
    int length = value.value().length;
    int end = begin(key, key.length, length, 1, 0);
    int state = end - STATE_BYTES;
    end = putState(starts[count], state, value.term(), value.seqno(), length, end);
    putValue(state, value.value(), 0, length, end);
    starts[++count] = RowFormat.padded(end);
  }

  /** The {@link KeyHash} of a write's key. */
  long hash(int write) {
    int row = starts[write];
    return KeyHash.of(bytes, row + KEY_AT, keyLengthAt(row));
  }

  int keyLength(int write) {
    return keyLengthAt(starts[write]);
  }

  /** The length of a write's value, or {@link RowFormat#DELETED}. */
  int valueLength(int write) {
    return (int) INT.get(bytes, starts[write] + NEWEST_LENGTH_AT);
  }

  /** Whether a row of the buffer has a write's key. */
  boolean hasKey(int write, MemorySegment memory, long row) {
    int own = starts[write];
    int length = keyLengthAt(own);
    if (RowFormat.keyLength(memory, row) != length) {
      return false;
    }
    // The first words are written out, as a loop would mispredict its end.
    int last = KEY_AT + RowFormat.padded(length) - Long.BYTES;
    long difference =
        difference(own, memory, row, KEY_AT)
            | difference(own, memory, row, Math.min(KEY_AT + Long.BYTES, last))
            | difference(own, memory, row, Math.min(KEY_AT + 2 * Long.BYTES, last))
            | difference(own, memory, row, last);
    for (int at = KEY_AT + 3 * Long.BYTES; at < last; at += Long.BYTES) {
      difference |= difference(own, memory, row, at);
    }
    return difference == 0;
  }

  /** Copies a write to the buffer as a new row, and returns its address. */
  int storeRow(int write, RowMemory memory) {
    return memory.store(bytes, starts[write], starts[write + 1] - starts[write]);
  }

  /** Copies only a write's own state, to a free place in a row of the buffer. */
  void storeState(int write, RowMemory memory, int row, long place) {
    int own = starts[write];
    long head = wordAt(own);
    int state = own + (int) RowFormat.stateOffset(head, RowFormat.count(head) - 1);
    long first = wordAt(state);
    long value = wordAt(state + VALUE_AT);
    if (first < 0 && (int) value > 0) {
      int address = memory.store(bytes, own + (int) (value >> Integer.SIZE), (int) value);
      value = RowFormat.pointer(address - row, (int) value);
    }
    MemorySegment segment = memory.segment();
    segment.set(JAVA_LONG_UNALIGNED, place, first);
    segment.set(JAVA_LONG_UNALIGNED, place + TERM_AT, wordAt(state + TERM_AT));
    segment.set(JAVA_LONG_UNALIGNED, place + VALUE_AT, value);
  }

  /** Writes a row up to its states, and returns where those end. */
  private int begin(byte[] key, int keyLength, int valueLength, int states, int priorLength) {
    int row = starts[count];
    int chunk = KEY_AT + RowFormat.padded(keyLength);
    int end = row + chunk + RowFormat.chunkBytes(states);
    int needed = end + valueLength + priorLength + SLACK_BYTES;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + FULL_BYTES);
    }
    byte[] block = bytes;
    LONG.set(block, row, RowFormat.head(chunk, states, states));
    INT.set(block, row + NEWEST_LENGTH_AT, valueLength);
    INT.set(block, row + KEY_LENGTH_AT, keyLength);
    Words.append(key, 0, block, row + KEY_AT, keyLength);
    LONG.set(block, row + KEY_AT + keyLength, 0L);
    LONG.set(block, row + chunk, 0L);
    return end;
  }

  /** Writes all of a state but its value, and returns where the row ends once it has that. */
  private int putState(int row, int state, long term, long seqno, int length, int end) {
    byte[] block = bytes;
    LONG.set(block, state + TERM_AT, term);
    if (length == Long.BYTES) {
      LONG.set(block, state, seqno);
      return end;
    }
    LONG.set(block, state, ~seqno);
    LONG.set(block, state + VALUE_AT, RowFormat.pointer(end - row, length));
    return end + Math.max(length, 0);
  }

  private void putValue(int state, byte[] source, int offset, int length, int end) {
    if (length == Long.BYTES) {
      LONG.set(bytes, state + VALUE_AT, (long) LONG.get(source, offset));
    } else if (length > 0) {
      Words.append(source, offset, bytes, end - length, length);
    }
  }

  private long difference(int own, MemorySegment memory, long row, int offset) {
    return memory.get(JAVA_LONG_UNALIGNED, row + offset) ^ wordAt(own + offset);
  }

  private int keyLengthAt(int row) {
    return (int) INT.get(bytes, row + KEY_LENGTH_AT);
  }

  private long wordAt(int at) {
    return (long) LONG.get(bytes, at);
  }
}
