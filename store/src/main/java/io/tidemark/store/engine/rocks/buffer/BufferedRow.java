package io.tidemark.store.engine.rocks.buffer;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.Words;
import io.tidemark.store.engine.Refusals;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads the rows of a write buffer, which {@link RowFormat} describes. It is on one state of one
 * row at a time. A row's <em>newest</em> state is the last that the reader's layer has: the drain
 * may since have added more.
 */
public class BufferedRow {

  private static final boolean IS_BIG_ENDIAN = ByteOrder.nativeOrder().equals(ByteOrder.BIG_ENDIAN);
  private static final long[] NO_HEADS = {};

  private final MemorySegment memory;
  private final long lastSeqno;
  private byte[] key = new byte[32];
  private int keyLength;
  private long row;

  /** The chunk that has the present state, and the state's index in it. */
  private long head;

  private int index;
  private long state;
  private long newestState;

  // The present state.
  private long seqno;
  private long term;
  private long valueWord;
  private int valueLength;

  /** The chunks that {@link #toNewer} will come to, the next one last. */
  private long[] newerHeads = NO_HEADS;

  private int newerCount;

  BufferedRow(MemorySegment memory, long lastSeqno) {
    this.memory = memory;
    this.lastSeqno = lastSeqno;
  }

  /** Moves to a row, and copies its key into {@link #array}. It is on no state yet. */
  final void loadKey(int address) {
    row = address;
    try {
      keyLength = RowFormat.keyLength(memory, row);
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
    if (key.length < keyLength) {
      key = new byte[2 * keyLength];
    }
    copy(row + RowFormat.KEY_AT, key, 0, keyLength);
  }

  /** Moves to the newest state of the row whose key was loaded. */
  final void loadNewest() {
    try {
      toLastOf(RowFormat.acquireHead(memory, row));
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
    boolean _ = goBackTo(lastSeqno);
    newestState = state;
  }

  /**
   * Moves back to the state that held at a sequence number. If the row begins later, it stops on
   * the oldest and says no.
   */
  public final boolean goBackTo(long wanted) {
    while (seqno > wanted) {
      if (RowFormat.seqno(word(row + RowFormat.stateOffset(head, 0))) > wanted) {
        toIndex(0);
      }
      if (!toOlder()) {
        return false;
      }
    }
    return true;
  }

  /** Moves to the state before this one, if there is any. */
  public final boolean toOlder() {
    if (index > 0) {
      toIndex(index - 1);
      return true;
    }
    long older = olderHead();
    if (older != 0) {
      toLastOf(older);
    }
    return older != 0;
  }

  /** Moves from the newest state to the oldest, from which {@link #toNewer} leads back. */
  public final void toOldest() {
    newerCount = 0;
    for (long older = olderHead(); older != 0; older = olderHead()) {
      if (newerCount == newerHeads.length) {
        newerHeads = Arrays.copyOf(newerHeads, 2 * newerCount + 8);
      }
      newerHeads[newerCount++] = head;
      head = older;
    }
    toIndex(0);
  }

  public final void toNewer() {
    if (index + 1 < RowFormat.count(head)) {
      toIndex(index + 1);
    } else {
      head = newerHeads[--newerCount];
      toIndex(0);
    }
  }

  public final boolean isNewest() {
    return state == newestState;
  }

  /** Begins with the key. */
  public final byte[] array() {
    return key;
  }

  public final int keyLength() {
    return keyLength;
  }

  public final int compareKey(byte[] other) {
    return Arrays.compareUnsigned(key, 0, keyLength, other, 0, other.length);
  }

  public final byte[] copyKey() {
    return Arrays.copyOf(key, keyLength);
  }

  public final long seqno() {
    return seqno;
  }

  public final long term() {
    return term;
  }

  public final boolean isDelete() {
    return valueLength() == RowFormat.DELETED;
  }

  public final long oldestSeqno() {
    long oldest = head;
    for (long older = olderHead(); older != 0; older = word(row + RowFormat.chunkOffset(older))) {
      oldest = older;
    }
    return RowFormat.seqno(word(row + RowFormat.stateOffset(oldest, 0)));
  }

  /** The length of the user's bytes, in a state that is no delete. */
  public final int valueLength() {
    return valueLength;
  }

  /** About what the key and this state take in a file. */
  public final int sizeBytes() {
    return keyLength + Long.BYTES + valueLength();
  }

  /** Appends the user's bytes of a state that is no delete. */
  public final void appendValue(ByteWriter out) {
    if (valueLength == Long.BYTES) {
      out.putLong(IS_BIG_ENDIAN ? valueWord : Long.reverseBytes(valueWord));
    } else {
      int at = out.skip(valueLength);
      copy(row + (valueWord >> Integer.SIZE), out.array(), at, valueLength);
    }
  }

  /** Appends a state that is no delete as a {@link StoredValue}. */
  public final void appendStored(ByteWriter out) {
    appendValue(out.putNumber(term()).putNumber(seqno()));
  }

  public final byte[] copyStored() {
    var stored = new ByteWriter(3 * Long.BYTES + valueLength());
    appendStored(stored);
    return stored.toArray();
  }

  /** A copy of a state that is no delete. */
  public final Versioned copyState() {
    var value = new ByteWriter(valueLength());
    appendValue(value);
    return new Versioned(term(), seqno(), value.array());
  }

  private long olderHead() {
    return word(row + RowFormat.chunkOffset(head));
  }

  private void toLastOf(long chunkHead) {
    head = chunkHead;
    toIndex(RowFormat.count(chunkHead) - 1);
  }

  private void toIndex(int newIndex) {
    index = newIndex;
    state = row + RowFormat.stateOffset(head, newIndex);
    long first = word(state);
    seqno = RowFormat.seqno(first);
    term = word(state + RowFormat.TERM_AT);
    valueWord = word(state + RowFormat.VALUE_AT);
    valueLength = first >= 0 ? Long.BYTES : (int) valueWord;
  }

  private long word(long address) {
    try {
      return memory.get(JAVA_LONG_UNALIGNED, address);
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
  }

  private void copy(long address, byte[] target, int at, int length) {
    try {
      Words.append(memory, address, target, at, length);
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
  }
}
