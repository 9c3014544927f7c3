package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The writes to one table, copied side by side so that sorting them stays within the processor's
 * cache. Each is its key, term, sequence number, value and prior.
 */
final class TableWrites {
  private static final byte[] PADDING = new byte[KeySort.PADDING_BYTES];
  private static final int PRIOR_UNKNOWN = 0;
  private static final int PRIOR_ABSENT = 1;
  private static final int PRIOR_PRESENT = 2;
  private static final int SORTING_BYTES = 4 * Long.BYTES;
  private static final int GROUP_KEYS = 256;
  private static final int PREFETCHED = 32;
  private static final int CACHE_LINE_BYTES = 64;

  private ByteWriter records = new ByteWriter(256);
  private long[] keys = new long[16];
  private int count;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private int prefetchSink;

  boolean isEmpty() {
    return count == 0;
  }

  /** Empties it. It keeps its arrays for the next piece, unless this one used little of them. */
  void clear() {
    if (count > 0 && records.array().length > 4L * records.size()) {
      records = new ByteWriter(2 * records.size());
    }
    if (count > 0 && keys.length > 4 * count) {
      keys = new long[2 * count];
    }
    records.truncate(0);
    count = 0;
  }

  /** Adds the write that the reader is on, and returns the memory that it will take. */
  int add(long term, BatchReader write) {
    int start = records.size();
    if (count == keys.length) {
      keys = Arrays.copyOf(keys, 2 * count);
    }
    keys[count++] = KeySort.key(records.size(), write.keyLength());
    records.put(write.keyArray(), 0, write.keyLength());
    records.putNumber(term).putNumber(write.seqno());
    records.putNumber(write.isDelete() ? 0 : write.valueLength() + 1);
    records.put(write.valueArray(), write.valueOffset(), write.valueLength());
    switch (write.prior()) {
      case UNKNOWN -> records.putByte(PRIOR_UNKNOWN);
      case ABSENT -> records.putByte(PRIOR_ABSENT);
      case PRESENT -> {
        records.putByte(PRIOR_PRESENT).putNumber(write.priorTerm()).putNumber(write.priorSeqno());
        write.appendPriorValue(records.putNumber(write.priorLength() + 1));
      }
    }
    return records.size() - start + SORTING_BYTES;
  }

  /** Gives one change for each key, in key order. Each group is valid until the next. */
  void coalesce(KeySort sort, Consumer<List<KeyChange>> action) {
    byte[] array = records.put(PADDING, 0, PADDING.length).array();
    sort.begin(array, keys, count, Space.prefixLength(array, 0));
    ByteReader in = new ByteReader(array);
    List<KeyChange> group = new ArrayList<>(GROUP_KEYS);
    KeyChange change = null;
    int sorted = 0;
    for (int i = 0; i < count; i++) {
      if (i == sorted) {
        prefetch(array, i);
        sorted = sort.finish(i, i + PREFETCHED);
      } else if (i % PREFETCHED == 0 && sorted - i > PREFETCHED / 2) {
        prefetch(array, i);
      }
      int start = KeySort.offsetOf(keys[i]);
      int end = start + KeySort.lengthOf(keys[i]);
      KeyState write = readWrite(in.reset(array, end, array.length - end));
      if (change != null && Arrays.equals(change.key, 0, change.key.length, array, start, end)) {
        change.append(write);
        continue;
      }
      if (group.size() == GROUP_KEYS) {
        action.accept(group);
        group.clear();
      }
      change = new KeyChange(Arrays.copyOfRange(array, start, end), write);
      int prior = in.getByte();
      change.priorUnknown = prior == PRIOR_UNKNOWN;
      if (prior == PRIOR_PRESENT) {
        change.prepend(readWrite(in));
      }
      group.add(change);
    }
    action.accept(group);
  }

  /** Touches the next records in a tight loop, so that the waits for memory overlap. */
  private void prefetch(byte[] array, int from) {
    int reach = Math.min(records.size() / count + CACHE_LINE_BYTES, 8 * CACHE_LINE_BYTES);
    int sum = 0;
    for (int i = from; i < Math.min(count, from + PREFETCHED); i++) {
      int start = KeySort.offsetOf(keys[i]);
      for (int at = 0; at < reach; at += CACHE_LINE_BYTES) {
        sum += array[Math.min(start + at, array.length - 1)];
      }
    }
    prefetchSink += sum;
  }

  private static KeyState readWrite(ByteReader in) {
    long term = in.getNumber();
    long seqno = in.getNumber();
    int length = (int) in.getNumber() + KeyState.DELETED;
    return new KeyState(term, seqno, in.array(), in.skip(Math.max(length, 0)), length);
  }
}
