package io.tidemark.replica.tail;

import com.google.common.collect.Range;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchReader;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A span's writes to one table, in log order. They are kept in a few arrays, and each {@link #get}
 * makes its row anew, so the collector has little to trace however many spans are kept. One thread
 * adds them all before any other reads.
 */
final class SpanRows extends AbstractList<LoggedRow> implements RandomAccess {
  private static final int TERM = 0;
  private static final int SEQNO = 1;
  private static final int MILLIS = 2;
  private static final int NUMBER_AND_FLAGS = 3;
  private static final int OFFSET_AND_LENGTH = 4;
  private static final int CELLS = 5;

  private static final int DELETED = 1;
  private static final int APPENDED = 2;

  private final String table;
  private final KeyColumn keys = new KeyColumn();
  private long[] cells = {};
  private byte[][] valueArrays = {};
  private LoggedTransaction.@Nullable Call[] calls = {};
  private long copiedBytes;

  SpanRows(String table) {
    this.table = table;
  }

  /** The write that the batch is at, by itself. */
  static LoggedRow rowAt(
      LoggedTransaction transaction, int number, String table, BatchReader batch) {
    byte[] stored = batch.keyArray();
    return new LoggedRow(
        transaction,
        number,
        table,
        Bytes.wrap(Arrays.copyOfRange(stored, Space.prefixLength(stored, 0), batch.keyLength())),
        batch.isDelete(),
        Family.ofKey(stored) == Family.RECORD,
        batch.valueArray(),
        batch.valueOffset(),
        batch.valueLength());
  }

  /** Adds the write that the batch is at, which has this number in its transaction. */
  void append(LoggedTransaction transaction, int number, BatchReader batch) {
    byte[] stored = batch.keyArray();
    int flags =
        (batch.isDelete() ? DELETED : 0) | (Family.ofKey(stored) == Family.RECORD ? APPENDED : 0);
    note(transaction, number, flags, batch.valueArray(), batch.valueOffset(), batch.valueLength());
    keys.add(stored, Space.prefixLength(stored, 0), batch.keyLength());
  }

  /** Adds a row with a copy of its value. */
  void append(LoggedRow row) {
    int flags = (row.isDeleted() ? DELETED : 0) | (row.isAppended() ? APPENDED : 0);
    byte[] value = row.asChange().value().array();
    copiedBytes += value.length;
    note(row.transaction(), row.position().rows(), flags, value, 0, value.length);
    keys.add(row.key().array(), 0, row.key().length());
  }

  @Override
  public int size() {
    return keys.size();
  }

  @Override
  public LoggedRow get(int place) {
    int at = CELLS * Objects.checkIndex(place, size());
    long numberAndFlags = cells[at + NUMBER_AND_FLAGS];
    long offsetAndLength = cells[at + OFFSET_AND_LENGTH];
    return new LoggedRow(
        new LoggedTransaction(
            new TxId(cells[at + TERM], cells[at + SEQNO]),
            cells[at + MILLIS],
            place < calls.length ? calls[place] : null),
        high(numberAndFlags),
        table,
        keys.get(place),
        (numberAndFlags & DELETED) != 0,
        (numberAndFlags & APPENDED) != 0,
        valueArrays[place],
        high(offsetAndLength),
        (int) offsetAndLength);
  }

  KeyColumn keys() {
    return keys;
  }

  /** Those with these sequence numbers. */
  SpanRows within(Range<Long> seqnos) {
    if (isEmpty() || (seqnos.contains(getFirst().seqno()) && seqnos.contains(getLast().seqno()))) {
      return this;
    }
    var some = new SpanRows(table);
    stream().filter(row -> seqnos.contains(row.seqno())).forEach(some::append);
    return some;
  }

  /** What the arrays take, without the values that are still in their entries. */
  long heapBytes() {
    return copiedBytes
        + keys.heapBytes()
        + (long) Long.BYTES * (cells.length + valueArrays.length + calls.length);
  }

  private void note(
      LoggedTransaction transaction, int number, int flags, byte[] value, int offset, int length) {
    int place = size();
    if (place == valueArrays.length) {
      valueArrays = Arrays.copyOf(valueArrays, Math.max(16, 2 * place));
      cells = Arrays.copyOf(cells, CELLS * valueArrays.length);
    }
    int at = CELLS * place;
    cells[at + TERM] = transaction.id().term();
    cells[at + SEQNO] = transaction.id().seqno();
    cells[at + MILLIS] = transaction.millis();
    cells[at + NUMBER_AND_FLAGS] = both(number, flags);
    cells[at + OFFSET_AND_LENGTH] = both(offset, length);
    valueArrays[place] = value;
    if (transaction.call() != null) {
      calls = place < calls.length ? calls : Arrays.copyOf(calls, valueArrays.length);
      calls[place] = transaction.call();
    }
  }

  private static long both(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  private static int high(long both) {
    return (int) (both >>> Integer.SIZE);
  }
}
