package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.IndexSpace;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.List;

/** Deletes the entries of index builds that nothing uses any more, a page at a time. */
final class UnusedBuilds {
  /** For each such build's space, the key from which entries are left. */
  private static final Table TABLE = Table.of("sys.unused_indexes", Table.Layout.LARGE);

  private UnusedBuilds() {}

  static void add(Transaction tx, String table, String build) {
    tx.put(TABLE, Bytes.utf8(table + "/" + build), Bytes.EMPTY);
  }

  static boolean any(Reader state) {
    return !state.scan(TABLE, KeyRange.ALL, 1).isEmpty();
  }

  static void deletePage(StoredTransaction tx) {
    Row first = tx.scan(TABLE, KeyRange.ALL, 1).getFirst();
    Span rest = Span.of(IndexSpace.named(first.key().asUtf8()), new KeyRange(first.value(), null));
    List<byte[]> page = new ArrayList<>();
    try (Cursor entries = tx.stored().cursor(rest)) {
      while (page.size() < IndexBuild.PAGE_ROWS && entries.next()) {
        page.add(entries.key());
      }
    }
    page.forEach(entry -> tx.set(new StoredKey(entry), null));
    if (page.size() < IndexBuild.PAGE_ROWS) {
      tx.delete(TABLE, first.key());
    } else {
      tx.put(TABLE, first.key(), Space.userKey(page.getLast()));
    }
  }
}
