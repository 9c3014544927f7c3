package io.tidemark.store.engine.rocks.buffer;

import com.google.common.primitives.Chars;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.Words;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Tuning;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one drain does to one table, in reused arrays. Writes are added in commit order, and {@link
 * #link} then groups them by key.
 *
 * <p>From then on the keys are numbered from zero, in the order of their first writes. Each has a
 * chain of <em>states</em>: its <em>prior</em>, which is the value that it had before, and then its
 * writes. A state is named by where it lies.
 *
 * <pre>
 * write = key's length (2), what is known of the prior (1), key, state, [the prior's state]
 * state = next state (4), value's length (4), sequence number (8), term (8), value
 * value = a short one itself, or else the number of the array that has it (4) and where (4)
 * </pre>
 */
public final class TableWrites {
  /** Follows a key's last state. */
  public static final int NO_STATE = 0;

  /** The length of a delete's value. */
  static final int DELETED = -1;

  private static final VarHandle CHAR = view(char[].class);
  private static final VarHandle INT = view(int[].class);
  private static final VarHandle LONG = view(long[].class);

  private static final int PRIOR_KIND = 2;
  private static final int KEY = 3;
  private static final byte PRIOR_UNKNOWN = 0;
  private static final byte PRIOR_ABSENT = 1;
  private static final byte PRIOR_PRESENT = 2;

  private static final int LENGTH = 4;
  private static final int SEQNO = 8;
  private static final int TERM = 16;
  private static final int VALUE = 24;

  /** A longer value stays in its batch until it is copied to the write buffer. */
  private static final int SHORT_VALUE_BYTES = 64;

  /** What the arrays of numbers take for each write, at most. */
  private static final int INDEX_BYTES = 40;

  private static final int CACHE_LINE_BYTES = 64;

  private final byte[] prefix;
  private final Column column;
  private final List<byte[]> sources = new ArrayList<>();
  private final BitSet unknownPriors = new BitSet();
  private byte[] bytes = new byte[256];
  private int size;

  /** Where each write lies. Linking keeps only the first write of each key. */
  private int[] writes = new int[4];

  private int writeCount;

  // For each key.
  private int[] firstStates = {};
  private int[] lastStates = {};
  private long[] hashes = {};
  private int keyCount;
  private long replacedBytes;
  private long replacedLargeBytes;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private int prefetchSink;

  TableWrites(byte[] prefix) {
    this.prefix = prefix;
    this.column = Column.ofKey(prefix);
  }

  /** What all of the table's stored keys begin with. */
  public byte[] prefix() {
    return prefix;
  }

  public Column column() {
    return column;
  }

  boolean isEmpty() {
    return writeCount == 0;
  }

  /** Empties it. It keeps its arrays for the next drain, unless this one used little of them. */
  void clear() {
    if (writeCount > 0 && bytes.length > 4L * size) {
      bytes = new byte[2 * size];
    }
    if (writeCount > 0 && writes.length > 4 * writeCount) {
      writes = new int[2 * writeCount];
    }
    sources.clear();
    unknownPriors.clear();
    size = 0;
    writeCount = 0;
    keyCount = 0;
    replacedBytes = 0;
    replacedLargeBytes = 0;
  }

  /** Adds the write that the reader is on, and returns about how much memory it will take. */
  int add(long term, BatchReader write) {
    int start = size;
    BatchReader.Prior prior = write.prior();
    boolean hasPrior = prior == BatchReader.Prior.PRESENT;
    byte kind = prior == BatchReader.Prior.UNKNOWN ? PRIOR_UNKNOWN : PRIOR_ABSENT;
    addKey(write.keyArray(), write.keyLength(), hasPrior ? PRIOR_PRESENT : kind);
    int length = write.isDelete() ? DELETED : write.valueLength();
    addState(term, write.seqno(), write.valueArray(), write.valueOffset(), length);
    if (hasPrior) {
      addPrior(write);
    }
    return size - start + INDEX_BYTES + (length > SHORT_VALUE_BYTES ? length : 0);
  }

  /** Adds a row that replaces nothing. */
  void insert(byte[] key, Versioned row) {
    addKey(key, key.length, PRIOR_ABSENT);
    addState(row.term(), row.seqno(), row.value(), 0, row.value().length);
  }

  /** How many slots {@link #link} needs, which is a power of two. */
  int slotCount() {
    return 4 * Integer.highestOneBit(writeCount);
  }

  /** Groups the writes by key, with a hash table that it makes in {@code slots}. */
  void link(int[] slots) {
    if (hashes.length != writes.length) {
      firstStates = new int[writes.length];
      lastStates = new int[writes.length];
      hashes = new long[writes.length];
    }
    int mask = slotCount() - 1;
    Arrays.fill(slots, 0, mask + 1, -1);
    for (int i = 0; i < writeCount; i++) {
      link(writes[i], slots, mask);
    }
  }

  /**
   * Reads through the writes in order, which brings them back into the processor's cache far faster
   * than following their chains would.
   */
  void prefetch() {
    int sum = 0;
    for (int at = 0; keyCount < writeCount && at < size; at += CACHE_LINE_BYTES) {
      sum += bytes[at];
    }
    prefetchSink += sum;
  }

  /** Fetches the last states of some keys, and the start of each long value, all at once. */
  void prefetch(int fromKey, int toKey) {
    int sum = 0;
    for (int key = fromKey; key < toKey; key++) {
      sum += valueLength(lastStates[key]);
    }
    for (int key = fromKey; key < toKey && !sources.isEmpty(); key++) {
      int state = lastStates[key];
      int last = Math.min(valueLength(state), 4 * CACHE_LINE_BYTES) - 1;
      if (last >= SHORT_VALUE_BYTES) {
        byte[] source = sources.get((int) INT.get(bytes, state + VALUE));
        int at = (int) INT.get(bytes, state + VALUE + Integer.BYTES);
        sum += source[at] + source[at + last / 4] + source[at + last / 2];
        sum += source[at + last - last / 4] + source[at + last];
      }
    }
    prefetchSink += sum;
  }

  public int keyCount() {
    return keyCount;
  }

  /** Holds every key, until a prior is set. */
  public byte[] keyArray() {
    return bytes;
  }

  public int keyOffset(int key) {
    return writes[key] + KEY;
  }

  public int keyLength(int key) {
    return (char) CHAR.get(bytes, writes[key]);
  }

  public byte[] copyKey(int key) {
    return Arrays.copyOfRange(bytes, keyOffset(key), keyEnd(key));
  }

  /** The key's {@link KeyHash}. */
  public long hash(int key) {
    return hashes[key];
  }

  /** The keys' numbers in the order of their bytes. It is slow, and seldom needed. */
  public List<Integer> keysInOrder() {
    return IntStream.range(0, keyCount)
        .boxed()
        .sorted(
            (one, other) ->
                Arrays.compareUnsigned(
                    bytes, keyOffset(one), keyEnd(one), bytes, keyOffset(other), keyEnd(other)))
        .toList();
  }

  /** The keys whose priors the leader did not send, and that have not been given one since. */
  public List<Integer> keysWithUnknownPriors() {
    return unknownPriors.stream().boxed().toList();
  }

  public boolean isPriorUnknown(int key) {
    return unknownPriors.get(key);
  }

  /** Gives a key the prior that was unknown, which is null if the key was absent. */
  public void setPrior(int key, @Nullable Versioned prior) {
    unknownPriors.clear(key);
    if (prior != null) {
      int state = size;
      addState(prior.term(), prior.seqno(), prior.value(), 0, prior.value().length);
      prepend(key, state);
    }
  }

  /**
   * The same while an action runs. Afterwards the prior takes no memory, and the chain lacks it.
   */
  public void lendPrior(int key, @Nullable Versioned prior, Runnable action) {
    int first = firstStates[key];
    int sourceCount = sources.size();
    int end = size;
    setPrior(key, prior);
    action.run();
    firstStates[key] = first;
    sources.subList(sourceCount, sources.size()).clear();
    size = end;
  }

  /** About how many bytes the states take that others have replaced, as far as priors are known. */
  public long replacedBytes() {
    return replacedBytes;
  }

  /** The bytes of the known priors that are large enough for RocksDB to store apart. */
  public long replacedLargeBytes() {
    return replacedLargeBytes;
  }

  public int firstState(int key) {
    return firstStates[key];
  }

  public int lastState(int key) {
    return lastStates[key];
  }

  /** The state that replaced this one, or {@link #NO_STATE}. */
  public int next(int state) {
    return (int) INT.get(bytes, state);
  }

  public long seqno(int state) {
    return (long) LONG.get(bytes, state + SEQNO);
  }

  public long term(int state) {
    return (long) LONG.get(bytes, state + TERM);
  }

  public boolean isDelete(int state) {
    return valueLength(state) == DELETED;
  }

  public int valueLength(int state) {
    return (int) INT.get(bytes, state + LENGTH);
  }

  /** Appends the value of a state that is no delete. */
  public void appendValue(int state, ByteWriter out) {
    int length = valueLength(state);
    int at = state + VALUE;
    if (length == Long.BYTES) {
      out.putLong((long) ByteWriter.LONG.get(bytes, at));
    } else if (length <= SHORT_VALUE_BYTES) {
      out.put(bytes, at, length);
    } else {
      byte[] source = sources.get((int) INT.get(bytes, at));
      out.put(source, (int) INT.get(bytes, at + Integer.BYTES), length);
    }
  }

  private void link(int write, int[] slots, int mask) {
    int from = write + KEY;
    int state = from + (char) CHAR.get(bytes, write);
    long hash = KeyHash.of(bytes, from, state - from);
    int slot = (int) hash & mask;
    for (int key = slots[slot]; key >= 0; key = slots[slot]) {
      if (hashes[key] == hash
          && Arrays.equals(bytes, from, state, bytes, keyOffset(key), keyEnd(key))) {
        append(key, state);
        return;
      }
      slot = (slot + 1) & mask;
    }
    int key = keyCount++;
    slots[slot] = key;
    writes[key] = write;
    hashes[key] = hash;
    firstStates[key] = state;
    lastStates[key] = state;
    if (bytes[write + PRIOR_KIND] == PRIOR_PRESENT) {
      prepend(key, state + stateBytes(valueLength(state)));
    } else if (bytes[write + PRIOR_KIND] == PRIOR_UNKNOWN) {
      unknownPriors.set(key);
    }
  }

  /** A delete that follows a delete changes nothing, and is left out. */
  private void append(int key, int state) {
    int last = lastStates[key];
    if (!isDelete(state) || !isDelete(last)) {
      INT.set(bytes, last, state);
      lastStates[key] = state;
      replacedBytes += (long) Long.BYTES + valueLength(last);
    }
  }

  private void prepend(int key, int prior) {
    INT.set(bytes, prior, firstStates[key]);
    firstStates[key] = prior;
    int length = valueLength(prior);
    replacedBytes += (long) VALUE + length;
    replacedLargeBytes += length >= Tuning.SEPARATED_BYTES ? length : 0;
  }

  private int keyEnd(int key) {
    return keyOffset(key) + keyLength(key);
  }

  private void addKey(byte[] key, int length, byte priorKind) {
    if (writeCount == writes.length) {
      writes = Arrays.copyOf(writes, 2 * writeCount);
    }
    int at = reserve(KEY + length);
    writes[writeCount++] = at;
    CHAR.set(bytes, at, Chars.checkedCast(length));
    bytes[at + PRIOR_KIND] = priorKind;
    Words.append(key, 0, bytes, at + KEY, length);
  }

  private void addPrior(BatchReader write) {
    int length = write.priorLength();
    if (length <= SHORT_VALUE_BYTES) {
      int at = beginState(write.priorTerm(), write.priorSeqno(), length);
      write.copyPriorValue(bytes, at);
    } else {
      byte[] value = new byte[length];
      write.copyPriorValue(value, 0);
      addState(write.priorTerm(), write.priorSeqno(), value, 0, length);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Many values lie in one batch's array.
  private void addState(long term, long seqno, byte[] source, int offset, int length) {
    int at = beginState(term, seqno, length);
    if (length == Long.BYTES) {
      LONG.set(bytes, at, (long) LONG.get(source, offset));
    } else if (length > SHORT_VALUE_BYTES) {
      if (sources.isEmpty() || sources.getLast() != source) {
        sources.add(source);
      }
      INT.set(bytes, at, sources.size() - 1);
      INT.set(bytes, at + Integer.BYTES, offset);
    } else if (length > 0) {
      Words.append(source, offset, bytes, at, length);
    }
  }

  /** Returns where the value goes. */
  private int beginState(long term, long seqno, int length) {
    int at = reserve(stateBytes(length));
    INT.set(bytes, at, NO_STATE);
    INT.set(bytes, at + LENGTH, length);
    LONG.set(bytes, at + SEQNO, seqno);
    LONG.set(bytes, at + TERM, term);
    return at + VALUE;
  }

  private static int stateBytes(int valueLength) {
    return VALUE + (valueLength > SHORT_VALUE_BYTES ? Long.BYTES : Math.max(valueLength, 0));
  }

  private int reserve(int count) {
    int at = size;
    size += count;
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, size + size / 2);
    }
    return at;
  }

  private static VarHandle view(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.nativeOrder());
  }
}
