package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.BatchReader;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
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
  private static final int GROUP_KEYS = 256;
  private static final int PREFETCHED = 32;
  private static final int CACHE_LINE_BYTES = 64;

  private final ByteWriter records = new ByteWriter(256);
  private long[] keys = new long[16];
  private int count;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private int prefetchSink;

  boolean isEmpty() {
    return count == 0;
  }

  void clear() {
    records.truncate(0);
    count = 0;
  }

  /** Adds the write that the reader is on. */
  void add(long term, BatchReader write) {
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
  }

  /** Gives one change for each key, in key order. Each group is valid until the next. */
  void coalesce(KeySort sort, Consumer<List<Change>> action) {
    byte[] array = records.put(PADDING, 0, PADDING.length).array();
    sort.sort(array, keys, count);
    ByteReader in = new ByteReader(array);
    List<Change> group = new ArrayList<>(GROUP_KEYS);
    Change change = null;
    for (int i = 0; i < count; i++) {
      if (i % PREFETCHED == 0) {
        prefetch(array, i);
      }
      int start = KeySort.offsetOf(keys[i]);
      int end = start + KeySort.lengthOf(keys[i]);
      Write write = readWrite(in.reset(array, end, array.length - end));
      if (change != null && Arrays.equals(change.key, 0, change.key.length, array, start, end)) {
        change.append(write);
        continue;
      }
      if (group.size() == GROUP_KEYS) {
        action.accept(group);
        group.clear();
      }
      change = new Change(Arrays.copyOfRange(array, start, end), write);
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

  private static Write readWrite(ByteReader in) {
    long term = in.getNumber();
    long seqno = in.getNumber();
    int length = (int) in.getNumber() + Write.DELETED;
    return new Write(term, seqno, in.array(), in.skip(Math.max(length, 0)), length);
  }
}
