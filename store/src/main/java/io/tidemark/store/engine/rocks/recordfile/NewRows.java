package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.api.Check;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.rocks.recordformat.Place;
import io.tidemark.store.engine.rocks.recordformat.RecordRow;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * The rows that some consecutive transactions append to the record's files, and which of those
 * transactions seal a period. One thread fills it, and another may then read it. It is reused.
 */
public final class NewRows {
  private static final byte[] HORIZON = Space.of(Horizon.TABLE).key(Horizon.KEY);
  private static final byte RECORD = Family.RECORD.code();
  private static final int KEPT_BYTES = 1 << 20;

  // An entry's numbers. One with no text stands for a seal.
  private static final int TERM = 0;
  private static final int STAMP = 1;
  private static final int ENDS = 2;
  private static final int NUMBERS = 3;

  private final LongSupplier filesAfter;
  private ByteWriter texts = new ByteWriter(256);
  private long[] entries = new long[4 * NUMBERS];
  private int count;

  /** Takes only rows after the sequence number that it is given. */
  public NewRows(LongSupplier filesAfter) {
    this.filesAfter = filesAfter;
  }

  /** Is shown each write in commit order, and says whether it has taken it. */
  public boolean takes(long term, BatchReader write) {
    byte[] key = write.keyArray();
    int length = write.keyLength();
    if (key[0] != RECORD) {
      if (key[0] == HORIZON[0] && Arrays.equals(key, 0, length, HORIZON, 0, HORIZON.length)) {
        add(term, Place.stamp(write.seqno(), 0), texts.size());
      }
      return false;
    }
    if (write.seqno() <= filesAfter.getAsLong()) {
      return false;
    }
    Check.that(
        Stamp.seqno(key, length) == write.seqno() && !write.isDelete(),
        "the record takes only appends",
        term,
        write.seqno());
    int ownerEnd = texts.put(key, 0, length - Stamp.BYTES + 1).size();
    texts.put(write.valueArray(), write.valueOffset(), write.valueLength());
    add(term, Place.stamp(write.seqno(), Stamp.number(key, length)), ownerEnd);
    return true;
  }

  /** About how much memory the rows take. */
  public long bytes() {
    return texts.size() + (long) count * NUMBERS * Long.BYTES;
  }

  /** Empties it. It keeps its arrays, unless it has used little of them. */
  public void clear() {
    if (count > 0 && texts.array().length > Math.max(4L * texts.size(), KEPT_BYTES)) {
      texts = new ByteWriter(2 * texts.size());
      entries = new long[2 * count * NUMBERS];
    }
    texts.truncate(0);
    count = 0;
  }

  int count() {
    return count;
  }

  long seqno(int entry) {
    return Place.seqnoOf(entries[entry * NUMBERS + STAMP]);
  }

  boolean endsTransaction(int entry) {
    return entry + 1 == count || seqno(entry + 1) > seqno(entry);
  }

  /** Points a row at an entry, unless that is a seal. */
  boolean load(int entry, RecordRow into) {
    int at = entry * NUMBERS;
    int start = entry == 0 ? 0 : (int) entries[at - NUMBERS + ENDS];
    long ends = entries[at + ENDS];
    into.setId(entries[at + TERM], seqno(entry), Place.numberOf(entries[at + STAMP]));
    into.setText(texts.array(), start, (int) (ends >>> Integer.SIZE), (int) ends);
    return (int) ends > start;
  }

  private void add(long term, long stamp, int ownerEnd) {
    int at = count++ * NUMBERS;
    if (at == entries.length) {
      entries = Arrays.copyOf(entries, 2 * at);
    }
    entries[at + TERM] = term;
    entries[at + STAMP] = stamp;
    entries[at + ENDS] = (long) ownerEnd << Integer.SIZE | texts.size();
  }
}
