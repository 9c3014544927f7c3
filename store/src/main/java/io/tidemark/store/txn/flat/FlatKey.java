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
import io.tidemark.store.data.batch.KeyShape;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.counter.CounterPlace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One key of a {@link FlatRun}: what the run read of it and would write to it. It points into the
 * run's bytes, and is reused for the next run.
 */
public final class FlatKey {
  private static final int READS = RunFormat.READS_VALUE | RunFormat.READS_VERSION;

  private final ByteSlice key = new ByteSlice();
  private final ByteSlice value = new ByteSlice();
  private final VersionSlice fetched = new VersionSlice();

  /** The key as it is now, if that {@link #isNewestKnown}. */
  private final VersionSlice newest = new VersionSlice();

  private final byte[] keptCounter = new byte[Long.BYTES];

  private final ByteSlice predicted = new ByteSlice();

  private int flags;
  private int hash;
  private long place;
  private int shape;
  private int dateOffset;
  private boolean isAppended;

  /** For a key that the run fetched or read, this means that it was written since. */
  private boolean isNewestKnown;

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

  /** The stored key. */
  public ByteSlice key() {
    return key;
  }

  /** The hash of the key, unless it {@link #isAppended}. */
  public int hash() {
    return hash;
  }

  /** See {@link CounterPlace}. */
  public long place() {
    return place;
  }

  /** Whether the run adds to the key, and leaves it to the sequencer to find what it holds. */
  public boolean isUnfetchedCounter() {
    return (flags & (RunFormat.ADD | RunFormat.SET | RunFormat.FETCHED | READS)) == RunFormat.ADD;
  }

  /** See {@link KeyShape}. */
  public int shape() {
    return shape;
  }

  public StoredKey toStoredKey() {
    return new StoredKey(key.toArray());
  }

  public boolean isRead() {
    return has(READS);
  }

  public boolean isWrite() {
    return has(RunFormat.SET | RunFormat.ADD);
  }

  /** Whether it is a new row of a record table, whose key still lacks its sequence number. */
  public boolean isAppended() {
    return isAppended;
  }

  /** Where the transaction's date belongs in the value, or {@link KeyAccess#UNDATED}. */
  public int dateOffset() {
    return dateOffset;
  }

  /** The key in the run's snapshot, and after {@link #catchUp} the key as it is now. */
  public VersionSlice prior() {
    return isNewestKnown ? newest : fetched;
  }

  /** False after a blind write, unless the window has the key. */
  public boolean isPriorKnown() {
    return isNewestKnown || has(RunFormat.FETCHED);
  }

  /**
   * What the transaction leaves under the key, once it has been resolved.
   *
   * @param counter eight bytes of the caller's, which get the sum if there are adds
   */
  public ByteSlice written(ByteSlice counter) {
    if (!hasAdd()) {
      return value;
    }
    ByteWriter.LONG.set(counter.array(), counter.offset(), total);
    return counter;
  }

  /** Takes the key's newest write after the run's version as its prior, if there is one. */
  void catchUp(Window window, long runSeqno) {
    isNewestKnown =
        (isUnfetchedCounter() && window.findCounter(key, place, keptCounter, newest))
            || (!isAppended && window.findAbove(key, hash, runSeqno, newest));
  }

  /** Whether {@link #catchUp} has found nothing for the adds to start from. */
  boolean lacksBase() {
    return !isNewestKnown && isUnfetchedCounter();
  }

  /** Takes what the key holds by now, or null if it is absent. */
  void setBase(@Nullable Versioned now) {
    newest.set(now);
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
    return has(RunFormat.PREDICTED | RunFormat.PREDICTED_ABSENT) ? predicted : fetched;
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
    Check.that(isPriorKnown() || has(RunFormat.SET), "an add knows what it starts from");
    return addTo(base());
  }

  /** The same, if the key is going to be as the run saw it. */
  boolean predict() {
    return addTo(has(RunFormat.SET) ? value : seen());
  }

  private boolean addTo(ByteSlice base) {
    if (base.isAbsent() ? has(RunFormat.MUST_EXIST) : base.length() != Long.BYTES) {
      return false;
    }
    long before = base.isAbsent() ? 0 : base.asLong();
    total = before + delta;
    return !Counters.overflows(before, delta) && total >= min && total <= max;
  }

  /** What the adds start from. */
  ByteSlice base() {
    return has(RunFormat.SET) ? value : prior();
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

  /** Reads the run's next key. */
  void read(ByteReader in, ByteSlice arguments, List<byte[]> attached) {
    long head = in.getLong();
    byte[] array = in.array();
    int length = (int) (head >>> RunFormat.LENGTH_SHIFT) & 0xFFFFFF;
    int at = in.skip(length);
    flags = (char) head;
    shape = (int) (head >>> RunFormat.SHAPE_SHIFT);
    key.set(array, at, length);
    isAppended = Stamp.isUnsequenced(key);
    hash = isAppended ? 0 : StoredKey.hash(key);
    place = CounterPlace.of(key);
    isNewestKnown = false;
    dateOffset = KeyAccess.UNDATED;
    if (has(RunFormat.PUT)) {
      readValue(in, arguments, attached);
    } else {
      value.setAbsent();
    }
    if (has(RunFormat.FETCHED_COUNTER)) {
      fetched.setVersion(in.getNumber(), in.getLong());
      fetched.set(array, in.skip(Long.BYTES), Long.BYTES);
    } else if (has(RunFormat.FOUND)) {
      readFetched(in, attached);
    } else {
      fetched.setAbsent();
    }
    if (has(RunFormat.PREDICTED)) {
      in.getSized(predicted);
    } else if (has(RunFormat.PREDICTED_ABSENT)) {
      predicted.setAbsent();
    }
    if (hasAdd()) {
      readAdds(in);
    }
  }

  private void readValue(ByteReader in, ByteSlice arguments, List<byte[]> attached) {
    if (has(RunFormat.VALUE_ATTACHED)) {
      getAttached(in, attached, value);
    } else {
      Delta.get(in, arguments, value);
    }
    if (has(RunFormat.DATED)) {
      dateOffset = in.getInt(value.length() - LedgerTime.DATE_BYTES);
    }
  }

  private void readFetched(ByteReader in, List<byte[]> attached) {
    fetched.setVersion(in.getNumber(), in.getLong());
    if (has(RunFormat.FETCHED_ATTACHED)) {
      getAttached(in, attached, fetched);
    } else {
      Delta.get(in, value, fetched);
    }
  }

  /** Lets go of the run's bytes and the window's. */
  void clear() {
    key.setAbsent();
    value.setAbsent();
    fetched.setAbsent();
    newest.setAbsent();
    predicted.setAbsent();
  }

  private static void getAttached(ByteReader in, List<byte[]> attached, ByteSlice into) {
    byte[] bytes = attached.get(in.getInt(attached.size() - 1));
    into.set(bytes, 0, bytes.length);
  }

  private void readAdds(ByteReader in) {
    delta = in.getLong();
    min = has(RunFormat.HAS_MIN) ? in.getLong() : Long.MIN_VALUE;
    max = has(RunFormat.HAS_MAX) ? in.getLong() : Long.MAX_VALUE;
    boundsLength = has(RunFormat.LIMITS) ? in.getLength() : 0;
    boundsAt = in.skip(boundsLength);
  }

  private boolean has(int anyOf) {
    return (flags & anyOf) != 0;
  }
}
