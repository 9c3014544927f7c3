package io.tidemark.store.data.batch;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds batches, one after another: {@link #begin}; then for each transaction {@link #describe},
 * its writes and {@link #endTransaction}; then {@link #seal}. A transaction writes each key at most
 * once.
 *
 * <p>A null or absent value deletes. The sequencer gives slices, and so makes no garbage. Prefer
 * {@link #insert} and {@link #replace} to {@link #write} whenever the key's state just before this
 * transaction is known for certain.
 */
public final class BatchWriter {
  /** A prior that differs by more is cheaper for replicas to read than to be sent. */
  private static final int LONGEST_PATCH = 64;

  /** Replicas still have a value this young at hand. */
  private static final int FRESH_VERSIONS = 4096;

  /** As a signed number, a counter below this takes fewer bytes than its own eight. */
  private static final long COUNTER_LIMIT = 1L << 48;

  /**
   * What a key or an envelope may take besides its own bytes, with the numbers that follow it, and
   * with what {@link Words#append} overwrites.
   */
  private static final int SPARE_BYTES = 16 * ByteWriter.LONGEST_NUMBER;

  private final ByteWriter out = new ByteWriter(64 << 10);
  private final NameCodes spaces = new NameCodes();

  private final NameCodes names = new NameCodes();
  private final Appends.Builder appends = new Appends.Builder();
  private final CounterVersion priorCounter = new CounterVersion();
  private long term;
  private long firstSeqno;
  private long wallMillis;
  private int count;

  /** How many rows the open transaction has appended. */
  private int appended;

  /** Starts a batch, dropping any that was not sealed. Envelopes' times count from this one. */
  public void begin(long batchTerm, long batchFirstSeqno, long batchMillis) {
    start(batchTerm, batchFirstSeqno, batchMillis);
    out.putByte(BatchFormat.VERSION).putNumber(batchMillis);
  }

  /**
   * The same, for a batch whose time is its transactions' date in the ledger's order.
   *
   * @param storesDate whether readers are to make the row of the latest date from it
   */
  public void beginDated(
      long batchTerm, long batchFirstSeqno, long dateMillis, boolean storesDate) {
    start(batchTerm, batchFirstSeqno, dateMillis);
    out.putByte(BatchFormat.DATED_VERSION).putNumber(2 * dateMillis + (storesDate ? 1 : 0));
  }

  private void start(long batchTerm, long batchFirstSeqno, long batchMillis) {
    term = batchTerm;
    firstSeqno = batchFirstSeqno;
    wallMillis = batchMillis;
    count = 0;
    appended = 0;
    spaces.clear();
    names.clear();
    appends.clear();
    out.truncate(0);
  }

  /**
   * Starts a transaction with its envelope and outcome. If it has a request ID, readers make the
   * request's rows from these, so do not write them.
   */
  public void describe(Envelope envelope, Verdict verdict, Bytes body) {
    describe(EnvelopeSlices.of(envelope), verdict, ByteSlice.of(body.array()));
  }

  public void describe(EnvelopeSlices envelope, Verdict verdict, ByteSlice body) {
    ByteSlice id = envelope.packedId;
    boolean hasId = id.length() > 0;
    boolean hasBody = body.length() > 0;
    byte[] bytes =
        out.withRoom(
            SPARE_BYTES + envelope.caller.length() + envelope.procedure.length() + id.length());
    int at = out.size();
    bytes[at] =
        (byte)
            (verdict.code() << BatchFormat.VERDICT_SHIFT
                | (hasId ? BatchFormat.HAS_REQUEST_ID : 0)
                | (hasBody ? BatchFormat.HAS_BODY : 0));
    at = putErratic(envelope.millis - wallMillis, bytes, at + 1);
    bytes[at] = (byte) envelope.role;
    at = putName(envelope.caller, bytes, at + 1);
    at = putName(envelope.procedure, bytes, at);
    if (hasId) {
      at = putSized(id.array(), id.offset(), id.length(), bytes, at);
      ByteWriter.LONG.set(bytes, at, envelope.fingerprint);
      at += Long.BYTES;
    }
    out.truncate(at);
    if (hasBody) {
      out.putSized(body);
    }
  }

  /** Writes a key whose earlier state is not known. */
  public void write(byte[] key, byte @Nullable [] value) {
    write(ByteSlice.of(key), shapeOf(key), ByteSlice.of(value));
  }

  /** Here and below, the shape is the key's {@link KeyShape}. */
  public void write(ByteSlice key, int shape, ByteSlice value) {
    putWrite(0, key, shape, key.end(), value);
  }

  /** Writes a key that was absent. */
  public void insert(byte[] key, byte @Nullable [] value) {
    insert(ByteSlice.of(key), shapeOf(key), ByteSlice.of(value));
  }

  public void insert(ByteSlice key, int shape, ByteSlice value) {
    if (key.firstByte() == Family.RECORD.code()
        && Stamp.seqno(key.array(), key.end()) == firstSeqno + count
        && Stamp.number(key.array(), key.end()) == appended) {
      appended++;
      putWrite(BatchFormat.STAMPED, key, shape, key.end() - Stamp.BYTES, value);
    } else {
      putWrite(BatchFormat.PRIOR_ABSENT, key, shape, key.end(), value);
    }
  }

  /** Writes a key that held {@code prior}, or was absent if that is null. */
  public void replace(byte[] key, byte @Nullable [] value, @Nullable Versioned prior) {
    replace(ByteSlice.of(key), shapeOf(key), ByteSlice.of(value), VersionSlice.of(prior));
  }

  public void replace(ByteSlice key, int shape, ByteSlice value, VersionSlice prior) {
    long age = firstSeqno + count - prior.seqno();
    if (prior.isAbsent()) {
      insert(key, shape, value);
    } else if (isCounter(value) && prior.length() == Long.BYTES) {
      priorCounter.set(prior);
      putCounter(key, shape, value.asLong(), priorCounter);
    } else if (isCounter(value)) {
      write(key, shape, value);
    } else if (age < FRESH_VERSIONS) {
      write(key, shape, value);
    } else {
      patch(key, shape, value, prior, age);
    }
  }

  /** The same for a value and a prior of eight bytes. */
  public void replaceCounter(ByteSlice key, int shape, long value, CounterVersion prior) {
    if (isCounter(value)) {
      putCounter(key, shape, value, prior);
    } else {
      var before = new Versioned(prior.term, prior.seqno, Bytes.ofLong(prior.number).array());
      replace(key, shape, ByteSlice.of(Bytes.ofLong(value).array()), VersionSlice.of(before));
    }
  }

  /**
   * Appends the open transaction's next row to a record table, and gives it its stamp.
   *
   * @param dateOffset where in the value the batch's time belongs, or negative if nowhere
   */
  public void append(ByteSlice unstamped, int shape, ByteSlice value, int dateOffset) {
    if (value.isAbsent() || value.length() == Long.BYTES) {
      appendCopy(unstamped, value, dateOffset);
      return;
    }
    int end = unstamped.end() - Stamp.BYTES;
    int length = value.length();
    byte[] bytes = out.withRoom(SPARE_BYTES + unstamped.length() + length);
    int at = putKey(BatchFormat.STAMPED | BatchFormat.PUT, unstamped, shape, end, bytes);
    at = ByteWriter.putErraticNumber(length, bytes, at);
    System.arraycopy(value.array(), value.offset(), bytes, at, length);
    if (dateOffset >= 0) {
      LedgerTime.writeDate(bytes, at + dateOffset, wallMillis);
    }
    out.truncate(at + length);
    appends.add(unstamped, firstSeqno + count, appended++, at, length);
  }

  /** For the rare value that the payload does not have as it is. */
  private void appendCopy(ByteSlice unstamped, ByteSlice value, int dateOffset) {
    byte[] copy = value.isAbsent() ? null : value.toArray();
    if (copy != null && dateOffset >= 0) {
      LedgerTime.writeDate(copy, dateOffset, wallMillis);
    }
    insert(Stamp.restamped(unstamped.toArray(), firstSeqno + count, appended), copy);
  }

  private void putCounter(ByteSlice key, int shape, long value, CounterVersion prior) {
    long age = firstSeqno + count - prior.seqno;
    boolean tellsPrior = age >= FRESH_VERSIONS;
    int tag = BatchFormat.COUNTER | (tellsPrior ? BatchFormat.PRIOR_PATCH : 0);
    byte[] bytes = out.withRoom(SPARE_BYTES + key.length());
    int at = putErratic(value, bytes, putKey(tag, key, shape, key.end(), bytes));
    if (tellsPrior) {
      at = ByteWriter.putNumber(term - prior.term, bytes, at);
      at = ByteWriter.putErraticNumber(age, bytes, at);
      at = putErratic(value - prior.number, bytes, at);
    }
    out.truncate(at);
    listCounter(key, value);
  }

  private void patch(ByteSlice key, int shape, ByteSlice value, VersionSlice prior, long age) {
    int head = sharedHead(value, prior);
    int tail = sharedTail(value, prior, Math.min(value.length(), prior.length()) - head);
    int middle = prior.length() - head - tail;
    if (middle > LONGEST_PATCH) {
      write(key, shape, value);
      return;
    }
    putWrite(BatchFormat.PRIOR_PATCH, key, shape, key.end(), value);
    out.putNumber(term - prior.term()).putNumber(age);
    out.putNumber(head).putNumber(tail).putSized(prior.array(), prior.offset() + head, middle);
  }

  public void endTransaction() {
    out.putByte(BatchFormat.END);
    count++;
    appended = 0;
  }

  /** The transactions ended since {@link #begin}; zero once they are sealed. */
  public int count() {
    return count;
  }

  public int sizeBytes() {
    return out.size();
  }

  /** The rows that the open batch has appended. They hold until the writer is next used. */
  public Appends appends() {
    return appends.peek(term, out.array());
  }

  public TxBatch seal() {
    Check.that(out.size() > 0, "a batch is begun before it is sealed");
    TxBatch batch = new TxBatch(term, firstSeqno, count, out.toArray());
    batch.appended().setPlain(appends.build(term, batch.payload()));
    out.truncate(0);
    appends.clear();
    count = 0;
    return batch;
  }

  private void putWrite(int priorTag, ByteSlice key, int shape, int keyEnd, ByteSlice value) {
    byte[] bytes = out.withRoom(SPARE_BYTES + key.length() + value.length());
    int kind =
        isCounter(value)
            ? BatchFormat.COUNTER
            : value.isAbsent() ? BatchFormat.DELETE : BatchFormat.PUT;
    int at = putKey(priorTag | kind, key, shape, keyEnd, bytes);
    if (kind == BatchFormat.COUNTER) {
      at = putErratic(value.asLong(), bytes, at);
      listCounter(key, value.asLong());
    } else if (kind == BatchFormat.PUT) {
      at = putSized(value.array(), value.offset(), value.length(), bytes, at);
      if (Appends.isAppend(key, firstSeqno + count)) {
        appends.add(key, at - value.length(), value.length());
      }
    }
    out.truncate(at);
  }

  private void listCounter(ByteSlice key, long value) {
    if (Appends.isAppend(key, firstSeqno + count)) {
      appends.add(key, ByteSlice.of(Bytes.ofLong(value).array()));
    }
  }

  /**
   * Writes the tag, the key's space, and the key up to {@code end}, after what the batch has. This
   * and the methods below are given an array that has room, and return where they stopped in it.
   */
  private int putKey(int tag, ByteSlice key, int shape, int end, byte[] bytes) {
    byte[] array = key.array();
    int from = key.offset();
    int at = out.size();
    int spaceLength = shape & 0xFF;
    int space = spaces.find(bytes, array, from, spaceLength);
    if (space != NameCodes.UNKNOWN && space < BatchFormat.LONG_TABLE) {
      bytes[at++] = (byte) (tag | space << BatchFormat.TABLE_SHIFT);
    } else {
      at = putRareSpace(tag, space, key, spaceLength, bytes);
    }
    from += spaceLength;
    for (int lengths = shape >>> Byte.SIZE; lengths != 0; lengths >>>= Byte.SIZE) {
      int length = lengths & 0xFF;
      int code = names.find(bytes, array, from, length);
      if (code != NameCodes.UNKNOWN) {
        at = putCode(2 * code + 1, bytes, at);
      } else if (names.isFull()) {
        break;
      } else {
        at = spell(names, array, from, length, bytes, putCode(2 * names.next() + 1, bytes, at));
      }
      from += length + 1;
    }
    at = ByteWriter.putNumber(2L * (end - from), bytes, at);
    Words.appendName(array, from, bytes, at, end - from);
    return at + end - from;
  }

  private int putRareSpace(int tag, int known, ByteSlice key, int length, byte[] bytes) {
    int space = known == NameCodes.UNKNOWN ? spaces.next() : known;
    int at = out.size();
    bytes[at++] = (byte) (tag | Math.min(space, BatchFormat.LONG_TABLE) << BatchFormat.TABLE_SHIFT);
    if (space >= BatchFormat.LONG_TABLE) {
      at = ByteWriter.putNumber(space - BatchFormat.LONG_TABLE, bytes, at);
    }
    return space == known ? at : spell(spaces, key.array(), key.offset(), length, bytes, at);
  }

  private int putName(ByteSlice name, byte[] bytes, int from) {
    int code = names.find(bytes, name.array(), name.offset(), name.length());
    if (code != NameCodes.UNKNOWN) {
      return putCode(code, bytes, from);
    }
    int at = ByteWriter.putNumber(names.next(), bytes, from);
    return spell(names, name.array(), name.offset(), name.length(), bytes, at);
  }

  /** Writes a number below 2^14, with no branch on whether it takes one byte or two. */
  private static int putCode(int code, byte[] bytes, int at) {
    int more = (0x7F - code) >>> (Integer.SIZE - 1);
    bytes[at] = (byte) (code | more << 7);
    bytes[at + 1] = (byte) (code >>> 7);
    return at + 1 + more;
  }

  private static int spell(
      NameCodes codes, byte[] name, int offset, int length, byte[] bytes, int at) {
    int end = putSized(name, offset, length, bytes, at);
    codes.add(bytes, end - length, length);
    return end;
  }

  private static int putSized(byte[] source, int offset, int length, byte[] bytes, int from) {
    int at = ByteWriter.putNumber(length, bytes, from);
    Words.append(source, offset, bytes, at, length);
    return at + length;
  }

  /** Writes a signed number whose length the processor could not guess. */
  private static int putErratic(long value, byte[] bytes, int at) {
    return ByteWriter.putErraticNumber(value << 1 ^ value >> 63, bytes, at);
  }

  private static int shapeOf(byte[] key) {
    return KeyShape.of(ByteSlice.of(key));
  }

  private static boolean isCounter(ByteSlice value) {
    return value.length() == Long.BYTES && isCounter(value.asLong());
  }

  private static boolean isCounter(long value) {
    return value < COUNTER_LIMIT && value > -COUNTER_LIMIT;
  }

  private static int sharedHead(ByteSlice first, ByteSlice second) {
    int mismatch =
        Arrays.mismatch(
            first.array(),
            first.offset(),
            first.end(),
            second.array(),
            second.offset(),
            second.end());
    return mismatch < 0 ? first.length() : mismatch;
  }

  private static int sharedTail(ByteSlice first, ByteSlice second, int most) {
    int shared = 0;
    while (shared < most
        && first.array()[first.end() - 1 - shared] == second.array()[second.end() - 1 - shared]) {
      shared++;
    }
    return shared;
  }
}
