package io.tidemark.store.data.batch;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.Limits;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  /** Bounds the search for a known space. A space that is not found is simply defined again. */
  private static final int SPACES_SEARCHED = 32;

  /** A shorter part of a key gains nothing by a code. */
  private static final int SHORTEST_NAME = 3;

  /** As a signed number, a counter below this takes fewer bytes than its own eight. */
  private static final long COUNTER_LIMIT = 1L << 48;

  private final ByteWriter out = new ByteWriter(64 << 10);
  private final List<byte[]> spaces = new ArrayList<>();

  // Of the spaces that are searched, each at its number modulo how many those are.
  private final long[] spaceHeads = new long[SPACES_SEARCHED];
  private final int[] spaceLengths = new int[SPACES_SEARCHED];

  private final NameCodes names = new NameCodes();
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
    write(ByteSlice.of(key), ByteSlice.of(value));
  }

  public void write(ByteSlice key, ByteSlice value) {
    putWrite(0, key, key.end(), value);
  }

  /** Writes a key that was absent. */
  public void insert(byte[] key, byte @Nullable [] value) {
    insert(ByteSlice.of(key), ByteSlice.of(value));
  }

  public void insert(ByteSlice key, ByteSlice value) {
    if (key.firstByte() == Family.RECORD.code()
        && Stamp.seqno(key.array(), key.end()) == firstSeqno + count
        && Stamp.number(key.array(), key.end()) == appended) {
      appended++;
      putWrite(BatchFormat.STAMPED, key, key.end() - Stamp.BYTES, value);
    } else {
      putWrite(BatchFormat.PRIOR_ABSENT, key, key.end(), value);
    }
  }

  /** Writes a key that held {@code prior}, or was absent if that is null. */
  public void replace(byte[] key, byte @Nullable [] value, @Nullable Versioned prior) {
    replace(ByteSlice.of(key), ByteSlice.of(value), VersionSlice.of(prior));
  }

  public void replace(ByteSlice key, ByteSlice value, VersionSlice prior) {
    if (prior.isAbsent()) {
      insert(key, value);
      return;
    }
    long age = firstSeqno + count - prior.seqno();
    if (age < FRESH_VERSIONS || (isCounter(value) && prior.length() != Long.BYTES)) {
      write(key, value);
    } else if (isCounter(value)) {
      putWrite(BatchFormat.PRIOR_PATCH, key, key.end(), value);
      out.putNumber(term - prior.term()).putNumber(age);
      out.putSigned(value.asLong() - prior.asLong());
    } else {
      int head = sharedHead(value, prior);
      int tail = sharedTail(value, prior, Math.min(value.length(), prior.length()) - head);
      int middle = prior.length() - head - tail;
      if (middle > LONGEST_PATCH) {
        write(key, value);
        return;
      }
      putWrite(BatchFormat.PRIOR_PATCH, key, key.end(), value);
      out.putNumber(term - prior.term()).putNumber(age);
      out.putNumber(head).putNumber(tail).putSized(prior.array(), prior.offset() + head, middle);
    }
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

  public TxBatch seal() {
    Check.that(out.size() > 0, "a batch is begun before it is sealed");
    TxBatch batch = new TxBatch(term, firstSeqno, count, out.toArray());
    out.truncate(0);
    count = 0;
    return batch;
  }

  private void putWrite(int priorTag, ByteSlice key, int keyEnd, ByteSlice value) {
    int kind =
        value.isAbsent()
            ? BatchFormat.DELETE
            : isCounter(value) ? BatchFormat.COUNTER : BatchFormat.PUT;
    putKey(key.array(), key.offset() + putSpace(priorTag | kind, key), keyEnd);
    if (kind == BatchFormat.COUNTER) {
      out.putSigned(value.asLong());
    } else if (kind == BatchFormat.PUT) {
      out.putSized(value);
    }
  }

  /** Writes the tag and the key's space, and returns how many bytes of the key that covers. */
  private int putSpace(int tag, ByteSlice key) {
    byte[] array = key.array();
    int from = key.offset();
    long head = Words.head(array, from, key.length());
    for (int i = Math.max(0, spaces.size() - SPACES_SEARCHED); i < spaces.size(); i++) {
      int length = spaceLengths[i % SPACES_SEARCHED];
      if ((head & Words.mask(length)) == spaceHeads[i % SPACES_SEARCHED]
          && key.length() >= length
          && array[from + length - 1] == 0 // Tells apart most names that begin alike.
          && (length <= Long.BYTES
              || Arrays.equals(spaces.get(i), 0, length, array, from, from + length))) {
        putTag(tag, i);
        return length;
      }
    }
    int length = Space.prefixLength(array, from);
    putTag(tag, spaces.size());
    out.putSized(array, from, length);
    spaceHeads[spaces.size() % SPACES_SEARCHED] = head & Words.mask(length);
    spaceLengths[spaces.size() % SPACES_SEARCHED] = length;
    spaces.add(Arrays.copyOfRange(array, from, from + length));
    return length;
  }

  private void putTag(int tag, int space) {
    out.putByte(tag | Math.min(space, BatchFormat.LONG_TABLE) << BatchFormat.TABLE_SHIFT);
    if (space >= BatchFormat.LONG_TABLE) {
      out.putNumber(space - BatchFormat.LONG_TABLE);
    }
  }

  private void putKey(byte[] key, int from, int end) {
    int at = from;
    for (int parts = 0; parts < BatchFormat.NAMES_IN_KEY; parts++) {
      int length = partLength(key, at, end);
      if (length < SHORTEST_NAME) {
        break;
      }
      int code = names.find(out.array(), key, at, length);
      if (code != NameCodes.UNKNOWN) {
        out.putNumber(2L * code + 1);
      } else if (names.isFull()) {
        break;
      } else {
        out.putNumber(2L * names.next() + 1);
        spell(key, at, length);
      }
      at += length + 1;
    }
    out.putNumber(2L * (end - at)).put(key, at, end - at);
  }

  private void putName(ByteSlice name) {
    int code = names.find(out.array(), name.array(), name.offset(), name.length());
    out.putNumber(code == NameCodes.UNKNOWN ? names.next() : code);
    if (code == NameCodes.UNKNOWN) {
      spell(name.array(), name.offset(), name.length());
    }
  }

  private void spell(byte[] name, int offset, int length) {
    out.putSized(name, offset, length);
    names.add(out.size() - length, length);
  }

  /** How many bytes come before the next slash, or zero if they are too many for a name. */
  private static int partLength(byte[] key, int from, int end) {
    int slash = Words.indexOf(key, (byte) '/', from, Math.min(end, from + Limits.NAME_CHARS + 1));
    return slash < 0 ? 0 : slash - from;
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
