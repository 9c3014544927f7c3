package io.tidemark.store.txn.flat;

import io.tidemark.api.Check;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.CounterVersion;
import io.tidemark.store.data.batch.KeyShape;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.counter.PlacedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One stored key of a {@link FlatRun}, with what the run read of it and would write to it. It
 * points into the run's bytes, and is reused for the next run.
 */
public final class FlatKey extends PlacedKey {
  private static final int READS = RunFormat.READS_VALUE | RunFormat.READS_VERSION;
  private static final int EARLIER_VALUES =
      RunFormat.FOUND | RunFormat.PREDICTED | RunFormat.PREDICTED_ABSENT;

  /** A flag besides those that the run's bytes have. */
  private static final int APPENDED = 1 << RunFormat.LENGTH_SHIFT;

  /** The prior as numbers, if the key {@link #addsToCounter}. */
  private final CounterVersion counter = new CounterVersion();

  // Each of these is filled in only for a key whose flags say that it has one.
  private final ByteSlice value = new ByteSlice();
  private final VersionSlice fetched = new VersionSlice();

  /** The key as it is now, if that {@link #isNewestKnown}. */
  private final VersionSlice newest = new VersionSlice();

  private final byte[] keptCounter = new byte[Long.BYTES];

  private final ByteSlice predicted = new ByteSlice();

  private int flags;
  private int shape;
  private int dateOffset;

  /** For a key that the run fetched or read, this means that it was written since. */
  private boolean isNewestKnown;

  private boolean addsToCounter;

  /** Whether any slice but the key may point at bytes. */
  private boolean holdsValues;

  private long delta;

  // Where in the run's array the list of the adds' bounds lies.
  private int boundsAt;
  private int boundsLength;

  // What all of those bounds together allow.
  private long min;
  private long max;

  /** The counter after the adds. Set by {@link #resolve}. */
  private long total;

  FlatKey() {}

  /** See {@link KeyShape}. */
  public int shape() {
    return shape;
  }

  /** Whether the run adds to the key, and leaves it to the sequencer to find what it holds. */
  public boolean isUnfetchedCounter() {
    return (flags & (RunFormat.ADD | RunFormat.SET | RunFormat.FETCHED | READS)) == RunFormat.ADD;
  }

  public StoredKey toStoredKey() {
    return new StoredKey(toArray());
  }

  public boolean isRead() {
    return has(READS);
  }

  public boolean isWrite() {
    return has(RunFormat.SET | RunFormat.ADD);
  }

  /**
   * Whether it is a new row of a record table. Such a key lacks its sequence number, and a hash.
   */
  public boolean isAppended() {
    return has(APPENDED);
  }

  /** Where the transaction's date belongs in the value, or {@link KeyAccess#UNDATED}. */
  public int dateOffset() {
    return dateOffset;
  }

  /** The key in the run's snapshot, and after {@link #catchUp} the key as it is now. */
  public VersionSlice prior() {
    if (addsToCounter) {
      ByteWriter.LONG.set(keptCounter, 0, counter.number);
      newest.set(keptCounter, 0, Long.BYTES);
      newest.setVersion(counter.term, counter.seqno);
    }
    return isNewestKnown ? newest : fetched();
  }

  /**
   * Whether the run only adds to the key, and {@link #catchUp} found a counter there. Then {@link
   * #priorCounter} and {@link #total} say all about the write.
   */
  public boolean addsToCounter() {
    return addsToCounter;
  }

  public CounterVersion priorCounter() {
    return counter;
  }

  public long total() {
    return total;
  }

  /** False after a blind write, unless the window has the key. */
  public boolean isPriorKnown() {
    return isNewestKnown || has(RunFormat.FETCHED);
  }

  /**
   * What the transaction leaves under the key, once it has been resolved.
   *
   * @param sum eight bytes of the caller's, which get the sum if there are adds
   */
  public ByteSlice written(ByteSlice sum) {
    if (!hasAdd()) {
      return value();
    }
    ByteWriter.LONG.set(sum.array(), sum.offset(), total);
    return sum;
  }

  /** Returns whether the run only adds to the key, and the leader has kept what it holds now. */
  boolean findKept(Window window) {
    boolean isKept = onlyAdds() && window.findCounter(this, counter);
    addsToCounter = isKept;
    isNewestKnown = isKept;
    return isKept;
  }

  private boolean onlyAdds() {
    return (flags & (RunFormat.ADD | RunFormat.SET | READS | APPENDED)) == RunFormat.ADD;
  }

  /** Failing that, takes the key's newest write after the run's version as its prior, if any. */
  void catchUp(Window window, long runSeqno) {
    isNewestKnown = !isAppended() && window.findAbove(this, hash(), runSeqno, newest);
    holdsValues |= isNewestKnown;
    if (onlyAdds() && prior().length() == Long.BYTES) {
      counter.set(prior());
      addsToCounter = true;
      isNewestKnown = true;
    }
  }

  /** Whether {@link #catchUp} has found nothing for the adds to start from. */
  boolean lacksBase() {
    return !isNewestKnown && isUnfetchedCounter();
  }

  /** Takes what the key holds by now, or null if it is absent. */
  void setBase(@Nullable Versioned now) {
    newest.set(now);
    holdsValues = true;
    isNewestKnown = true;
  }

  /** Whether what the run read is still so, as of the last {@link #catchUp}. */
  public boolean isCurrent() {
    // An absent key has no version, so a delete leaves it as it was.
    boolean wasAbsent = has(RunFormat.FETCHED) && !has(RunFormat.FOUND);
    return !isRead()
        || (!(isNewestKnown && has(RunFormat.READS_VERSION) && !wasAbsent)
            && seen().matches(prior()));
  }

  /** The value that the run started from: the fetched one, or one that its rerun predicted. */
  private ByteSlice seen() {
    return has(RunFormat.PREDICTED | RunFormat.PREDICTED_ABSENT) ? predicted : fetched();
  }

  private VersionSlice fetched() {
    if (!has(RunFormat.FOUND)) {
      fetched.setAbsent();
    }
    return fetched;
  }

  private ByteSlice value() {
    if (!has(RunFormat.PUT)) {
      value.setAbsent();
    }
    return value;
  }

  boolean hasAdd() {
    return has(RunFormat.ADD);
  }

  /** Whether any adds come to the sum that the run could foresee. */
  boolean addsToWhatWasSeen() {
    return !hasAdd() || has(RunFormat.SET) || seen().matches(prior());
  }

  /** Sums the adds and the prior, and returns false if that fails or breaks a bound. */
  boolean resolve() {
    if (addsToCounter) {
      return addTo(counter.number);
    }
    Check.that(isPriorKnown() || has(RunFormat.SET), "an add knows what it starts from");
    return addTo(base());
  }

  /** The same, if the key is going to be as the run saw it. */
  boolean predict() {
    return addTo(has(RunFormat.SET) ? value() : seen());
  }

  private boolean addTo(ByteSlice base) {
    if (base.isAbsent() ? has(RunFormat.MUST_EXIST) : base.length() != Long.BYTES) {
      return false;
    }
    return addTo(base.isAbsent() ? 0 : base.asLong());
  }

  private boolean addTo(long before) {
    total = before + delta;
    return !Counters.overflows(before, delta) && total >= min && total <= max;
  }

  /** What the adds start from. */
  ByteSlice base() {
    return has(RunFormat.SET) ? value() : prior();
  }

  long delta() {
    return delta;
  }

  /** The bounds of the adds with their reasons, in the order in which they are checked. */
  List<Bound> bounds(ByteSlice run) {
    List<Bound> bounds = new ArrayList<>();
    ByteReader list = new ByteReader().reset(run.array(), boundsAt, boundsLength);
    while (list.remaining() > 0) {
      int offset = list.getInt(run.length());
      ByteReader bound =
          offset == RunFormat.NEW_BOUND
              ? list
              : new ByteReader().reset(run.array(), run.offset() + offset, run.length() - offset);
      bounds.add(BoundCodec.get(bound));
    }
    return bounds;
  }

  /** Reads the key that begins at this place in the run's array, and returns where it ends. */
  int read(byte[] array, int from, FlatRun run) {
    long head = (long) ByteWriter.LONG.get(array, from);
    int length = (int) (head >>> RunFormat.LENGTH_SHIFT) & 0xFFFFFF;
    int at = from + Long.BYTES;
    flags = (char) head;
    shape = (int) (head >>> RunFormat.SHAPE_SHIFT);
    isNewestKnown = false;
    addsToCounter = false;
    dateOffset = KeyAccess.UNDATED;
    if (Stamp.isUnsequenced(array, at, length)) {
      flags |= APPENDED;
      set(array, at, length);
    } else {
      point(array, at, length);
    }
    at += length;
    if (has(RunFormat.PUT | EARLIER_VALUES)) {
      at = readValues(array, at, run);
    }
    return hasAdd() ? readAdds(array, at) : at;
  }

  private int readValues(byte[] array, int from, FlatRun run) {
    holdsValues = true;
    int at = has(RunFormat.PUT) ? readValue(array, from, run) : from;
    if (has(RunFormat.FETCHED_COUNTER)) {
      fetched.setVersion(
          (long) ByteWriter.LONG.get(array, at),
          (long) ByteWriter.LONG.get(array, at + Long.BYTES));
      fetched.set(array, at + 2 * Long.BYTES, Long.BYTES);
      at += 3 * Long.BYTES;
    }
    int unread = has(RunFormat.FETCHED_COUNTER) ? EARLIER_VALUES - RunFormat.FOUND : EARLIER_VALUES;
    return has(unread) ? readEarlierValues(run.readerAt(at), run.attached()) : at;
  }

  private int readValue(byte[] array, int from, FlatRun run) {
    int length = (int) ByteWriter.INT.get(array, from);
    int at = from + Integer.BYTES;
    if (has(RunFormat.VALUE_ATTACHED)) {
      byte[] attached = run.attached().get(length);
      value.set(attached, 0, attached.length);
    } else if (length == RunFormat.DELTA) {
      ByteReader in = run.readerAt(at);
      Delta.get(in, run.arguments(), value);
      at = in.position();
    } else {
      value.set(array, at, Objects.checkIndex(length, array.length));
      at += length;
    }
    if (has(RunFormat.DATED)) {
      int offset = (int) ByteWriter.INT.get(array, at);
      dateOffset = Objects.checkFromIndexSize(offset, LedgerTime.DATE_BYTES, value.length());
      at += Integer.BYTES;
    }
    return at;
  }

  private int readEarlierValues(ByteReader in, List<byte[]> attached) {
    if (has(RunFormat.FOUND) && !has(RunFormat.FETCHED_COUNTER)) {
      readFetched(in, attached);
    }
    if (has(RunFormat.PREDICTED)) {
      in.getSized(predicted);
    } else if (has(RunFormat.PREDICTED_ABSENT)) {
      predicted.setAbsent();
    }
    return in.position();
  }

  private void readFetched(ByteReader in, List<byte[]> attached) {
    fetched.setVersion(in.getLong(), in.getLong());
    if (has(RunFormat.FETCHED_ATTACHED)) {
      byte[] bytes = attached.get(in.getInt(attached.size() - 1));
      fetched.set(bytes, 0, bytes.length);
    } else {
      Delta.get(in, value(), fetched);
    }
  }

  /** Lets go of the run's bytes and the window's. */
  void clear() {
    setAbsent();
    if (holdsValues) {
      holdsValues = false;
      value.setAbsent();
      fetched.setAbsent();
      newest.setAbsent();
      predicted.setAbsent();
    }
  }

  private int readAdds(byte[] array, int from) {
    delta = (long) ByteWriter.LONG.get(array, from);
    min = Long.MIN_VALUE;
    max = Long.MAX_VALUE;
    boundsLength = 0;
    return has(RunFormat.LIMITS) ? readLimits(array, from + Long.BYTES) : from + Long.BYTES;
  }

  private int readLimits(byte[] array, int from) {
    int at = from;
    if (has(RunFormat.HAS_MIN)) {
      min = (long) ByteWriter.LONG.get(array, at);
      at += Long.BYTES;
    }
    if (has(RunFormat.HAS_MAX)) {
      max = (long) ByteWriter.LONG.get(array, at);
      at += Long.BYTES;
    }
    boundsLength = Objects.checkIndex((int) ByteWriter.INT.get(array, at), array.length);
    boundsAt = at + Integer.BYTES;
    return boundsAt + boundsLength;
  }

  private boolean has(int anyOf) {
    return (flags & anyOf) != 0;
  }
}
