package io.tidemark.replica.receipt;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.TxId;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.AppendedRows.Appended;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Searches a table's frozen rows for those of one transaction. One call reads a bounded number, and
 * the next for that transaction goes on from there. That is sound since no row is added to a frozen
 * space. Thread-safe.
 */
final class PutRowSearches {
  /** Above this, the searches that have waited longest start again. */
  private static final int REMEMBERED_BYTES = 16 << 20;

  private static final int SEARCH_OVERHEAD_BYTES = 256;

  private record Search(TxId id, Span span) {}

  /** The stored keys that were found, and the first that is still unread, if there is one. */
  private record Progress(List<Bytes> found, @Nullable Bytes next) {}

  private final int rowsAtOnce;
  private final Cache<Search, Progress> longSearches =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(REMEMBERED_BYTES)
          .weigher(PutRowSearches::bytesOf)
          .build();

  PutRowSearches(int rowsAtOnce) {
    this.rowsAtOnce = rowsAtOnce;
  }

  /** The rows whose keys start with {@code under}, or nothing while some are still unread. */
  Optional<List<Appended>> find(TxId id, Space frozen, Bytes under, Snapshot state) {
    var search = new Search(id, Span.of(frozen, KeyRange.prefix(under)));
    Progress before = longSearches.getIfPresent(search);
    Progress now =
        goOn(search, before != null ? before : new Progress(List.of(), search.span.from()), state);
    if (before != null || now.next != null) {
      longSearches.put(search, now);
    }
    if (now.next != null) {
      return Optional.empty();
    }

    List<Appended> rows = new ArrayList<>();
    for (Bytes key : now.found) {
      Versioned row = state.read(new StoredKey(key.array()));
      if (row != null && row.version().equals(id)) { // The table may have been dropped since.
        rows.add(new Appended(key.array(), row));
      }
    }
    return Optional.of(rows);
  }

  private Progress goOn(Search search, Progress before, Snapshot state) {
    if (before.next == null) {
      return before;
    }
    List<Bytes> found = new ArrayList<>(before.found);
    try (Cursor put = state.cursor(new Span(before.next, search.span.to()), Order.FORWARD)) {
      for (int read = 0; put.next(); read++) {
        if (read == rowsAtOnce) {
          return new Progress(found, Bytes.wrap(put.key()));
        }
        if (put.value().version().equals(search.id)) {
          found.add(Bytes.wrap(put.key()));
        }
      }
    }
    return new Progress(found, null);
  }

  private static int bytesOf(Search search, Progress progress) {
    return SEARCH_OVERHEAD_BYTES
        + 2 * search.span.from().length()
        + (progress.next == null ? 0 : progress.next.length())
        + progress.found.stream().mapToInt(Bytes::length).sum();
  }
}
