package io.tidemark.store.data.batch;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Walks a batch in order. Call {@link #open}, and then {@link #next} for every write until it says
 * no; or {@link #nextTransaction}, and {@link #nextWrite} within each. The rows that remember a
 * request come as its transaction's first writes, after that of a new date. Reuse one reader for
 * many batches. Malformed bytes are a {@link FormatException}.
 */
public final class BatchReader {
  /** What a write says about the state that it replaced. */
  public enum Prior {
    UNKNOWN,
    ABSENT,
    PRESENT
  }

  /** What the open transaction has yet to give. */
  private enum Next {
    DATE_ROW,
    REQUEST_ROW,
    RESULT_ROW,
    WRITE,
    NOTHING
  }

  private static final int FAMILIES = Family.values().length;
  private static final int COUNTERS_BYTES = 2048;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MOST_PREFETCHED_BYTES = 512 << 10;

  private final ByteReader in = new ByteReader();
  private final Slices spaces = new Slices();
  private final Slices names = new Slices();
  private final EnvelopeReader envelope = new EnvelopeReader(names);

  /** The {@link #spaceIndex} of each of {@link #spaces}. */
  private int[] indexOfSpace = new int[16];

  /** One more than the {@link #spaceIndex} of each family's rows that come from envelopes. */
  private final int[] indexOfDerived = new int[FAMILIES];

  private int indexes;
  private boolean isFirstVersion;
  private boolean isDated;
  private boolean owesDateRow;
  private long term;
  private long seqno;
  private long lastSeqno;
  private long wallMillis;
  private long latestMillis;
  private Next next = Next.NOTHING;
  private boolean hasEnvelope;
  private int appended;

  private byte[] key = new byte[256];
  private int keyLength;
  private int space;
  private int tag;
  private byte[] valueArray = Bytes.EMPTY.array();
  private int valueOffset;
  private int valueLength;

  /** Counters' values, widened. It is replaced when full, so that a caller may keep a value. */
  private byte[] counters = Bytes.EMPTY.array();

  private int countersUsed;

  private long priorTerm;
  private long priorSeqno;
  private long priorCounter;
  private int priorHead;
  private int priorTail;
  private int priorMiddleOffset;
  private int priorMiddleLength;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private int prefetchSink;

  /** The batch without its transactions after {@code lastSeqno}, which is one of its own. */
  public static TxBatch prefix(TxBatch batch, long lastSeqno) {
    BatchReader reader = new BatchReader().open(batch);
    while (reader.seqno < lastSeqno && reader.nextTransaction()) {
      reader.skipWrites();
    }
    int count = (int) (lastSeqno - batch.firstSeqno() + 1);
    byte[] payload = Arrays.copyOf(batch.payload(), reader.in.position());
    return new TxBatch(batch.term(), batch.firstSeqno(), count, payload);
  }

  public BatchReader open(TxBatch batch) {
    in.reset(batch.payload(), 0, batch.payload().length);
    spaces.clear();
    names.clear();
    Arrays.fill(indexOfDerived, 0);
    indexes = 0;
    term = batch.term();
    lastSeqno = batch.lastSeqno();
    seqno = lastSeqno;
    next = Next.NOTHING;
    wallMillis = 0;
    latestMillis = 0;
    isDated = false;
    owesDateRow = false;
    if (in.remaining() > 0) {
      int version = in.getByte();
      isFirstVersion = version == BatchFormat.FIRST_VERSION;
      isDated = version == BatchFormat.DATED_VERSION;
      if (version != BatchFormat.VERSION && !isFirstVersion && !isDated) {
        throw new FormatException(
            "batch %s has format %d, and this release reads formats %d to %d"
                .formatted(
                    batch.last(), version, BatchFormat.FIRST_VERSION, BatchFormat.DATED_VERSION));
      }
      seqno = batch.firstSeqno() - 1;
      long time = in.getNumber();
      wallMillis = isDated ? time >>> 1 : time;
      owesDateRow = isDated && (time & 1) == 1;
    }
    return this;
  }

  /**
   * Opens a batch that is no longer in the processor's cache, and first fetches it. Decoding would
   * otherwise wait for one cache line after another.
   */
  public BatchReader openCold(TxBatch batch) {
    byte[] payload = batch.payload();
    int touched = 0;
    for (int at = 0; at < Math.min(payload.length, MOST_PREFETCHED_BYTES); at += CACHE_LINE_BYTES) {
      touched += payload[at];
    }
    prefetchSink += touched;
    return open(batch);
  }

  /** Moves to the next write, of this transaction or a later one. */
  public boolean next() {
    while (!nextWrite()) {
      if (!nextTransaction()) {
        return false;
      }
    }
    return true;
  }

  /** Moves to the start of the next transaction. An empty payload has none. */
  public boolean nextTransaction() {
    skipWrites();
    if (seqno == lastSeqno) {
      if (in.remaining() > 0) {
        throw new FormatException("a batch holds more transactions than it counts");
      }
      return false;
    }
    seqno++;
    appended = 0;
    int first = in.remaining() == 0 ? BatchFormat.END : in.array()[in.position()];
    hasEnvelope =
        !isFirstVersion && first != BatchFormat.END && (first & BatchFormat.KIND_MASK) == 0;
    if (hasEnvelope) {
      envelope.read(in.getByte(), in, wallMillis);
      latestMillis = Math.max(latestMillis, envelope.millis());
    }
    next = owesDateRow ? Next.DATE_ROW : firstOwnWrite();
    owesDateRow = false;
    return true;
  }

  private Next firstOwnWrite() {
    return hasEnvelope && envelope.hasRequestId() ? Next.REQUEST_ROW : Next.WRITE;
  }

  /** At the start of a transaction, passes over the rows of its date and its request. */
  public void skipDerivedRows() {
    next = Next.WRITE;
  }

  /** Moves to this transaction's next write, if it has one. */
  public boolean nextWrite() {
    switch (next) {
      case DATE_ROW -> {
        derive(BatchFormat.DATE_KEY.array(), Bytes.ofLong(wallMillis).array(), 0, Long.BYTES);
        tag = BatchFormat.PUT; // Its prior is not known.
        next = firstOwnWrite();
      }
      case REQUEST_ROW -> {
        byte[] row = envelope.requestRow(seqno);
        derive(envelope.requestKey(), row, 0, row.length);
        next = envelope.bodyLength() > RequestRow.LONGEST_BODY ? Next.RESULT_ROW : Next.WRITE;
      }
      case RESULT_ROW -> {
        derive(RequestKeys.result(seqno), in.array(), envelope.bodyOffset(), envelope.bodyLength());
        next = Next.WRITE;
      }
      case WRITE -> {
        if (readTag()) {
          readWrite(readSpace());
        }
      }
      case NOTHING -> {}
    }
    return next != Next.NOTHING;
  }

  /**
   * Moves to this transaction's next write in one family, if it has one. That passes over the rows
   * of its date and its request, and is far quicker than reading every write.
   */
  public boolean nextWriteIn(Family family) {
    while (next != Next.NOTHING && readTag()) {
      int known = readSpace();
      if (in.array()[spaces.offset(known)] == family.code()) {
        readWrite(known);
        return true;
      }
      skipWrite();
    }
    return false;
  }

  /**
   * Whether {@link #wallMillis} is the date of all its transactions, which never falls in a log.
   */
  public boolean isDated() {
    return isDated;
  }

  /** The time at which the batch began, or zero for an empty payload. */
  public long wallMillis() {
    return wallMillis;
  }

  /** The latest time that one of the batch's transactions so far saw, or zero. */
  public long latestMillis() {
    return latestMillis;
  }

  /** The transaction that the reader is in. */
  public long seqno() {
    return seqno;
  }

  /** That transaction's envelope. It has none if release 0.1.0 or a restore wrote it. */
  public @Nullable Envelope envelope() {
    return hasEnvelope ? envelope.copy() : null;
  }

  /** This and {@link #body} give the outcome of a transaction that has an envelope. */
  public Verdict verdict() {
    return envelope.verdict();
  }

  public Bytes body() {
    int from = envelope.bodyOffset();
    return Bytes.wrap(Arrays.copyOfRange(in.array(), from, from + envelope.bodyLength()));
  }

  /** Holds the stored key from index zero to {@link #keyLength}, until the next write. */
  public byte[] keyArray() {
    return key;
  }

  public int keyLength() {
    return keyLength;
  }

  /**
   * Numbers the batch's spaces from zero, as they first appear. One may get several numbers. A
   * caller that skips writes may find numbers skipped too.
   */
  public int spaceIndex() {
    return space;
  }

  public byte[] copyKey() {
    return Arrays.copyOf(key, keyLength);
  }

  public boolean isDelete() {
    return (tag & BatchFormat.KIND_MASK) == BatchFormat.DELETE;
  }

  /** The array in which the value lies. Those bytes of it never change. */
  public byte[] valueArray() {
    return valueArray;
  }

  public int valueOffset() {
    return valueOffset;
  }

  public int valueLength() {
    return valueLength;
  }

  /** The value, or null for a delete. */
  public byte @Nullable [] copyValue() {
    return isDelete()
        ? null
        : Arrays.copyOfRange(valueArray, valueOffset, valueOffset + valueLength);
  }

  public Prior prior() {
    return switch (tag & BatchFormat.PRIOR_MASK) {
      case 0 -> Prior.UNKNOWN;
      case BatchFormat.PRIOR_PATCH -> Prior.PRESENT;
      default -> Prior.ABSENT;
    };
  }

  /** This and the next three describe a {@link Prior#PRESENT} prior. */
  public long priorTerm() {
    return priorTerm;
  }

  public long priorSeqno() {
    return priorSeqno;
  }

  public int priorLength() {
    return isCounter() ? Long.BYTES : priorHead + priorMiddleLength + priorTail;
  }

  public void copyPriorValue(byte[] target, int offset) {
    if (isCounter()) {
      ByteWriter.LONG.set(target, offset, priorCounter);
    } else {
      byte[] payload = in.array();
      int tailOffset = offset + priorHead + priorMiddleLength;
      System.arraycopy(payload, valueOffset, target, offset, priorHead);
      System.arraycopy(payload, priorMiddleOffset, target, offset + priorHead, priorMiddleLength);
      System.arraycopy(
          payload, valueOffset + valueLength - priorTail, target, tailOffset, priorTail);
    }
  }

  private void skipWrites() {
    while (next != Next.NOTHING) {
      next = Next.WRITE;
      var _ = nextWrite();
    }
  }

  private boolean isCounter() {
    return (tag & BatchFormat.KIND_MASK) == BatchFormat.COUNTER;
  }

  private void derive(byte[] rowKey, byte[] array, int offset, int length) {
    tag = BatchFormat.PUT | BatchFormat.PRIOR_ABSENT;
    keyLength = 0;
    appendToKey(rowKey, 0, rowKey.length);
    if (indexOfDerived[rowKey[0]] == 0) {
      indexOfDerived[rowKey[0]] = ++indexes;
    }
    space = indexOfDerived[rowKey[0]] - 1;
    valueArray = array;
    valueOffset = offset;
    valueLength = length;
  }

  /** Says whether a write follows, and not the transaction's end. */
  private boolean readTag() {
    tag = in.getByte();
    if (tag != BatchFormat.END && (tag & BatchFormat.KIND_MASK) == 0) {
      throw new FormatException("a write has the unknown tag " + tag);
    }
    next = tag == BatchFormat.END ? Next.NOTHING : Next.WRITE;
    return tag != BatchFormat.END;
  }

  /** Passes over what {@link #readWrite} would read, and notes only the names that it adds. */
  private void skipWrite() {
    long part = isFirstVersion ? 2L * in.getLength() : in.getNumber();
    for (int parts = 0; (part & 1) == 1 && parts < BatchFormat.NAMES_IN_KEY; parts++) {
      var _ = names.resolve(part >>> 1, in);
      part = in.getNumber();
    }
    var _ = in.skip(restOfKey(part));
    appended += (tag & BatchFormat.PRIOR_MASK) == BatchFormat.STAMPED ? 1 : 0;
    boolean hasPrior = (tag & BatchFormat.PRIOR_MASK) == BatchFormat.PRIOR_PATCH;
    if (isCounter()) {
      in.skipNumbers(hasPrior ? 4 : 1);
      return;
    }
    var _ = in.skip(isDelete() ? 0 : in.getLength());
    if (hasPrior) {
      in.skipNumbers(4);
      var _ = in.skip(in.getLength());
    }
  }

  private void readWrite(int knownSpace) {
    space = indexOfSpace[knownSpace];
    keyLength = 0;
    appendToKey(in.array(), spaces.offset(knownSpace), spaces.length(knownSpace));
    readKey();
    long counter = isCounter() ? in.getSigned() : 0;
    if (isCounter()) {
      widen(counter);
    } else {
      valueArray = in.array();
      valueLength = isDelete() ? 0 : in.getLength();
      valueOffset = in.skip(valueLength);
    }
    if (prior() == Prior.PRESENT) {
      priorTerm = term - in.getNumber();
      priorSeqno = seqno - in.getNumber();
      if (isCounter()) {
        priorCounter = counter - in.getSigned();
      } else {
        priorHead = in.getInt(valueLength);
        priorTail = in.getInt(valueLength - priorHead);
        priorMiddleLength = in.getLength();
        priorMiddleOffset = in.skip(priorMiddleLength);
      }
    }
  }

  private void widen(long counter) {
    if (countersUsed == counters.length) {
      counters = new byte[COUNTERS_BYTES];
      countersUsed = 0;
    }
    ByteWriter.LONG.set(counters, countersUsed, counter);
    valueArray = counters;
    valueOffset = countersUsed;
    valueLength = Long.BYTES;
    countersUsed += Long.BYTES;
  }

  /** Returns the write's place among {@link #spaces}. */
  private int readSpace() {
    long code = isFirstVersion ? in.getNumber() : tag >>> BatchFormat.TABLE_SHIFT;
    if (code == BatchFormat.LONG_TABLE && !isFirstVersion) {
      code += in.getNumber();
    }
    boolean isNew = code == spaces.count();
    int known = spaces.resolve(code, in);
    if (isNew) {
      requireSpace(in.array(), spaces.offset(known), spaces.length(known));
      if (known == indexOfSpace.length) {
        indexOfSpace = Arrays.copyOf(indexOfSpace, 2 * known);
      }
      indexOfSpace[known] = indexes++;
    }
    return known;
  }

  private void readKey() {
    long part = isFirstVersion ? 2L * in.getLength() : in.getNumber();
    for (int parts = 0; (part & 1) == 1 && parts < BatchFormat.NAMES_IN_KEY; parts++) {
      int name = names.resolve(part >>> 1, in);
      appendToKey(in.array(), names.offset(name), names.length(name));
      key[keyLength++] = '/';
      part = in.getNumber();
    }
    int length = restOfKey(part);
    appendToKey(in.array(), in.skip(length), length);
    if ((tag & BatchFormat.PRIOR_MASK) == BatchFormat.STAMPED) {
      Stamp.put(key, keyLength, seqno, appended++);
      keyLength += Stamp.BYTES;
    }
  }

  /** How many bytes a key has after its names, by the number that follows those. */
  private int restOfKey(long part) {
    if ((part & 1) == 1 || part >>> 1 > in.remaining()) {
      throw new FormatException("a batch holds a malformed key");
    }
    return (int) (part >>> 1);
  }

  /** Leaves room for a slash or a stamp after what it appends. */
  private void appendToKey(byte[] source, int offset, int length) {
    if (keyLength + length + Stamp.BYTES > key.length) {
      key = Arrays.copyOf(key, keyLength + length + Stamp.BYTES);
    }
    Words.append(source, offset, key, keyLength, length);
    keyLength += length;
  }

  private static void requireSpace(byte[] payload, int offset, int length) {
    if (length < 2
        || (payload[offset] & 0xFF) >= FAMILIES
        || payload[offset + length - 1] != 0
        || Space.prefixLength(payload, offset) != length) {
      throw new FormatException("a batch names a malformed table");
    }
  }
}
