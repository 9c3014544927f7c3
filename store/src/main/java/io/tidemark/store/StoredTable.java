package io.tidemark.store;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.IndexEntry;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a table's rows and {@linkplain IndexSpace index entries} map to stored keys.
 *
 * <p>A record table has a second, <em>frozen</em> space, with any rows that were put while it had
 * the layout {@code APPEND}. Reads show both as one table.
 */
public final class StoredTable {
  /**
   * An index of the version that is about to become active. If that is to use a new build, every
   * write keeps the build right. If it is to use the one that the table has, every write checks
   * that both versions give the row the same entry.
   *
   * @param objection the key that a write sets if they do not, or if the extractor throws
   */
  public record Upcoming(IndexSpace entries, StoredKey objection) {}

  private final Table table;
  private final Space space;
  private final boolean isCachedAsSettings;
  private final @Nullable Space frozen;
  private final List<IndexSpace> indexes;
  private final List<Upcoming> upcoming;
  private final @Nullable String whyNoWrites;

  /** A table that has no declaration, so that each index's one build has the index's name. */
  public StoredTable(Table table) {
    this(table, indexSpaces(table, Index::name), List.of(), null);
  }

  /** A table with those of its indexes that the declaration has a build of. */
  public StoredTable(Table table, Declaration declared) {
    this(table, indexSpaces(table, index -> declared.indexes().get(index.name())), List.of(), null);
  }

  private StoredTable(
      Table table,
      List<IndexSpace> indexes,
      List<Upcoming> upcoming,
      @Nullable String whyNoWrites) {
    this.table = table;
    this.space = Space.of(table);
    this.isCachedAsSettings = table.holdsSettings() || table.name().equals(Table.REVOKED.name());
    this.frozen =
        table.layout() == Table.Layout.RECORD ? new Space(Family.APPEND, table.name()) : null;
    this.indexes = indexes;
    this.upcoming = upcoming;
    this.whyNoWrites = whyNoWrites;
  }

  public StoredTable withUpcoming(List<Upcoming> next) {
    return new StoredTable(table, indexes, next, null);
  }

  /** The same table, whose writes are {@code UNAVAILABLE} here for this reason. */
  public StoredTable withoutWrites(String reason) {
    return new StoredTable(table, indexes, List.of(), reason);
  }

  public void requireWritesAvailable() {
    if (whyNoWrites != null) {
      throw TidemarkException.unavailable(
          "table %s cannot be written: %s".formatted(table.name(), whyNoWrites));
    }
  }

  public List<IndexSpace> indexes() {
    return indexes;
  }

  public List<Upcoming> upcoming() {
    return upcoming;
  }

  public Table table() {
    return table;
  }

  public StoredKey key(Bytes key) {
    Limits.require("a key's size", key.length(), Limits.KEY_BYTES);
    boolean isFrozen = frozen != null && !RecordKey.isStamped(key);
    return new StoredKey(isFrozen ? Objects.requireNonNull(frozen).key(key) : space.key(key));
  }

  /** Whether this is a table of settings that the snapshot knows to have no row. */
  public boolean isEmptySettingsIn(Snapshot snapshot) {
    return isCachedAsSettings && snapshot.hasNoSettingsIn(space);
  }

  /** Reads a row with a function that reads stored keys. */
  public <V> @Nullable V read(Function<StoredKey, @Nullable V> reader, Bytes key) {
    V found = reader.apply(key(key));
    // A key that was put may look like a stamped one.
    return found == null && frozen != null && RecordKey.isStamped(key)
        ? reader.apply(new StoredKey(frozen.key(key)))
        : found;
  }

  /** The key of a transaction's appended row with this number, until it has an ID. */
  public StoredKey appendedKey(Bytes owner, int number) {
    if (frozen == null) {
      throw TidemarkException.badRequest(
          "table " + table.name() + " takes no appends, as its layout is not RECORD");
    }
    Limits.require("an owner's size", owner.length(), Limits.KEY_BYTES - Stamp.BYTES);
    if (RecordKey.markIn(owner.array(), 0) >= 0) {
      throw TidemarkException.badRequest(
          "an owner may not hold the byte 0xFF, as " + owner + " does");
    }
    return new StoredKey(space.key(RecordKey.of(owner, Stamp.UNSEQUENCED, number)));
  }

  public Span span(KeyRange range) {
    requireWithinLimits(range);
    return Span.of(space, range);
  }

  static void requireWithinLimits(KeyRange range) {
    // One more than a key, since a range may start or end just after one.
    int longest = Math.max(range.from().length(), range.to() == null ? 0 : range.to().length());
    Limits.require("the size of a range's end", longest, Limits.KEY_BYTES + 1);
  }

  /** The range's first rows: {@code limit} of them, or fewer once they fill {@code maxBytes}. */
  public List<Row> scan(StoredReader reader, KeyRange range, int limit, long maxBytes) {
    return scan(reader, range, Order.FORWARD, limit, maxBytes);
  }

  /** Likewise, from either end. */
  public List<Row> scan(
      StoredReader reader, KeyRange range, Order order, int limit, long maxBytes) {
    List<Row> rows = new ArrayList<>();
    scan(reader, range, order, limit, maxBytes, rows::add);
    return rows;
  }

  /** The same rows, handed over as they are found. */
  public void scan(
      StoredReader reader,
      KeyRange range,
      Order order,
      int limit,
      long maxBytes,
      Consumer<Row> out) {
    page(cursor(reader, range, order, false), limit, maxBytes, out);
  }

  /** A forward scan for which a record table's retired rows are left out, and are no error. */
  public void scanKept(
      StoredReader reader, KeyRange range, int limit, long maxBytes, Consumer<Row> out) {
    page(cursor(reader, range, Order.FORWARD, true), limit, maxBytes, out);
  }

  /** See {@link io.tidemark.api.procedure.Reader#scanIndex}. */
  public List<Row> scanIndex(
      StoredReader reader,
      Index index,
      KeyRange indexKeys,
      Order order,
      @Nullable Row after,
      int limit) {
    requireLimit(limit);
    List<Row> rows = new ArrayList<>();
    if (limit > 0) {
      IndexEntry last = after == null ? null : IndexEntry.of(indexSpace(index).index(), after);
      scanEntries(
          reader,
          index,
          indexKeys,
          order,
          last,
          entry -> rows.add(rowOf(reader, entry)) && rows.size() < limit);
    }
    return rows;
  }

  /** Offers the entries under a range of index keys, from beyond one on, while they are wanted. */
  public void scanEntries(
      StoredReader reader,
      Index index,
      KeyRange indexKeys,
      Order order,
      @Nullable IndexEntry after,
      Predicate<IndexEntry> wantsMore) {
    IndexSpace entries = indexSpace(index);
    try (Cursor cursor = reader.cursor(entries.span(indexKeys, order, after), order)) {
      while (cursor.next() && wantsMore.test(IndexSpace.decode(entries.space(), cursor.key()))) {
        // The test has taken the entry.
      }
    }
  }

  /** The row that an entry of one of this table's indexes stands for. */
  public Row rowOf(StoredReader reader, IndexEntry entry) {
    Versioned value = reader.read(key(entry.rowKey()));
    Check.that(value != null, "an index entry has its row", table.name(), entry.rowKey());
    return row(entry.rowKey(), Objects.requireNonNull(value));
  }

  static Row row(Bytes key, Versioned value) {
    return new Row(key, value.bytes(), value.version());
  }

  /** All of the range's rows, in order. Throws {@code TOO_OLD} if some may have retired. */
  public Cursor cursor(StoredReader reader, KeyRange range) {
    return cursor(reader, range, Order.FORWARD, false);
  }

  private Cursor cursor(StoredReader reader, KeyRange range, Order order, boolean skipsRetired) {
    Span span = span(range);
    if (frozen == null) {
      return reader.cursor(span, order);
    }
    Retired retired = Retirement.of(reader);
    if (!skipsRetired) {
      Retirement.requireKept(retired, table, range);
    }
    return new RecordRows(
        reader.cursor(span, order),
        reader.frozenCursor(Span.of(frozen, range), order),
        order,
        retired.through().seqno());
  }

  private IndexSpace indexSpace(Index index) {
    for (IndexSpace each : indexes) {
      if (each.index().name().equals(index.name())) {
        return each;
      }
    }
    throw new TidemarkException(
        ErrorCode.NOT_FOUND,
        "table %s has no index %s at this version".formatted(table.name(), index.name()));
  }

  private static List<IndexSpace> indexSpaces(
      Table table, Function<Index, @Nullable String> builds) {
    List<IndexSpace> spaces = new ArrayList<>(table.indexes().size());
    for (Index index : table.indexes()) {
      String build = builds.apply(index);
      if (build != null) {
        spaces.add(IndexSpace.of(table.name(), index, build));
      }
    }
    return spaces;
  }

  private static void requireLimit(int limit) {
    if (limit < 0) {
      throw TidemarkException.badRequest("a scan's limit cannot be negative: " + limit);
    }
  }

  private static void page(Cursor opened, int limit, long maxBytes, Consumer<Row> out) {
    long bytes = 0;
    try (Cursor cursor = opened) {
      requireLimit(limit);
      for (int rows = 0; rows < limit && bytes < maxBytes && cursor.next(); rows++) {
        Row row = row(Space.userKey(cursor.key()), cursor.value());
        out.accept(row);
        bytes += (long) row.key().length() + row.value().length();
      }
    }
  }
}
