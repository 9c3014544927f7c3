package io.tidemark.store;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a table's rows and index entries map to stored keys. An index is a space named {@code
 * TABLE/INDEX}, which no table can be. Its keys are the index key's length in two bytes, the index
 * key, and the row's key; its values are empty.
 */
public final class StoredTable {
  private final Table table;
  private final Space space;
  private final List<Space> indexSpaces;

  public StoredTable(Table table) {
    this.table = table;
    this.space = Space.of(table);
    this.indexSpaces = new ArrayList<>(table.indexes().size());
    for (Index index : table.indexes()) {
      indexSpaces.add(new Space(Family.SMALL, table.name() + "/" + index.name()));
    }
  }

  public Table table() {
    return table;
  }

  public StoredKey key(Bytes key) {
    Limits.require("a key's size", key.length(), Limits.KEY_BYTES);
    return new StoredKey(space.key(key));
  }

  public Span span(KeyRange range) {
    // One more than a key, since a range may start or end just after one.
    int longest = Math.max(range.from().length(), range.to() == null ? 0 : range.to().length());
    Limits.require("the size of a range's end", longest, Limits.KEY_BYTES + 1);
    return Span.of(space, range);
  }

  /** The row's entry in the table's index with this number, or null if it has none. */
  public @Nullable StoredKey indexEntry(int index, Bytes key, byte @Nullable [] value) {
    Bytes indexKey =
        value == null
            ? null
            : table.indexes().get(index).extractor().indexKey(key, Bytes.wrap(value));
    return indexKey == null
        ? null
        : new StoredKey(indexSpaces.get(index).key(entryPrefix(indexKey).concat(key)));
  }

  /** The range's first rows: {@code limit} of them, or fewer once they fill {@code maxBytes}. */
  public List<Row> scan(StoredReader reader, KeyRange range, int limit, long maxBytes) {
    List<Row> rows = new ArrayList<>();
    scan(reader, range, limit, maxBytes, rows::add);
    return rows;
  }

  /** The same rows, handed over as they are found. */
  public void scan(
      StoredReader reader, KeyRange range, int limit, long maxBytes, Consumer<Row> out) {
    page(reader, span(range), limit, maxBytes, at -> row(Space.userKey(at.key()), at.value()), out);
  }

  /** Likewise the rows under an index key, from the first row key above {@code after}. */
  public List<Row> lookup(
      StoredReader reader,
      Index index,
      Bytes indexKey,
      @Nullable Bytes after,
      int limit,
      long maxBytes) {
    Bytes prefix = entryPrefix(indexKey);
    KeyRange entries = KeyRange.prefix(prefix);
    Span span =
        Span.of(indexSpace(index), after == null ? entries : entries.after(prefix.concat(after)));
    List<Row> rows = new ArrayList<>();
    page(
        reader,
        span,
        limit,
        maxBytes,
        at -> {
          Bytes entry = Space.userKey(at.key());
          Bytes key = entry.slice(prefix.length(), entry.length());
          Versioned value = reader.read(key(key));
          Check.that(value != null, "an index entry has its row", index.name(), key);
          return row(key, Objects.requireNonNull(value));
        },
        rows::add);
    return rows;
  }

  static Row row(Bytes key, Versioned value) {
    return new Row(key, value.bytes(), value.version());
  }

  private Space indexSpace(Index index) {
    for (int i = 0; i < indexSpaces.size(); i++) {
      if (table.indexes().get(i).name().equals(index.name())) {
        return indexSpaces.get(i);
      }
    }
    throw new TidemarkException(
        ErrorCode.NOT_FOUND, "table %s has no index %s".formatted(table.name(), index.name()));
  }

  private static Bytes entryPrefix(Bytes indexKey) {
    Limits.require("an index key's size", indexKey.length(), Limits.KEY_BYTES);
    ByteBuffer prefix = ByteBuffer.allocate(Short.BYTES + indexKey.length());
    return Bytes.wrap(prefix.putShort((short) indexKey.length()).put(indexKey.array()).array());
  }

  private static void page(
      StoredReader reader,
      Span span,
      int limit,
      long maxBytes,
      Function<Cursor, Row> rowAt,
      Consumer<Row> out) {
    if (limit < 0) {
      throw TidemarkException.badRequest("a scan's limit cannot be negative: " + limit);
    }
    long bytes = 0;
    try (Cursor cursor = reader.cursor(span)) {
      for (int rows = 0; rows < limit && bytes < maxBytes && cursor.next(); rows++) {
        Row row = rowAt.apply(cursor);
        out.accept(row);
        bytes += (long) row.key().length() + row.value().length();
      }
    }
  }
}
