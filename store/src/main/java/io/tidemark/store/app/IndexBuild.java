package io.tidemark.store.app;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Declaration;
import io.tidemark.store.IndexSpace;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes one index right for an upgrade, a page at a time, while the active version goes on writing.
 *
 * <p>If the table has a build of the index already, it is <em>checked</em>: every row must have its
 * entry, and every entry its row. Otherwise a new build is <em>filled</em>. Rows that are written
 * meanwhile are their writers' business, as {@link StoredTable.Upcoming} describes.
 */
record IndexBuild(String application, Table table, IndexSpace entries) {
  /** Progress and objections, under keys that start with the application's name and a slash. */
  static final Table NOTES = Table.of("sys.upgrades", Table.Layout.LARGE);

  /** Small enough that a writer who waits for a page hardly notices. */
  static final int PAGE_ROWS = 500;

  private static final long PAGE_BYTES = 1 << 20;

  enum Pass {
    ROWS,
    ENTRIES,
    DONE
  }

  /** The page that is next: of this pass, from above this key. */
  record Progress(Pass pass, @Nullable Bytes after) {
    KeyRange rest() {
      return after == null ? KeyRange.ALL : KeyRange.ALL.after(after);
    }
  }

  /** The extractor threw. It names the row, and none of its value. */
  static final class BadRow extends Exception {
    private static final long serialVersionUID = 1;

    BadRow(String message, Throwable cause) {
      super(message, cause);
    }
  }

  static List<IndexBuild> allOf(
      String application, ApplicationVersion code, Deployment.Upgrade upgrade) {
    Map<String, String> builds = Objects.requireNonNull(upgrade.builds());
    List<IndexBuild> all = new ArrayList<>();
    for (Table table : code.tables()) {
      table
          .indexes()
          .forEach(
              index -> {
                String build =
                    Objects.requireNonNull(builds.get(table.name() + "/" + index.name()));
                all.add(
                    new IndexBuild(application, table, IndexSpace.of(table.name(), index, build)));
              });
    }
    return all;
  }

  /** The index, as {@code TABLE/INDEX}. */
  String name() {
    return table.name() + "/" + entries.index().name();
  }

  StoredTable.Upcoming upcoming() {
    return new StoredTable.Upcoming(entries, new StoredTable(NOTES).key(noteKey("objection")));
  }

  /** Whether this is the build that the table has now. */
  boolean isExisting(StoredTransaction tx) {
    Declaration declared = Declaration.of(table.name(), tx);
    String build = declared == null ? null : declared.indexes().get(entries.index().name());
    return entries.space().name().equals(table.name() + "/" + build);
  }

  /** Whether a page or a writer has found that this build cannot serve. */
  boolean hasObjection(StoredTransaction tx) {
    return tx.get(NOTES, noteKey("objection")) != null;
  }

  boolean isDone(StoredTransaction tx) {
    return progress(tx).pass() == Pass.DONE;
  }

  void doPage(StoredTransaction tx) throws BadRow {
    Progress at = progress(tx);
    Progress next = at.pass() == Pass.ROWS ? rowsPage(tx, at) : entriesPage(tx, at);
    tx.put(NOTES, noteKey("progress"), Json.write(next));
  }

  private Progress rowsPage(StoredTransaction tx, Progress at) throws BadRow {
    boolean existing = isExisting(tx);
    List<Row> rows = new StoredTable(table).scan(tx.stored(), at.rest(), PAGE_ROWS, PAGE_BYTES);
    for (Row row : rows) {
      StoredKey entry = entryOf(row.key(), row.value().array());
      if (entry != null && !existing) {
        tx.set(entry, new byte[0]);
      } else if (entry != null && tx.stored().read(entry) == null) {
        object(tx);
      }
    }
    return rows.isEmpty()
        ? new Progress(existing ? Pass.ENTRIES : Pass.DONE, null)
        : new Progress(Pass.ROWS, rows.getLast().key());
  }

  private Progress entriesPage(StoredTransaction tx, Progress at) throws BadRow {
    StoredTable stored = new StoredTable(table);
    byte[] last = null;
    long bytes = 0;
    try (Cursor cursor = tx.stored().cursor(Span.of(entries.space(), at.rest()))) {
      for (int count = 0; count < PAGE_ROWS && bytes < PAGE_BYTES && cursor.next(); count++) {
        last = cursor.key();
        Bytes key = IndexSpace.decode(last).rowKey();
        Versioned row = tx.stored().read(stored.key(key));
        bytes += row == null ? 0 : row.value().length;
        if (row == null || !new StoredKey(last).equals(entryOf(key, row.value()))) {
          object(tx);
        }
      }
    }
    return last == null
        ? new Progress(Pass.DONE, null)
        : new Progress(Pass.ENTRIES, Space.userKey(last));
  }

  private @Nullable StoredKey entryOf(Bytes key, byte[] value) throws BadRow {
    try {
      return entries.entry(key, value);
    } catch (RuntimeException | LinkageError | StackOverflowError | AssertionError e) {
      String what = "index %s threw %s".formatted(name(), e.getClass().getName());
      String message = Ascii.truncate(Objects.toString(e.getMessage(), "no message"), 300, "...");
      String printable = CharMatcher.inRange(' ', '~').negate().replaceFrom(message, '?');
      throw new BadRow(what + Deployment.Refusal.ON_ROW + key + ": " + printable, e);
    }
  }

  private void object(StoredTransaction tx) {
    tx.put(NOTES, noteKey("objection"), Bytes.EMPTY);
  }

  private Progress progress(StoredTransaction tx) {
    Bytes row = tx.get(NOTES, noteKey("progress"));
    return row == null ? new Progress(Pass.ROWS, null) : Json.readStored(row, Progress.class);
  }

  private Bytes noteKey(String kind) {
    return Bytes.utf8(application + "/" + entries.space().name() + "/" + kind);
  }
}
