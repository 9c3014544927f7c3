package io.tidemark.store.data.batch;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteSlice;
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

  // What the open transaction has yet to give, as bits. The lowest comes first.
  private static final int DATE_ROW = 1;
  private static final int REQUEST_ROW = 2;
  private static final int RESULT_ROW = 4;
  private static final int WRITES = 8;
  private static final int NOTHING = 0;

  private static final int FAMILIES = Family.values().length;
  private static final int MADE_VALUES_BYTES = 2048;

  /** Room for a stamp, or for the short names of a key with their slashes. */
  private static final int SPARE_KEY_BYTES = 64;

  private final ByteReader in = new ByteReader();
  private final Slices spaces = new Slices();
  private final Slices names = new Slices();
  private final EnvelopeReader envelope = new EnvelopeReader(names);

  private final ByteSlice listedKey = new ByteSlice();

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
  private int owed = NOTHING;
  private boolean hasEnvelope;
  private int appended;

  private byte[] key = new byte[256];
  private int keyLength;
  private int space;
  private int tag;
  private boolean isDerived;
  private byte[] valueArray = Bytes.EMPTY.array();
  private int valueOffset;
  private int valueLength;
  private long counter;
  private boolean isWidened;

  /**
   * The values that do not lie in the payload as they are: counters and requests' rows. It is
   * replaced when full, so that a caller may keep a value.
   */
  private ByteWriter madeValues = new ByteWriter(0);

  /** Where a counter's prior lies, until somebody asks for it; or else zero. */
  private int unreadPriorAt;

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
    owed = NOTHING;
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
    prefetchSink += Words.touch(batch.payload());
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
    owed = WRITES | (owesDateRow ? DATE_ROW : 0);
    if (hasEnvelope && envelope.hasRequestId()) {
      owed |= REQUEST_ROW | (envelope.bodyLength() > RequestRow.LONGEST_BODY ? RESULT_ROW : 0);
    }
    owesDateRow = false;
    return true;
  }

  /** At the start of a transaction, passes over the rows of its date and its request. */
  public void skipDerivedRows() {
    owed &= WRITES;
  }

  /** Moves to this transaction's next write, if it has one. */
  public boolean nextWrite() {
    if (owed != WRITES) {
      return nextDerivedRow();
    }
    if (!readTag()) {
      return false;
    }
    readWrite(readSpace());
    return true;
  }

  /**
   * Moves to this transaction's next write in one family, if it has one. That passes over the rows
   * of its date and its request, and is far quicker than reading every write.
   */
  public boolean nextWriteIn(Family family) {
    skipDerivedRows();
    while (owed != NOTHING && readTag()) {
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
    widenCounter();
    return valueArray;
  }

  public int valueOffset() {
    widenCounter();
    return valueOffset;
  }

  public int valueLength() {
    return valueLength;
  }

  /** The value as a number, if it has eight bytes. */
  public long number() {
    return isCounter() ? counter : (long) ByteWriter.LONG.get(valueArray, valueOffset);
  }

  /** The value, or null for a delete. */
  public byte @Nullable [] copyValue() {
    return isDelete()
        ? null
        : Arrays.copyOfRange(valueArray(), valueOffset, valueOffset + valueLength);
  }

  /** Adds the write to the list if it appends a row, and says whether it does. */
  public boolean listsIn(Appends.Builder rows) {
    if (key[0] != Family.RECORD.code()
        || isDerived
        || isDelete()
        || !Appends.isAppend(listedKey.set(key, 0, keyLength), seqno)) {
      return false;
    }
    if (isCounter()) {
      rows.add(listedKey, new ByteSlice().set(valueArray(), valueOffset, valueLength));
    } else {
      rows.add(listedKey, valueOffset, valueLength);
    }
    return true;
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
    readCounterPrior();
    return priorTerm;
  }

  public long priorSeqno() {
    readCounterPrior();
    return priorSeqno;
  }

  public int priorLength() {
    return isCounter() ? Long.BYTES : priorHead + priorMiddleLength + priorTail;
  }

  public void copyPriorValue(byte[] target, int offset) {
    if (isCounter()) {
      readCounterPrior();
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
    for (skipDerivedRows(); owed != NOTHING; ) {
      var _ = nextWrite();
    }
  }

  private boolean isCounter() {
    return (tag & BatchFormat.KIND_MASK) == BatchFormat.COUNTER;
  }

  private boolean nextDerivedRow() {
    int row = Integer.lowestOneBit(owed);
    owed -= row;
    switch (row) {
      case DATE_ROW -> {
        setKey(BatchFormat.DATE_KEY.array());
        widen(wallMillis);
      }
      case REQUEST_ROW -> {
        keyLength = envelope.putRequestKey(withRoom(key, envelope.longestRequestKey()));
        envelope.appendRequestRow(seqno, beginMadeValue());
        valueLength = madeValues.size() - valueOffset;
      }
      case RESULT_ROW -> {
        setKey(RequestKeys.result(seqno));
        valueArray = in.array();
        valueOffset = envelope.bodyOffset();
        valueLength = envelope.bodyLength();
      }
      default -> {
        return false;
      }
    }
    isDerived = true;
    // The date's prior is not known.
    tag = BatchFormat.PUT | (row == DATE_ROW ? 0 : BatchFormat.PRIOR_ABSENT);
    if (indexOfDerived[key[0]] == 0) {
      indexOfDerived[key[0]] = ++indexes;
    }
    space = indexOfDerived[key[0]] - 1;
    return true;
  }

  private void setKey(byte[] whole) {
    keyLength = whole.length;
    System.arraycopy(whole, 0, key, 0, keyLength);
  }

  /** Says whether a write follows, and not the transaction's end. */
  private boolean readTag() {
    tag = in.getByte();
    if ((tag & BatchFormat.KIND_MASK) != 0) {
      return true;
    }
    if (tag != BatchFormat.END) {
      throw new FormatException("a write has the unknown tag " + tag);
    }
    owed = NOTHING;
    return false;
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
    isDerived = false;
    space = indexOfSpace[knownSpace];
    readKey(knownSpace);
    boolean hasPrior = (tag & BatchFormat.PRIOR_MASK) == BatchFormat.PRIOR_PATCH;
    if (isCounter()) {
      counter = in.getSigned();
      valueLength = Long.BYTES;
      isWidened = false;
      unreadPriorAt = in.position();
      if (hasPrior) {
        in.skipThreeNumbers();
      }
    } else {
      readValue(hasPrior);
    }
  }

  private void readValue(boolean hasPrior) {
    valueArray = in.array();
    valueLength = isDelete() ? 0 : in.getLength();
    valueOffset = in.skip(valueLength);
    unreadPriorAt = 0;
    if (hasPrior) {
      priorTerm = term - in.getNumber();
      priorSeqno = seqno - in.getNumber();
      priorHead = in.getInt(valueLength);
      priorTail = in.getInt(valueLength - priorHead);
      priorMiddleLength = in.getLength();
      priorMiddleOffset = in.skip(priorMiddleLength);
    }
  }

  /** Most readers want no prior, so that of a counter is decoded only on demand. */
  private void readCounterPrior() {
    if (unreadPriorAt != 0) {
      int end = in.position();
      in.moveTo(unreadPriorAt);
      priorTerm = term - in.getNumber();
      priorSeqno = seqno - in.getNumber();
      priorCounter = counter - in.getSigned();
      in.moveTo(end);
      unreadPriorAt = 0;
    }
  }

  /** Most readers take a counter as a {@link #number}, so it gets bytes only on demand. */
  private void widenCounter() {
    if (!isWidened && isCounter()) {
      widen(counter);
      isWidened = true;
    }
  }

  private void widen(long number) {
    beginMadeValue().putLong(number);
    valueLength = Long.BYTES;
  }

  private ByteWriter beginMadeValue() {
    ByteWriter values = madeValues;
    if (values.array().length - values.size() < 2 * RequestRow.LONGEST_BODY) {
      values = new ByteWriter(MADE_VALUES_BYTES);
      madeValues = values;
    }
    valueArray = values.array();
    valueOffset = values.size();
    return values;
  }

  /** Returns the write's place among {@link #spaces}. */
  private int readSpace() {
    int inTag = tag >>> BatchFormat.TABLE_SHIFT;
    return inTag < Math.min(spaces.count(), BatchFormat.LONG_TABLE) && !isFirstVersion
        ? inTag
        : readSpaceAfterTag();
  }

  private int readSpaceAfterTag() {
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

  /** This is a third of all decoding, so it keeps the key and its length out of the fields. */
  private void readKey(int knownSpace) {
    ByteReader bytes = in;
    byte[] payload = bytes.array();
    int end = copy(spaces, knownSpace, 0);
    long part = isFirstVersion ? 2L * bytes.getLength() : bytes.getSmallNumber();
    for (int parts = 0; (part & 1) == 1 && parts < BatchFormat.NAMES_IN_KEY; parts++) {
      end = copy(names, names.resolve(part >>> 1, bytes), end);
      key[end++] = '/';
      part = bytes.getSmallNumber();
    }
    int rest = restOfKey(part);
    byte[] into = withRoom(key, end + rest);
    Words.appendName(payload, bytes.skip(rest), into, end, rest);
    end += rest;
    if ((tag & BatchFormat.PRIOR_MASK) == BatchFormat.STAMPED) {
      Stamp.put(into, end, seqno, appended++);
      end += Stamp.BYTES;
    }
    keyLength = end;
  }

  /** Adds a space or a name to the key, and returns where that then ends. */
  private int copy(Slices from, int index, int at) {
    int length = from.length(index);
    if (length <= Slices.SHORT_BYTES) {
      from.copyStart(index, key, at);
    } else {
      System.arraycopy(in.array(), from.offset(index), withRoom(key, at + length), at, length);
    }
    return at + length;
  }

  /** How many bytes a key has after its names, by the number that follows those. */
  private int restOfKey(long part) {
    if ((part & 1) == 1 || part >>> 1 > in.remaining()) {
      throw new FormatException("a batch holds a malformed key");
    }
    return (int) (part >>> 1);
  }

  /** The key's array, grown if it lacks {@link #SPARE_KEY_BYTES} after so many bytes. */
  private byte[] withRoom(byte[] present, int length) {
    if (length + SPARE_KEY_BYTES <= present.length) {
      return present;
    }
    key = Arrays.copyOf(present, length + SPARE_KEY_BYTES);
    return key;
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
