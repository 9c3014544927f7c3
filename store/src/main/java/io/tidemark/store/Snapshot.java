package io.tidemark.store;

import com.google.common.collect.Lists;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.AppendedRows;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.FilteredRows;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.View;
import io.tidemark.store.os.StackRoom;
import io.tidemark.store.window.Lineage;
import io.tidemark.store.window.OverlayCursor;
import io.tidemark.store.window.RememberedReads;
import io.tidemark.store.window.SettingsCache;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.Spans;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.WindowView;
import io.tidemark.store.window.counter.CounterPlace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One version of the store. Any thread may read it, and a read may wait for the disk. Once a
 * rollback has undone the version, every read fails with {@code ROLLED_BACK}.
 *
 * <p>It holds on to the window's memory and the engine's files as they were, so close it soon; for
 * a long read, open the same version again for each page.
 */
public final class Snapshot implements Reader, StoredReader, SettingsCache.Source, AutoCloseable {
  /** Most snapshots serve a run or two, and would gain nothing by {@link RecentReads}. */
  private static final int BATCH_READS_BEFORE_CACHE = 3;

  private final View base;
  private final long baseSeqno;
  private final WindowView window;
  private final TxId version;
  private final Supplier<WindowView> latest;
  private final ScanPrefixes heads;
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile @Nullable Guard guard;
  private @Nullable RememberedReads remembered;
  private @Nullable RecentReads recent;
  private int batchReads;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetches.
  private long prefetchSink;

  /** What an owner of the store adds for a reader that no server stands in front of. */
  public interface Guard {
    /** Whether a version below the watermark would survive a crash. */
    boolean isDurable(TxId version);

    /** Throws if the table is stored otherwise than it says. */
    void requireStoredSo(Table table);
  }

  Snapshot(
      View base, WindowView window, TxId version, Supplier<WindowView> latest, ScanPrefixes heads) {
    this.base = base;
    this.baseSeqno = base.position().seqno();
    this.window = window;
    this.version = version;
    this.latest = latest;
    this.heads = heads;
  }

  /** Reads tables and indexes in a view of committed state, and closes the view when closed. */
  public static Snapshot of(View committed) {
    WindowView empty = WindowView.emptyAt(committed.position());
    return new Snapshot(committed, empty, committed.position(), () -> empty, new ScanPrefixes());
  }

  /** Returns this snapshot, which from now on asks the guard. */
  public Snapshot guardedBy(Guard asked) {
    guard = asked;
    return this;
  }

  /** From now on looks each key up only once. Call it before other threads read. */
  public RememberedReads rememberReads() {
    remembered = new RememberedReads();
    return remembered;
  }

  public TxId version() {
    return version;
  }

  /** Whether this node knows by now that the version is committed. */
  public boolean isCommitted() {
    // In this order, so that a watermark that passed a replacement is not taken for this version's.
    Guard asked = guard;
    return latest.get().committed().seqno() >= version.seqno()
        && (asked == null || asked.isDurable(version))
        && !isRolledBack();
  }

  /** As much of this snapshot as is committed. It shares this one's hold, so do not close it. */
  public Snapshot committedPart() {
    TxId watermark = latest.get().committed();
    return watermark.seqno() >= version.seqno()
        ? this
        : new Snapshot(base, window, watermark, latest, heads);
  }

  /**
   * This snapshot for a thread that must not wait. A read that neither the window nor a cache can
   * answer throws {@link io.tidemark.store.engine.NotInMemory}. It shares this one's hold.
   */
  public Snapshot inMemory() {
    return new Snapshot(new CachedView(base), window, version, latest, heads);
  }

  public boolean isRolledBack() {
    return lineage().undid(version.seqno());
  }

  /** Tells whether this version has been undone, also after the snapshot is closed. */
  public Lineage lineage() {
    return window.lineage();
  }

  @Override
  public @Nullable Bytes get(Table table, Bytes key) {
    Row row = row(table, key);
    return row == null ? null : row.value();
  }

  /** The key's value with its version, or null if it is absent. */
  public @Nullable Row row(Table table, Bytes key) {
    return row(stored(table), key);
  }

  private @Nullable Row row(StoredTable table, Bytes key) {
    Retirement.requireKept(this, table.table(), key);
    Versioned value = table.read(this::read, key);
    return value == null ? null : StoredTable.row(key, value);
  }

  /** A row for each key, in the same order, and null for each that is absent. */
  public List<@Nullable Row> rows(Table table, List<Bytes> keys) {
    StoredTable stored = stored(table);
    List<@Nullable Row> rows = new ArrayList<>(keys.size());
    for (Bytes key : keys) {
      rows.add(row(stored, key));
    }
    return rows;
  }

  @Override
  public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
    return stored(table).scan(this, range, order, limit, Long.MAX_VALUE);
  }

  /** A page of a scan, which ends early once its keys and values come to {@code maxBytes}. */
  public List<Row> scan(Table table, KeyRange range, int limit, long maxBytes) {
    return stored(table).scan(this, range, Order.FORWARD, limit, maxBytes);
  }

  @Override
  public List<Row> scanIndex(
      Table table, Index index, KeyRange indexKeys, Order order, @Nullable Row after, int limit) {
    return withIndexes(table).scanIndex(this, index, indexKeys, order, after, limit);
  }

  /** The table with the builds that its indexes had at this version, which may be older ones. */
  public StoredTable withIndexes(Table table) {
    StoredTable bare = stored(table);
    Declaration declared = Declaration.of(table.name(), this);
    return declared == null ? bare : new StoredTable(table, declared);
  }

  @Override
  public Retired retired() {
    StackRoom.READ.require();
    return Retirement.of(this);
  }

  /**
   * A key's puts and deletes up to this version, newest first, as far back as history is kept. The
   * list ends early once it holds a page's worth of bytes. It goes on into the table's earlier
   * layouts.
   */
  public List<Revision> revisions(Table table, Bytes key, int limit) {
    requireReadable();
    StoredKey stored = stored(table).key(key);
    Retirement.requireKept(this, table, key);
    List<Revision> all = new ArrayList<>(revisions(stored, limit));
    if (Declaration.of(table.name(), this) != null) {
      for (Table.Layout layout : Table.Layout.values()) {
        StoredKey former = new StoredTable(Table.of(table.name(), layout)).key(key);
        // A table leaves a layout only when it is empty. A record's unstamped key repeats APPEND's.
        if (layout != Table.Layout.RECORD && !former.equals(stored) && read(former) == null) {
          all.addAll(revisions(former, limit));
        }
      }
    }
    var page = new RevisionPage(limit);
    all.stream().sorted(Comparator.comparing(Revision::version).reversed()).forEach(page::keep);
    return page.newestFirst();
  }

  private List<Revision> revisions(StoredKey stored, int limit) {
    RevisionPage page = new RevisionPage(limit);
    window.forEachRevision(stored, baseSeqno, version.seqno(), page::add);
    if (page.room() > 0) {
      page.settle(page.endsInDelete() && base.get(stored.bytes()) != null);
    }
    if (page.room() > 0) {
      base.revisions(stored.bytes(), page.room()).forEach(page::keep);
    }
    return page.newestFirst();
  }

  @Override
  public @Nullable Versioned read(StoredKey key) {
    requireReadable();
    return remembered == null ? lookUp(key) : remembered.read(key, this::lookUp);
  }

  private @Nullable Versioned lookUp(StoredKey key) {
    Versioned found = findInWindow(key);
    return found != null ? WindowView.valueOf(found) : base.get(key.bytes());
  }

  /** Like a {@link #read} of each key, with their waits for memory and for the disk overlapped. */
  public @Nullable Versioned[] readAll(StoredKey[] keys) {
    requireReadable();
    @Nullable Versioned[] values = findAllInWindow(keys);
    int missed = 0;
    for (Versioned found : values) {
      missed += found == null ? 1 : 0;
    }
    byte[][] below = new byte[missed][];
    for (int i = 0, next = 0; next < missed; i++) {
      if (values[i] == null) {
        below[next++] = keys[i].bytes();
      }
    }
    @Nullable Versioned[] stored = base.getAll(below);
    for (int i = 0, next = 0; i < values.length; i++) {
      Versioned found = values[i];
      values[i] = found == null ? stored[next++] : WindowView.valueOf(found);
    }
    return values;
  }

  /** Brings into the processor's cache what a read of these keys will look at. */
  public void prefetch(List<StoredKey> keys) {
    requireReadable();
    prefetchSink = window.prefetchAbsent(keys, baseSeqno);
    base.prefetchCached(Lists.transform(keys, StoredKey::bytes));
  }

  /**
   * Leaves the places of the counters that this version's leader is likely to have, so that an add
   * need not read them. The others become {@link CounterPlace#NONE}.
   */
  public void retainLeaders(long[] places) {
    window.counterTags().retainSuggested(places, version.term());
  }

  /** No row that {@link SettingsCache#covers} was written above this sequence number. */
  public long settingsSince() {
    return window.settings().since();
  }

  /** False if every setting here is Committed, and so is every version of an application. */
  public boolean mayHavePendingSettings() {
    return settingsSince() > latest.get().committed().seqno();
  }

  /** Like {@link #read}, from memory, for a key that {@link SettingsCache#covers}. */
  public @Nullable Versioned readSetting(StoredKey key) {
    return readSetting(key, this);
  }

  /** The same, with a reader of this snapshot for what is not in memory yet. */
  public @Nullable Versioned readSetting(StoredKey key, SettingsCache.Source stored) {
    requireReadable();
    SettingsCache settings = settings();
    return settings != null ? settings.get(key, stored) : stored.read(key);
  }

  @Override
  public boolean isEmpty(Space table) {
    try (Cursor rows = cursor(Span.of(table))) {
      return !rows.next();
    }
  }

  /**
   * Snapshots that give the same one have the same settings. Null if a later write changed them.
   */
  public @Nullable SettingsCache settings() {
    SettingsCache settings = window.settings();
    return version.seqno() >= settings.since() ? settings : null;
  }

  /** Whether this is a table of settings that is known to have no row. It reads nothing. */
  public boolean hasNoSettingsIn(Space table) {
    SettingsCache settings = settings();
    return settings != null && settings.isKnownEmpty(table);
  }

  @Override
  public Cursor cursor(Span span, Order order) {
    requireReadable();
    Cursor known = heads.cursor(span, order, this);
    return known == null ? merged(span, order, () -> heads.watch(span, order, this)) : known;
  }

  /**
   * The window's rows over the engine's. Says once if it passes over many deletes in the window.
   */
  Cursor merged(Span span, Order order, Runnable onManyDeletes) {
    Iterator<byte[]> written = window.keys(span, order, baseSeqno, version.seqno());
    Cursor below = base.scan(rangeOf(span, order));
    if (!written.hasNext()) {
      return below;
    }
    int[] deletes = {0};
    return new OverlayCursor(
        below,
        written,
        order,
        key -> {
          Versioned found = findInWindow(new StoredKey(key));
          if (found != null
              && WindowView.valueOf(found) == null
              && ++deletes[0] == ScanPrefixes.LEAST_DELETES) {
            onManyDeletes.run();
          }
          return found;
        });
  }

  /** The sequence number up to which this snapshot reads from the engine. */
  long drained() {
    return baseSeqno;
  }

  /** The window as it is by now. */
  WindowView latest() {
    return latest.get();
  }

  /** As {@link #cursor}, for the rows of a record table that a span of transactions appended. */
  Cursor appended(Span span, Order order, long after, long through) {
    requireReadable();
    Iterator<byte[]> written =
        through <= baseSeqno
            ? Collections.emptyIterator()
            : window.keys(span, order, baseSeqno, version.seqno());
    Cursor below = base.scanAppended(rangeOf(span, order), after, through);
    return FilteredRows.appended(
        new OverlayCursor(below, written, order, key -> findInWindow(new StoredKey(key))),
        after,
        through);
  }

  /**
   * The rows that a span of transactions appended to any table, in key order from a stored key on.
   * Empty while the engine lacks some of the span.
   */
  public Optional<Cursor> drainedAppends(byte[] from, long after, long through) {
    requireReadable();
    var range = ScanRange.forward(from, new byte[] {Family.RECORD.code(), RecordKey.MARK});
    return through > baseSeqno
        ? Optional.empty()
        : Optional.of(base.scanAppended(range, after, through));
  }

  /**
   * The start of that span, as {@link AppendedRows#read} gives it. Empty if none of it is drained.
   */
  public Optional<AppendedRows> drainedRows(long after, long through, long mostBytes) {
    requireReadable();
    return after >= baseSeqno
        ? Optional.empty()
        : Optional.of(AppendedRows.read(base, after, Math.min(through, baseSeqno), mostBytes));
  }

  /**
   * The rows of {@link #drainedAppends} in commit order. Also empty unless the engine has them in
   * that order.
   */
  public Optional<Cursor> drainedAppendsInOrder(long after, long through) {
    requireReadable();
    return through > baseSeqno ? Optional.empty() : base.scanInCommitOrder(after, through);
  }

  /**
   * A sequence number, this version's or a later one, up to which nothing has written to the spans
   * since this version. It is good for as long as the lineage has not ended.
   */
  public long unchangedUpTo(Spans spans) {
    WindowView now = latest.get();
    boolean unchanged =
        now.lineage().equals(lineage())
            && now.floor() <= version.seqno()
            && now.anyWritten(spans, version.seqno()) == null;
    return unchanged ? now.head().seqno() : version.seqno();
  }

  /** See {@link View#latestHorizon}. The engine cannot have lost what it has yet to see. */
  public Horizon latestHorizon() {
    return base.latestHorizon();
  }

  /** See {@link View#requestFloorMillis}. */
  public long requestFloorMillis() {
    return base.requestFloorMillis();
  }

  /** See {@link View#storedBytes}. */
  public long storedBytes(StateSection section) {
    return base.storedBytes(section);
  }

  @Override
  public void close() {
    StackRoom.READ.require();
    if (!closed.getAndSet(true)) {
      base.close();
    }
  }

  /** Every read that an application makes begins here. */
  private StoredTable stored(Table table) {
    StackRoom.READ.require();
    Guard asked = guard;
    if (asked != null) {
      asked.requireStoredSo(table);
    }
    return new StoredTable(table);
  }

  private static ScanRange rangeOf(Span span, Order order) {
    return new ScanRange(span.from().array(), span.to().array(), order == Order.REVERSE);
  }

  private @Nullable Versioned[] findAllInWindow(StoredKey[] keys) {
    var values = new @Nullable Versioned[keys.length];
    RecentReads known = recent;
    for (int i = 0; known != null && i < keys.length; i++) {
      values[i] = known.get(keys[i]);
    }
    window.findMissing(keys, values, baseSeqno, version.seqno());
    for (int i = 0; known != null && i < keys.length; i++) {
      Versioned found = values[i];
      if (found != null) {
        known.put(keys[i], found);
      }
    }
    if (known == null && ++batchReads >= BATCH_READS_BEFORE_CACHE) {
      recent = new RecentReads();
    }
    return values;
  }

  private @Nullable Versioned findInWindow(StoredKey key) {
    return window.find(key, baseSeqno, version.seqno());
  }

  private void requireReadable() {
    if (closed.get()) {
      throw new IllegalStateException("the snapshot of " + version + " is closed");
    }
    if (isRolledBack()) {
      throw TidemarkException.about(
          ErrorCode.ROLLED_BACK, version, "version " + version + " was rolled back; read again");
    }
  }
}
