package io.tidemark.store.data.batch;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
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

  private final ByteWriter out = new ByteWriter(64 << 10);
  private final NameCodes spaces = new NameCodes();

  private final NameCodes names = new NameCodes();
  private final Appends.Builder appends = new Appends.Builder();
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
    boolean hasId = envelope.packedId.length() > 0;
    boolean hasBody = body.length() > 0;
    out.putByte(
        verdict.code() << BatchFormat.VERDICT_SHIFT
            | (hasId ? BatchFormat.HAS_REQUEST_ID : 0)
            | (hasBody ? BatchFormat.HAS_BODY : 0));
    out.putSigned(envelope.millis - wallMillis);
    out.putByte(envelope.role);
    putName(envelope.caller);
    putName(envelope.procedure);
    if (hasId) {
      out.putSized(envelope.packedId).putLong(envelope.fingerprint);
    }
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
    } else if (isCounter(value)) {
      boolean tellsPrior = age >= FRESH_VERSIONS && prior.length() == Long.BYTES;
      long counter = value.asLong();
      putKey(
          BatchFormat.COUNTER | (tellsPrior ? BatchFormat.PRIOR_PATCH : 0), key, shape, key.end());
      putErratic(counter);
      listCounter(key, value);
      if (tellsPrior) {
        out.putNumber(term - prior.term()).putErraticNumber(age);
        putErratic(counter - prior.asLong());
      }
    } else if (age < FRESH_VERSIONS) {
      write(key, shape, value);
    } else {
      patch(key, shape, value, prior, age);
    }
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
    if (isCounter(value)) {
      putKey(priorTag | BatchFormat.COUNTER, key, shape, keyEnd);
      putErratic(value.asLong());
      listCounter(key, value);
    } else if (value.isAbsent()) {
      putKey(priorTag | BatchFormat.DELETE, key, shape, keyEnd);
    } else {
      putKey(priorTag | BatchFormat.PUT, key, shape, keyEnd);
      out.putSized(value);
      if (Appends.isAppend(key, firstSeqno + count)) {
        appends.add(key, out.size() - value.length(), value.length());
      }
    }
  }

  private void listCounter(ByteSlice key, ByteSlice value) {
    if (Appends.isAppend(key, firstSeqno + count)) {
      appends.add(key, value);
    }
  }

  /** Writes the tag, the key's space, and the key up to {@code end}. */
  private void putKey(int tag, ByteSlice key, int shape, int end) {
    byte[] array = key.array();
    int at = key.offset();
    int spaceLength = shape & 0xFF;
    int space = spaces.find(out, array, at, spaceLength);
    if (space == NameCodes.UNKNOWN) {
      putTag(tag, spaces.next());
      spell(spaces, array, at, spaceLength);
    } else {
      putTag(tag, space);
    }
    at += spaceLength;
    for (int lengths = shape >>> Byte.SIZE; lengths != 0; lengths >>>= Byte.SIZE) {
      int length = lengths & 0xFF;
      int code = names.find(out, array, at, length);
      if (code != NameCodes.UNKNOWN) {
        out.putNumber(2L * code + 1);
      } else if (names.isFull()) {
        break;
      } else {
        out.putNumber(2L * names.next() + 1);
        spell(names, array, at, length);
      }
      at += length + 1;
    }
    out.putNumber(2L * (end - at)).put(array, at, end - at);
  }

  private void putTag(int tag, int space) {
    out.putByte(tag | Math.min(space, BatchFormat.LONG_TABLE) << BatchFormat.TABLE_SHIFT);
    if (space >= BatchFormat.LONG_TABLE) {
      out.putNumber(space - BatchFormat.LONG_TABLE);
    }
  }

  private void putName(ByteSlice name) {
    int code = names.find(out, name.array(), name.offset(), name.length());
    out.putNumber(code == NameCodes.UNKNOWN ? names.next() : code);
    if (code == NameCodes.UNKNOWN) {
      spell(names, name.array(), name.offset(), name.length());
    }
  }

  private void spell(NameCodes codes, byte[] name, int offset, int length) {
    codes.add(out.putSized(name, offset, length), length);
  }

  /** Writes a signed number whose length the processor could not guess. */
  private void putErratic(long value) {
    out.putErraticNumber(value << 1 ^ value >> 63);
  }

  private static int shapeOf(byte[] key) {
    return KeyShape.of(ByteSlice.of(key));
  }

  private static boolean isCounter(ByteSlice value) {
    return value.length() == Long.BYTES
        && value.asLong() < COUNTER_LIMIT
        && value.asLong() > -COUNTER_LIMIT;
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
