package io.tidemark.store;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.IndexEntry;
import io.tidemark.store.data.Space;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where one build of an index keeps its entries: a space named {@code TABLE/BUILD}, which no table
 * can be. An entry's key is an encoded {@link IndexEntry}, and its value is empty.
 *
 * <p>A build without a number is in the format of release 0.1.0: the index key's length in two
 * bytes, the index key, and the row's key. That is not in order of index keys, so it serves one key
 * at a time. Activating an application replaces such builds; the built-in ledger keeps its own.
 */
public record IndexSpace(Index index, Space space) {
  public static IndexSpace of(String table, Index index, String build) {
    return new IndexSpace(index, named(table + "/" + build));
  }

  public static Space named(String name) {
    return new Space(Family.SMALL, name);
  }

  /** Whether the space holds an index's entries, and not rows. */
  public static boolean isIndex(Space space) {
    return space.name().contains("/");
  }

  /** The table that a space of rows or of entries belongs to. */
  public static String tableOf(Space space) {
    return space.name().replaceFirst("/.*", "");
  }

  /** The name of the index whose entries the space holds. */
  public static String indexOf(Space space) {
    return Declaration.indexOf(space.name().substring(space.name().indexOf('/') + 1));
  }

  /** The entry under a stored key. At the start of a range of entries, it may be cut short. */
  public static IndexEntry decode(byte[] stored) {
    return decode(Space.ofKey(stored), stored);
  }

  static IndexEntry decode(Space space, byte[] stored) {
    Bytes key = Space.userKey(stored);
    if (isOrdered(space)) {
      return IndexEntry.decode(key);
    }
    if (key.length() < Short.BYTES) {
      return new IndexEntry(Bytes.EMPTY, Bytes.EMPTY);
    }
    int end = Math.min(key.length(), Short.BYTES + ByteBuffer.wrap(key.array()).getShort());
    return new IndexEntry(key.slice(Short.BYTES, end), key.slice(end, key.length()));
  }

  /** The row's entry, or null if it has none. This runs the application's extractor. */
  public @Nullable StoredKey entry(Bytes key, byte @Nullable [] value) {
    Bytes indexKey = value == null ? null : index.extractor().indexKey(key, Bytes.wrap(value));
    if (indexKey == null) {
      return null;
    }
    Limits.require("an index key's size", indexKey.length(), Limits.KEY_BYTES);
    return new StoredKey(space.key(encode(indexKey, key)));
  }

  /** The entries under a range of index keys that a scan meets after one, or all of them. */
  Span span(KeyRange indexKeys, Order order, @Nullable IndexEntry after) {
    KeyRange entries = entriesUnder(indexKeys);
    if (after == null) {
      return Span.of(space, entries);
    }
    Bytes last = encode(after.indexKey(), after.rowKey());
    return Span.of(space, order == Order.REVERSE ? entries.before(last) : entries.after(last));
  }

  private KeyRange entriesUnder(KeyRange indexKeys) {
    Bytes first = encode(indexKeys.from(), Bytes.EMPTY);
    if (indexKeys.equals(KeyRange.only(indexKeys.from()))) {
      Limits.require("an index key's size", indexKeys.from().length(), Limits.KEY_BYTES);
      return KeyRange.prefix(first);
    }
    StoredTable.requireWithinLimits(indexKeys);
    if (!isOrdered(space)) {
      throw TidemarkException.badRequest(
          "index %s is stored as release 0.1.0 built it, and is read by one whole key at a time"
              .formatted(index.name()));
    }
    Bytes to = indexKeys.to();
    return new KeyRange(first, to == null ? null : encode(to, Bytes.EMPTY));
  }

  private Bytes encode(Bytes indexKey, Bytes rowKey) {
    if (isOrdered(space)) {
      return new IndexEntry(indexKey, rowKey).encode();
    }
    ByteBuffer entry = ByteBuffer.allocate(Short.BYTES + indexKey.length() + rowKey.length());
    entry.putShort((short) indexKey.length()).put(indexKey.array()).put(rowKey.array());
    return Bytes.wrap(entry.array());
  }

  private static boolean isOrdered(Space space) {
    return Declaration.isNumbered(space.name());
  }
}
