package io.tidemark.store.txn.execute;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Bound;
import io.tidemark.store.IndexSpace;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredReader;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.txn.flat.KeyAccess;
import io.tidemark.store.txn.flat.KeyAccess.Dependence;
import io.tidemark.store.txn.time.ReadTimer;
import io.tidemark.store.txn.time.TimedReads;
import io.tidemark.store.window.OverlayCursor;
import io.tidemark.store.window.SettingsCache;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.WindowView;
import io.tidemark.store.window.counter.CounterPlace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored keys and ranges that one run reads and writes, within the limits. As a reader it shows
 * the snapshot with the run's own writes on top, and makes the run depend on the versions it shows.
 */
final class ReadWriteSet implements StoredReader {
  /** Counts pieces of work, and throws once the run has taken too long. */
  interface Progress {
    void step();
  }

  static final long MAX_READ_BYTES = 64L << 20;

  /** Of what a run read, it takes about this much along into the sequencer's queue. */
  private static final long KEPT_BYTES = 16 << 10;

  /** Up to this many keys are searched in a row, which is quicker than building a map. */
  private static final int FEW_KEYS = 12;

  /** What a scanned row counts beside its key and value, where only bytes are counted. */
  private static final int ROW_BYTES = 64;

  /** So many deferred look-ups are made at once. */
  private static final int FETCH_BATCH = 64;

  /** The version that a transaction's own writes show: it has no ID yet. Not that of a deletion. */
  private static final long OWN_SEQNO = Long.MAX_VALUE;

  /** An error, so that a procedure's own handlers let it pass. */
  private static final class Stop extends Error {
    private static final long serialVersionUID = 1;

    Stop() {
      super("only the leader runs a procedure that reads a range", null, false, false);
    }
  }

  private final Snapshot snapshot;
  private final TimedReads reads;
  private final PredictedWrites predicted;
  private final Progress onProgress;
  private final List<KeyAccess> accesses = new ArrayList<>(8);

  /** The keys that the run only writes. It need not wait for their values until it ends. */
  private final List<KeyAccess> deferred = new ArrayList<>();

  private final List<Span> ranges = new ArrayList<>();
  private final List<Span> asked = new ArrayList<>();
  private @Nullable Map<StoredKey, KeyAccess> byKey;

  /** The keys read, with repeats until there are so many that it matters. */
  private Collection<StoredKey> keysRead = new ArrayList<>();

  /** The values of scanned rows, which no access holds. */
  private final List<byte[]> scannedValues = new ArrayList<>();

  private boolean stopsAtRanges;
  private boolean countsOnlyBytes;
  private boolean hasAccessedSetting;
  private long bytesRead;
  private int keysWritten;
  private long bytesWritten;
  private boolean validated = true;

  /** The innermost savepoint that is open. Few runs have any. */
  private @Nullable Savepoint savepoint;

  /**
   * Starts with nothing read or written.
   *
   * @param predicted the writes of the runs ahead of this one in a rerun, not yet sequenced
   * @param onProgress called for each row of a scan, so that a long one can be stopped
   */
  ReadWriteSet(Snapshot snapshot, ReadTimer reads, PredictedWrites predicted, Progress onProgress) {
    this.snapshot = snapshot;
    this.reads = new TimedReads(snapshot, reads);
    this.predicted = predicted;
    this.onProgress = onProgress;
  }

  List<KeyAccess> accesses() {
    return accesses;
  }

  boolean hasReads() {
    return !keysRead.isEmpty();
  }

  boolean hasWrites() {
    return keysWritten > 0;
  }

  /** Makes the run depend on nothing. */
  void dropAll() {
    accesses.clear();
    ranges.clear();
    asked.clear();
  }

  /** Keeps only what the run read. */
  void dropWrites() {
    accesses.forEach(KeyAccess::dropWrites);
    keysWritten = 0;
  }

  /** Opens a savepoint, which must end with {@link #release} or {@link #rollBackTo}. */
  Savepoint save() {
    savepoint = new Savepoint(savepoint, accesses.size(), keysWritten, bytesWritten);
    return savepoint;
  }

  /**
   * Reads the bounded counters that were added to since a savepoint, and throws the decline if one
   * is outside its bounds. A counter that can only overflow is not read, since it may be hot.
   */
  void requireWithinBoundsSince(Savepoint point) {
    point.boundedCounters().forEach(counter -> depend(counter, Dependence.VALUE));
    point.requireWithinBounds();
  }

  boolean hasWritten(StoredKey key) {
    KeyAccess access = known(key);
    return access != null && access.isWrite();
  }

  void release(Savepoint point) {
    point.keepWrites();
    savepoint = point.outer;
  }

  /** Undoes the writes since a savepoint, and forgets the keys that only they touched. */
  void rollBackTo(Savepoint point) {
    point.undoWrites();
    savepoint = point.outer;
    keysWritten = point.keysWritten;
    bytesWritten = point.bytesWritten;
    List<KeyAccess> since = accesses.subList(point.accessCount, accesses.size());
    for (KeyAccess access : since) {
      if (!access.isRead()) {
        access.isFetched = true; // So that no deferred look-up is made for it.
        if (byKey != null) {
          byKey.remove(access.key);
        }
      }
    }
    since.removeIf(access -> !access.isRead());
  }

  List<Span> ranges() {
    return ranges;
  }

  /** The ranges to the ends that were asked for. */
  List<Span> asked() {
    return asked;
  }

  /** Whether these bytes are a value that the run read, or the end of one. */
  boolean showed(Bytes bytes) {
    byte[] end = bytes.array();
    return Stream.concat(scannedValues.stream(), accesses.stream().map(access -> access.seen))
        .anyMatch(
            value ->
                value != null
                    && value.length >= end.length
                    && (end.length > 0 || value.length == 0)
                    && Arrays.equals(
                        value, value.length - end.length, value.length, end, 0, end.length));
  }

  /** The value that a write replaces, or null if the run cannot have read it. */
  byte @Nullable [] replacedBy(KeyAccess write) {
    if (isSetting(write.key) || !scannedValues.isEmpty()) { // Those reads leave no access.
      fetch(write);
    }
    return write.seen;
  }

  /** Ends the run. A small request can read a lot, and thousands of them may wait at once. */
  void shrink() {
    if (bytesRead > KEPT_BYTES) {
      accesses.forEach(KeyAccess::forgetLargeValue);
    }
  }

  /** Whether it is a table of settings that has no row, in the snapshot or by this run's writes. */
  boolean seesNoSettingsIn(StoredTable table) {
    return !hasAccessedSetting && table.isEmptySettingsIn(snapshot);
  }

  /** Reads a value. The run stands as long as the value does, whoever rewrites it meanwhile. */
  byte @Nullable [] value(StoredKey key) {
    if (isSetting(key) && !(hasAccessedSetting && known(key) != null)) {
      // The sequencer checks all settings at once.
      Versioned setting = snapshot.readSetting(key, reads);
      return setting == null ? null : setting.value();
    }
    KeyAccess access = access(key);
    if (!access.isSet) {
      depend(access, Dependence.VALUE);
    }
    return access.after(access.seen);
  }

  @Override
  public @Nullable Versioned read(StoredKey key) {
    KeyAccess access = access(key);
    boolean isForecast = predicted.find(key) != null;
    if (!access.isSet) {
      depend(access, isForecast ? Dependence.VALUE : Dependence.VERSION);
    }
    if (access.isWrite()) {
      return WindowView.valueOf(ownVersion(access));
    }
    return isForecast ? WindowView.valueOf(PredictedWrites.shown(access.seen)) : access.fetched;
  }

  @Override
  public Cursor cursor(Span span, Order order) {
    return tracked(span, span, order);
  }

  @Override
  public Cursor frozenCursor(Span span, Order order) {
    return tracked(span, Span.of(span.space()), order);
  }

  private Cursor tracked(Span span, Span askedFor, Order order) {
    if (stopsAtRanges) {
      dependOn(span, span);
      throw new Stop();
    }
    NavigableMap<byte[], Versioned> own = new TreeMap<>(Arrays::compareUnsigned);
    for (KeyAccess access : accesses) {
      if (access.isWrite() && span.contains(Bytes.wrap(access.key.bytes()))) {
        if (!access.isSet) {
          depend(access, Dependence.VALUE);
        }
        own.put(access.key.bytes(), ownVersion(access));
      }
    }
    var rows =
        new OverlayCursor(
            rowsBefore(span, order), OverlayCursor.keysOf(own, order), order, own::get);
    return new Tracked(span, askedFor, order, rows);
  }

  /** Makes the run depend on the whole span, and shows its rows without counting them as read. */
  Cursor dependOnAll(Span span, Span askedFor, Order order) {
    dependOn(span, askedFor);
    return rowsBefore(span, order);
  }

  private Cursor rowsBefore(Span span, Order order) {
    predicted.requireKnown(span);
    return predicted.over(reads.cursor(span, order), span, order);
  }

  /** Runs a scan whose rows count as bytes and not as keys, since only its range is validated. */
  <T> T countingOnlyBytes(Supplier<T> scan) {
    countsOnlyBytes = true;
    try {
      return scan.get();
    } finally {
      countsOnlyBytes = false;
    }
  }

  /** For a run that is of no use if it reads a range, and so is stopped before it does. */
  void stopAtRanges() {
    stopsAtRanges = true;
  }

  boolean wasStopped() {
    return stopsAtRanges && !ranges.isEmpty();
  }

  /** For a run that no sequencer will check. Its ranges need no noting, and so have no limit. */
  void neverValidate() {
    validated = false;
  }

  /** From now on, a write to a key in {@code read} makes the run stale. */
  private void dependOn(Span read, Span askedFor) {
    if (!validated) {
      return;
    }
    ranges.add(read);
    asked.add(askedFor);
    if (ranges.size() > Limits.TRANSACTION_RANGES) {
      joinRanges();
      Limits.require("the number of ranges read", ranges.size(), Limits.TRANSACTION_RANGES);
    }
  }

  /**
   * Depends on all that was asked for, which is more than was read and so is safe. The many probes
   * of one search then count as one range.
   */
  private void joinRanges() {
    asked.sort(Comparator.comparing(Span::from));
    ranges.clear();
    for (Span span : asked) {
      if (ranges.isEmpty() || ranges.getLast().to().compareTo(span.from()) <= 0) {
        ranges.add(span);
      } else if (ranges.getLast().to().compareTo(span.to()) < 0) {
        ranges.add(new Span(ranges.removeLast().from(), span.to()));
      }
    }
    asked.clear();
    asked.addAll(ranges);
  }

  /**
   * Puts a value, or deletes the key if it is null.
   *
   * @param fetchPrior whether to look up what it replaces, which spares every replica that read
   */
  void set(StoredKey key, byte @Nullable [] value, boolean fetchPrior) {
    set(access(key), value, fetchPrior);
  }

  /** Puts a row of the store's own at the end of a run, which may have used up its limits. */
  void setBeyondLimits(StoredKey key, byte[] value, boolean isNew) {
    KeyAccess access = access(key);
    access.isFetched |= isNew;
    keysWritten++;
    bytesWritten += key.bytes().length + value.length;
    access.set(value);
    fetchLater(access);
  }

  private void set(KeyAccess access, byte @Nullable [] value, boolean fetchPrior) {
    if (access.hasAdd()) {
      // The add is about to be overwritten, so this is the last moment to check its bound.
      value(access.key);
      access.requireWithinBounds();
    }
    if (savepoint != null) {
      savepoint.noteWrite(access, null);
    }
    countWrite(access, value == null ? 0 : value.length);
    access.set(value);
    if (fetchPrior) {
      fetchLater(access);
    }
  }

  /**
   * Puts a key without looking it up, because a row that this run has read shows it to be absent.
   */
  @CanIgnoreReturnValue
  KeyAccess insertDerived(StoredKey key, byte[] value) {
    KeyAccess access = access(key);
    // If this run or one ahead of it has removed the key, the snapshot may still have it.
    if (!access.isFetchDeferred && predicted.find(key) == null) {
      access.isFetched = true;
    }
    set(access, value, true);
    return access;
  }

  /** Adds to a counter without depending on it. */
  void add(StoredKey key, long delta, Bound bound) {
    KeyAccess access = access(key);
    if (savepoint != null) {
      savepoint.noteWrite(access, bound);
    }
    countWrite(access, Long.BYTES);
    fetchLater(access);
    try {
      access.add(delta, bound);
    } catch (TidemarkException notACounter) {
      depend(access, Dependence.VALUE); // The refusal rests on it, and it may be a prediction.
      throw notACounter;
    }
  }

  /**
   * Like {@link #fetchDeferred}, but passes over the counters that the run only adds to and that
   * the leader is likely to have.
   */
  void fetchWhatLeaderLacks() {
    long[] places = new long[deferred.size()];
    for (int i = 0; i < places.length; i++) {
      KeyAccess access = deferred.get(i);
      byte[] key = access.key.bytes();
      places[i] =
          access.hasAdd() && !access.isSet
              ? CounterPlace.of(key, 0, key.length)
              : CounterPlace.NONE;
    }
    snapshot.retainLeaders(places);
    int kept = 0;
    for (int i = 0; i < places.length; i++) {
      if (places[i] == CounterPlace.NONE) {
        deferred.set(kept++, deferred.get(i));
      }
    }
    if (kept == 0) {
      deferred.clear();
    } else {
      deferred.subList(kept, deferred.size()).clear();
      fetchDeferred();
    }
  }

  /** Looks up the keys that the run has only written, many at once so that their waits overlap. */
  void fetchDeferred() {
    if (deferred.size() == 1) {
      fetch(deferred.removeFirst());
    }
    deferred.removeIf(access -> access.isFetched);
    for (int from = 0, count; from < deferred.size(); from += count) {
      // Even the largest values then take the run only one of them past its limit.
      long fitting = (MAX_READ_BYTES - bytesRead) / Limits.VALUE_BYTES;
      count = Math.min(Math.clamp(fitting, 1, FETCH_BATCH), deferred.size() - from);
      var keys = new StoredKey[count];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = deferred.get(from + i).key;
      }
      @Nullable Versioned[] values = reads.readAll(keys);
      for (int i = 0; i < keys.length; i++) {
        onProgress.step();
        noteFetched(deferred.get(from + i), values[i]);
      }
    }
    deferred.clear();
  }

  private void countWrite(KeyAccess access, int valueBytes) {
    if (!access.isWrite()) {
      Limits.require("the number of keys written", ++keysWritten, Limits.TRANSACTION_KEYS);
      bytesWritten += access.key.bytes().length;
    } else {
      bytesWritten -= access.hasAdd() ? Long.BYTES : length(access.value);
    }
    bytesWritten += valueBytes;
    Limits.require("the size of the writes", bytesWritten, Limits.TRANSACTION_BYTES);
  }

  private void countKeyRead(StoredKey key) {
    keysRead.add(key);
    if (keysRead.size() > Limits.TRANSACTION_KEYS && keysRead instanceof List) {
      keysRead = new HashSet<>(keysRead);
    }
    Limits.require("the number of keys read", keysRead.size(), Limits.TRANSACTION_KEYS);
  }

  private void countBytesRead(int bytes) {
    bytesRead += bytes;
    Limits.require("the size of the reads", bytesRead, MAX_READ_BYTES);
  }

  private void depend(KeyAccess access, Dependence dependence) {
    fetch(access);
    if (!access.isRead()) {
      countKeyRead(access.key);
    }
    if (access.dependence != Dependence.VERSION) {
      access.dependence = dependence;
    }
  }

  private void fetchLater(KeyAccess access) {
    if (!predicted
        .isEmpty()) { // A rerun's keys have just been read, so there is no wait to overlap.
      fetch(access);
    } else if (!access.isFetched && !access.isFetchDeferred) {
      access.isFetchDeferred = true;
      deferred.add(access);
    }
  }

  private void fetch(KeyAccess access) {
    if (!access.isFetched) {
      PredictedWrites.Prediction ahead = predicted.find(access.key);
      noteFetched(
          access, ahead != null && ahead.isFetched() ? ahead.fetched() : reads.read(access.key));
    }
  }

  private void noteFetched(KeyAccess access, @Nullable Versioned fetched) {
    PredictedWrites.Prediction ahead = predicted.find(access.key);
    byte[] stored = fetched == null ? null : fetched.value();
    access.isFetched = true;
    access.fetched = fetched;
    access.seen = ahead == null ? stored : ahead.value();
    countBytesRead(length(stored));
    if (access.hasAdd()) {
      access.requireCounter();
    }
  }

  static boolean isSetting(StoredKey key) {
    return SettingsCache.covers(key.bytes(), 0, key.bytes().length);
  }

  private static Versioned ownVersion(KeyAccess access) {
    byte[] value = access.after(access.seen);
    return value == null ? WindowView.DELETED : new Versioned(0, OWN_SEQNO, value);
  }

  private static int length(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }

  private KeyAccess access(StoredKey key) {
    KeyAccess known = known(key);
    if (known != null) {
      return known;
    }
    KeyAccess access = new KeyAccess(key, accesses.isEmpty() ? 0 : accesses.getLast().place + 1);
    accesses.add(access);
    hasAccessedSetting |= isSetting(key);
    if (byKey != null) {
      byKey.put(key, access);
    } else if (accesses.size() > FEW_KEYS) {
      Map<StoredKey, KeyAccess> all = new HashMap<>();
      accesses.forEach(each -> all.put(each.key, each));
      byKey = all;
    }
    return access;
  }

  private @Nullable KeyAccess known(StoredKey key) {
    return byKey == null ? searchFew(key) : byKey.get(key);
  }

  private @Nullable KeyAccess searchFew(StoredKey key) {
    for (int i = 0; i < accesses.size(); i++) {
      if (accesses.get(i).key.equals(key)) {
        return accesses.get(i);
      }
    }
    return null;
  }

  /** Records the part of a span that was really read: keys past the last row may change freely. */
  private final class Tracked implements Cursor {
    private final Span span;
    private final Span askedFor;
    private final Order order;
    private final Cursor rows;
    private final boolean isIndex;
    private byte @Nullable [] last;
    private boolean exhausted;

    Tracked(Span span, Span askedFor, Order order, Cursor rows) {
      this.askedFor = askedFor;
      this.order = order;
      this.span = span;
      this.rows = rows;
      this.isIndex = IndexSpace.isIndex(span.space());
    }

    @Override
    public boolean next() {
      onProgress.step();
      exhausted = !rows.next();
      if (!exhausted) {
        last = rows.key();
        if (!isIndex) { // An entry's row is read next, and counts for both.
          byte[] value = rows.value().value();
          if (countsOnlyBytes) {
            countBytesRead(last.length + ROW_BYTES);
          } else {
            countKeyRead(new StoredKey(last));
          }
          countBytesRead(value.length);
          scannedValues.add(value);
        }
      }
      return !exhausted;
    }

    @Override
    public byte[] key() {
      return Objects.requireNonNull(last);
    }

    @Override
    public Versioned value() {
      return rows.value();
    }

    @Override
    public void close() {
      rows.close();
      if (exhausted) {
        dependOn(span, askedFor);
      } else if (last != null && order == Order.REVERSE) {
        dependOn(new Span(Bytes.wrap(last), span.to()), askedFor);
      } else if (last != null) {
        dependOn(new Span(span.from(), Bytes.wrap(last).successor()), askedFor);
      }
    }
  }
}
