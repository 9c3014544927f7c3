package io.tidemark.store.engine.rocks.read;

import com.google.common.collect.Lists;
import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.NotInMemory;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.buffer.Layer;
import io.tidemark.store.engine.rocks.buffer.Layers;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.cache.CacheWriter;
import io.tidemark.store.engine.rocks.cache.HotCache;
import io.tidemark.store.engine.rocks.cache.LargeValueCache;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.db.RecordSource;
import io.tidemark.store.engine.rocks.record.RecordSegments;
import io.tidemark.store.engine.rocks.recordfile.RecordFiles;
import io.tidemark.store.engine.rocks.requests.Frontiers;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import io.tidemark.store.engine.rocks.values.ValueList;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import io.tidemark.store.os.RefCount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state after one write: a RocksDB snapshot of the last flush, the layers written since, and
 * the undo runs in both. All views of it share it, and the last to let go frees what only it held.
 */
public final class ReadState implements RecordSource {
  /** A snapshot, which the read states between two flushes share. */
  record Stored(
      RecordReader reading,
      RecordSegments segments,
      ValueList valueList,
      long seqno,
      RefCount references) {
    static Stored of(Database database, ValueFiles values, RecordSegments segments, long seqno) {
      RecordReader snapshot = database.snapshot();
      Runnable releaseValues = values.hold();
      Runnable release =
          () -> {
            database.release(snapshot);
            releaseValues.run();
          };
      return new Stored(snapshot, segments, values.list(), seqno, new RefCount(release));
    }
  }

  /**
   * What all read states of one open engine have in common.
   *
   * @param gapsFound hands gaps on to the newest state
   * @param crowded hears of ranges in which RocksDB holds many deletes, and how many
   */
  record Shared(
      Set<Shortcut> shortcuts,
      HotCache hot,
      LargeValueCache large,
      ValueFiles values,
      Frontiers frontiers,
      RecordFiles recordFiles,
      ReadWork work,
      BiConsumer<ReadState, List<Gaps.Gap>> gapsFound,
      ObjLongConsumer<ScanRange> crowded) {}

  /** Why a key is read: for a reader, or because a write replaces it and the history needs it. */
  private enum Purpose {
    USE,
    COPY,
    POINT
  }

  private final Shared shared;
  private final HotCache hot;
  private final Frontiers frontiers;
  private final RecordReader snapshot;
  private final RecordSegments segments;
  private final ValueList valueList;
  private final long storedSeqno;
  private final Layers layers;
  private final TxId position;
  private final List<UndoRun> runs;
  private final RefCount references;
  private final AtomicReference<Gaps> gaps;

  ReadState(
      Shared shared, Stored stored, Layers layers, TxId position, List<UndoRun> runs, Gaps gaps) {
    this.shared = shared;
    this.hot = shared.hot;
    this.frontiers = shared.frontiers;
    this.gaps = new AtomicReference<>(gaps);
    this.snapshot = stored.reading;
    this.segments = stored.segments;
    this.valueList = stored.valueList;
    this.storedSeqno = stored.seqno;
    this.layers = layers;
    this.position = position;
    this.runs = runs;
    List<RefCount> parts = new ArrayList<>(List.of(stored.references));
    layers.tops().forEach(top -> parts.add(top.buffer().references()));
    parts.forEach(
        part -> Check.that(part.tryRetain(), "a state's parts are held", position, parts.size()));
    this.references = new RefCount(() -> parts.forEach(RefCount::release));
  }

  public Layers layers() {
    return layers;
  }

  public TxId position() {
    return position;
  }

  /** The position of the last flush, below the layers. */
  public long storedSeqno() {
    return storedSeqno;
  }

  /** Oldest first. */
  public List<UndoRun> runs() {
    return runs;
  }

  boolean tryRetain() {
    return references.tryRetain();
  }

  public void release() {
    references.release();
  }

  /** Writes this state's buffers through the caches; or null if they hold only loaded rows. */
  public @Nullable CacheWriter cacheWriter() {
    return position.seqno() > storedSeqno
        ? new CacheWriter(hot, shared.large, position.seqno())
        : null;
  }

  public @Nullable Versioned get(byte[] key) {
    return get(key, Purpose.USE);
  }

  /** The same for a value that is about to be replaced, which no cache should take in. */
  public @Nullable Versioned getReplaced(byte[] key) {
    return get(key, Purpose.COPY);
  }

  /** The same, but a value that the history can point to is not read. It gets a stand-in. */
  public @Nullable Versioned getPrior(byte[] key) {
    return get(key, Purpose.POINT);
  }

  /** Where a large value lay when the cache took it. */
  public @Nullable ValuePlace cachedPlace(byte[] key) {
    return takes(Shortcut.LARGE_VALUE_CACHE)
        ? shared.large.placeOf(key, KeyHash.of(key), position.seqno())
        : null;
  }

  boolean holdsFileOf(ValuePlace place) {
    return valueList.files().containsKey(place.file());
  }

  /** Makes a value of what an undo record has, which may be a stand-in. */
  Versioned whole(byte[] key, Versioned found) {
    return whole(key, found, () -> ValuePlace.of(found));
  }

  /** The same for a state of a row in a write buffer. */
  Versioned wholeOf(BufferedRow row) {
    Versioned found = row.copyState();
    if (!ValuePlace.isStandIn(found.term())) {
      return found;
    }
    byte[] key = row.copyKey();
    return whole(key, found, () -> ValuePlace.ofStored(snapshot.get(Column.LARGE, key)));
  }

  private Versioned whole(byte[] key, Versioned found, Supplier<@Nullable ValuePlace> finder) {
    if (!ValuePlace.isStandIn(found.term())) {
      return found;
    }
    retainForRead();
    try {
      ValuePlace place = finder.get();
      Check.that(
          place != null && place.seqno() == found.seqno(),
          "a prior that was left in its row is still there",
          found.seqno(),
          storedSeqno);
      return shared.values.read(key, Objects.requireNonNull(place));
    } finally {
      release();
    }
  }

  /** See {@link io.tidemark.store.engine.View#cached}. */
  @Nullable Versioned cached(byte[] key) {
    Versioned known = null;
    if (Column.ofKey(key) == Column.SMALL) {
      retainForRead();
      try {
        known = inMemory(Column.SMALL, key, KeyHash.of(key));
      } finally {
        release();
      }
    }
    if (known == null) {
      throw new NotInMemory();
    }
    return ifPresent(known);
  }

  @Override
  public void scan(Column column, ScanRange range, boolean cache, RecordSource.Visitor taker) {
    RecordSource.Visitor visitor =
        column == Column.LARGE ? (key, row) -> taker.visit(key, wholeStored(key, row)) : taker;
    retainForRead();
    try {
      if (column.hasDeletes() && takes(Shortcut.GAPS) && !range.isEmpty()) {
        scanOverGaps(column, range, cache, visitor);
      } else if (column == Column.RECORD) {
        scanRecord(range, -1, Long.MAX_VALUE, cache, visitor);
      } else {
        layers.scan(storedOf(column), column, range, cache, visitor);
      }
    } finally {
      release();
    }
  }

  /** See {@link io.tidemark.store.engine.View#prefetchCached}. */
  void prefetch(List<byte[]> keys) {
    long[] hashes = new long[keys.size()];
    Arrays.setAll(hashes, i -> KeyHash.of(keys.get(i)));
    retainForRead();
    try {
      layers.prefetch(hashes);
      hot.prefetch(hashes);
    } finally {
      release();
    }
  }

  /** Like a {@link #get} of each key. Small keys that the hot cache lacks are read as one batch. */
  @Nullable Versioned[] getAll(byte[][] keys) {
    long[] hashes = new long[keys.length];
    for (int i = 0; i < keys.length; i++) {
      hashes[i] = KeyHash.of(keys[i]);
    }
    var values = new @Nullable Versioned[keys.length];
    List<Integer> cold = new ArrayList<>();
    retainForRead();
    try {
      layers.prefetch(hashes);
      hot.prefetch(hashes);
      for (int i = 0; i < keys.length; i++) {
        if (Column.ofKey(keys[i]) != Column.SMALL) {
          values[i] = get(keys[i]);
          continue;
        }
        Versioned known = inMemory(Column.SMALL, keys[i], hashes[i]);
        if (known == null) {
          cold.add(i);
        } else {
          values[i] = ifPresent(known);
        }
      }
      if (!cold.isEmpty()) {
        readCold(keys, hashes, cold, values);
      }
    } finally {
      release();
    }
    return values;
  }

  /** Reads the values of the wanted small keys from the files. */
  private void readCold(
      byte[][] keys, long[] hashes, List<Integer> wanted, @Nullable Versioned[] values) {
    var found = snapshot.getAll(Column.SMALL, Lists.transform(wanted, i -> keys[i])).iterator();
    for (int i : wanted) {
      byte[] stored = found.next();
      if (stored != null) {
        fill(Column.SMALL, keys[i], hashes[i], stored);
        values[i] = StoredValue.decode(stored);
      }
    }
  }

  /** Visits at least the range's rows that were appended within a span of sequence numbers. */
  void scanAppended(ScanRange range, long after, long through, RecordSource.Visitor visitor) {
    retainForRead();
    try {
      scanRecord(range, after, through, false, visitor);
    } finally {
      release();
    }
  }

  /** See {@link io.tidemark.store.engine.View#storedBytes}. */
  long storedBytes(StateSection section) {
    Column column = Column.ofKey(section.from());
    return column == Column.RECORD
        ? segments.storedBytes(snapshot, section) + recordFiles().storedBytes(section)
        : snapshot.tableBytes(column, List.of(section.range()));
  }

  /**
   * Shows the newest layer of each buffer that holds history from after a sequence number, newest
   * first. Its rows may be read only during the call.
   */
  void readYoungHistory(long afterSeqno, Consumer<Layer> reader) {
    retainForRead();
    try {
      for (Layer top : layers.tops()) {
        if (top.lastSeqno() > afterSeqno && !top.buffer().isSpilled()) {
          reader.accept(top);
        }
      }
    } finally {
      release();
    }
  }

  public boolean takes(Shortcut shortcut) {
    return shared.shortcuts.contains(shortcut);
  }

  Frontiers frontiers() {
    return frontiers;
  }

  RecordFiles recordFiles() {
    return shared.recordFiles;
  }

  Gaps gaps() {
    return gaps.get();
  }

  ReadWork work() {
    return shared.work;
  }

  /** Takes gaps of this state or an earlier one. */
  void remember(List<Gaps.Gap> found) {
    var usable = found.stream().filter(gap -> gap.serial() >= layers.storedSerial()).toList();
    gaps.updateAndGet(known -> known.with(usable));
  }

  private void scanOverGaps(
      Column column, ScanRange range, boolean cache, RecordSource.Visitor visitor) {
    GapScan scan = new GapScan(layers, snapshot, shared.crowded);
    scan.run(gaps(), column, range, cache, visitor);
    shared.work.skippedDeletes.add(scan.skipped());
    if (!scan.found().isEmpty()) {
      remember(scan.found());
      shared.gapsFound.accept(this, scan.found());
    }
  }

  private void scanRecord(
      ScanRange range, long after, long through, boolean cache, RecordSource.Visitor visitor) {
    long inSegments = Math.min(through, recordFiles().after());
    recordFiles()
        .scan(
            range,
            after,
            Math.min(through, position.seqno()),
            earlier -> scanSegments(range, after, inSegments, cache, earlier),
            visitor);
  }

  private void scanSegments(
      ScanRange range, long after, long through, boolean cache, RecordSource.Visitor visitor) {
    boolean isFlushed = through <= storedSeqno || RecordSegments.endsBy(range, storedSeqno);
    RecordSource counted =
        (column, part, caches, rows) -> {
          shared.work.segmentSeeks.increment();
          snapshot.scan(column, part, caches, rows);
        };
    Layers recent = isFlushed ? Layers.NONE : layers;
    recent.scan(segments.in(counted, after, through), Column.RECORD, range, cache, visitor);
  }

  private RecordSource storedOf(Column column) {
    // Undo blocks never change, and a spilled run may be newer than the snapshot.
    return column == Column.UNDO ? snapshot.live() : snapshot;
  }

  private byte[] wholeStored(byte[] key, byte[] stored) {
    ValuePlace place = ValuePlace.ofStored(stored);
    return place == null ? stored : StoredValue.encode(shared.values.read(key, place));
  }

  private @Nullable Versioned get(byte[] key, Purpose purpose) {
    Column column = Column.ofKey(key);
    if (Frontiers.covers(column) && takes(Shortcut.FRONTIERS) && frontiers.provesAbsent(key)) {
      return null;
    }
    long hash = KeyHash.of(key);
    retainForRead();
    try {
      if (purpose == Purpose.POINT && column == Column.LARGE) {
        ValuePlace place = cachedPlace(key);
        if (canPointTo(place) && layers.find(key, hash) == null) {
          return Objects.requireNonNull(place).standIn();
        }
      }
      Versioned known = inMemory(column, key, hash);
      return known == null ? inFiles(column, key, hash, purpose) : ifPresent(known);
    } finally {
      release();
    }
  }

  /**
   * What the buffers or else a cache say: a value, {@link HotCache#ABSENT}, or null for nothing.
   */
  private @Nullable Versioned inMemory(Column column, byte[] key, long hash) {
    if (column == Column.SMALL) {
      hot.prefetch(hash);
    }
    BufferedRow recent = layers.find(key, hash);
    if (recent != null) {
      return recent.isDelete() ? HotCache.ABSENT : recent.copyState();
    }
    if (column == Column.SMALL && takes(Shortcut.HOT_CACHE)) {
      return hot.get(key, hash, position.seqno());
    }
    return column == Column.LARGE && takes(Shortcut.LARGE_VALUE_CACHE)
        ? shared.large.get(key, hash, position.seqno())
        : null;
  }

  private boolean canPointTo(@Nullable ValuePlace place) {
    return place != null && shared.values.acceptsHistory(place.file());
  }

  private Versioned inValueFile(byte[] key, long hash, ValuePlace place, Purpose purpose) {
    if (purpose == Purpose.POINT && canPointTo(place)) {
      return place.standIn();
    }
    Versioned value = shared.values.read(key, place);
    if (purpose == Purpose.USE) {
      fill(Column.LARGE, key, hash, place.storedWith(value.value()));
    }
    return value;
  }

  private @Nullable Versioned inFiles(Column column, byte[] key, long hash, Purpose purpose) {
    byte[] stored = column == Column.RECORD ? recordRow(key) : snapshot.get(column, key);
    ValuePlace place = column == Column.LARGE ? ValuePlace.ofStored(stored) : null;
    if (place != null) {
      return inValueFile(key, hash, place, purpose);
    }
    boolean fillsCache = purpose == Purpose.USE;
    if (stored != null && fillsCache) {
      fill(column, key, hash, stored);
    } else if (fillsCache && column == Column.LARGE) {
      fill(column, key, hash, new byte[0]);
    }
    return stored == null ? null : StoredValue.decode(stored);
  }

  private byte @Nullable [] recordRow(byte[] key) {
    return Stamp.seqno(key, key.length) > recordFiles().after()
        ? recordFiles().get(key, position.seqno())
        : segments.get(snapshot, key);
  }

  private void fill(Column column, byte[] key, long hash, byte[] stored) {
    if (column == Column.SMALL) {
      hot.fill(key, hash, stored, position.seqno());
    } else if (column == Column.LARGE) {
      shared.large.fill(key, hash, stored, position.seqno());
    }
  }

  private static @Nullable Versioned ifPresent(Versioned known) {
    return known.seqno() == HotCache.ABSENT.seqno() ? null : known;
  }

  /** Keeps the snapshot alive even if another thread closes the view in the middle of a read. */
  private void retainForRead() {
    if (!tryRetain()) {
      throw Refusals.closed();
    }
  }
}
