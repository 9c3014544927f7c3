package io.tidemark.store.txn.oracle;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.Limits;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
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
 * <p>A null value deletes. Prefer {@link #insert} and {@link #replace} to {@link #write} whenever
 * the key's state just before this transaction is known for certain.
 */
public final class OldBatchWriter {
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

  private static final byte[] NOTHING = new byte[0];

  private final ByteWriter out = new ByteWriter(64 << 10);
  private final List<byte[]> spaces = new ArrayList<>();

  // Of the spaces that are searched, each at its number modulo how many those are.
  private final long[] spaceHeads = new long[SPACES_SEARCHED];
  private final int[] spaceLengths = new int[SPACES_SEARCHED];

  private final OldNameCodes names = new OldNameCodes();
  private long term;
  private long firstSeqno;
  private long wallMillis;
  private int count;

  /** How many rows the open transaction has appended. */
  private int appended;

  /** Starts a batch, dropping any that was not sealed. Envelopes' times count from this one. */
  public void begin(long batchTerm, long batchFirstSeqno, long batchMillis) {
    start(batchTerm, batchFirstSeqno, batchMillis);
    out.putByte(OldBatchFormat.VERSION).putNumber(batchMillis);
  }

  /**
   * The same, for a batch whose time is its transactions' date in the ledger's order.
   *
   * @param storesDate whether readers are to make the row of the latest date from it
   */
  public void beginDated(
      long batchTerm, long batchFirstSeqno, long dateMillis, boolean storesDate) {
    start(batchTerm, batchFirstSeqno, dateMillis);
    out.putByte(OldBatchFormat.DATED_VERSION).putNumber(2 * dateMillis + (storesDate ? 1 : 0));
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
    Bytes id = envelope.packedId();
    out.putByte(
        verdict.code() << OldBatchFormat.VERDICT_SHIFT
            | (id.isEmpty() ? 0 : OldBatchFormat.HAS_REQUEST_ID)
            | (body.isEmpty() ? 0 : OldBatchFormat.HAS_BODY));
    out.putSigned(envelope.millis() - wallMillis);
    out.putByte(Envelope.codeOf(envelope.caller().role()));
    putName(envelope.caller().name());
    putName(envelope.procedure());
    if (!id.isEmpty()) {
      out.putSized(id.array(), 0, id.length()).putLong(envelope.fingerprint());
    }
    if (!body.isEmpty()) {
      out.putSized(body.array(), 0, body.length());
    }
  }

  /** Writes a key whose earlier state is not known. */
  public void write(byte[] key, byte @Nullable [] value) {
    putWrite(0, key, key.length, value);
  }

  /** Writes a key that was absent. */
  public void insert(byte[] key, byte @Nullable [] value) {
    if (key[0] == Family.RECORD.code()
        && Stamp.seqno(key, key.length) == firstSeqno + count
        && Stamp.number(key, key.length) == appended) {
      appended++;
      putWrite(OldBatchFormat.STAMPED, key, key.length - Stamp.BYTES, value);
    } else {
      putWrite(OldBatchFormat.PRIOR_ABSENT, key, key.length, value);
    }
  }

  /** Writes a key that held {@code prior}, or was absent if that is null. */
  public void replace(byte[] key, byte @Nullable [] value, @Nullable Versioned prior) {
    if (prior == null) {
      insert(key, value);
      return;
    }
    long age = firstSeqno + count - prior.seqno();
    byte[] now = value == null ? NOTHING : value;
    byte[] before = prior.value();
    if (age < FRESH_VERSIONS || (isCounter(now) && before.length != Long.BYTES)) {
      write(key, value);
    } else if (isCounter(now)) {
      putWrite(OldBatchFormat.PRIOR_PATCH, key, key.length, value);
      out.putNumber(term - prior.term()).putNumber(age);
      out.putSigned(numberIn(now) - numberIn(before));
    } else {
      int mismatch = Arrays.mismatch(now, before);
      int head = mismatch < 0 ? now.length : mismatch;
      int tail = sharedTail(now, before, Math.min(now.length, before.length) - head);
      int middle = before.length - head - tail;
      if (middle > LONGEST_PATCH) {
        write(key, value);
        return;
      }
      putWrite(OldBatchFormat.PRIOR_PATCH, key, key.length, value);
      out.putNumber(term - prior.term()).putNumber(age);
      out.putNumber(head).putNumber(tail).putSized(before, head, middle);
    }
  }

  public void endTransaction() {
    out.putByte(OldBatchFormat.END);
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

  private void putWrite(int priorTag, byte[] key, int keyEnd, byte @Nullable [] value) {
    int kind =
        value == null
            ? OldBatchFormat.DELETE
            : isCounter(value) ? OldBatchFormat.COUNTER : OldBatchFormat.PUT;
    putKey(key, putSpace(priorTag | kind, key), keyEnd);
    if (value != null && kind == OldBatchFormat.COUNTER) {
      out.putSigned(numberIn(value));
    } else if (value != null) {
      out.putSized(value, 0, value.length);
    }
  }

  /** Writes the tag and the key's space, and returns how many bytes of the key that covers. */
  private int putSpace(int tag, byte[] key) {
    long head = Words.head(key, 0, key.length);
    for (int i = Math.max(0, spaces.size() - SPACES_SEARCHED); i < spaces.size(); i++) {
      int length = spaceLengths[i % SPACES_SEARCHED];
      if ((head & Words.mask(length)) == spaceHeads[i % SPACES_SEARCHED]
          && key.length >= length
          && (length <= Long.BYTES || Arrays.equals(spaces.get(i), 0, length, key, 0, length))) {
        putTag(tag, i);
        return length;
      }
    }
    int length = Space.prefixLength(key, 0);
    putTag(tag, spaces.size());
    out.putSized(key, 0, length);
    spaceHeads[spaces.size() % SPACES_SEARCHED] = head & Words.mask(length);
    spaceLengths[spaces.size() % SPACES_SEARCHED] = length;
    spaces.add(Arrays.copyOf(key, length));
    return length;
  }

  private void putTag(int tag, int space) {
    out.putByte(tag | Math.min(space, OldBatchFormat.LONG_TABLE) << OldBatchFormat.TABLE_SHIFT);
    if (space >= OldBatchFormat.LONG_TABLE) {
      out.putNumber(space - OldBatchFormat.LONG_TABLE);
    }
  }

  private void putKey(byte[] key, int from, int end) {
    int at = from;
    for (int parts = 0; parts < OldBatchFormat.NAMES_IN_KEY; parts++) {
      int length = partLength(key, at, end);
      if (length < SHORTEST_NAME) {
        break;
      }
      int code = names.find(out.array(), key, at, length);
      if (code != OldNameCodes.UNKNOWN) {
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

  private void putName(String name) {
    byte[] text = name.getBytes(US_ASCII);
    int code = names.find(out.array(), text, 0, text.length);
    out.putNumber(code == OldNameCodes.UNKNOWN ? names.next() : code);
    if (code == OldNameCodes.UNKNOWN) {
      spell(text, 0, text.length);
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

  private static boolean isCounter(byte[] value) {
    return value.length == Long.BYTES
        && numberIn(value) < COUNTER_LIMIT
        && numberIn(value) > -COUNTER_LIMIT;
  }

  private static long numberIn(byte[] counter) {
    return (long) ByteWriter.LONG.get(counter, 0);
  }

  private static int sharedTail(byte[] first, byte[] second, int most) {
    int shared = 0;
    while (shared < most
        && first[first.length - 1 - shared] == second[second.length - 1 - shared]) {
      shared++;
    }
    return shared;
  }
}
