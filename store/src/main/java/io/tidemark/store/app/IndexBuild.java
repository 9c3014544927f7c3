package io.tidemark.store.app;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Declaration;
import io.tidemark.store.IndexSpace;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.os.ForeignFailure;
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
 *
 * <p>Each pass is first cut by key into <em>parts</em>. Every part has a note of its own, so the
 * pages of different parts do not conflict.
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

  /**
   * The pass under way, which is done up to this key. Only a leader of release 0.2.0 moves the key;
   * it knows no parts, and so does their work again.
   */
  record Progress(Pass pass, @Nullable Bytes after) {
    KeyRange rest() {
      return after == null ? KeyRange.ALL : KeyRange.ALL.after(after);
    }
  }

  /** What is left of a part: the keys from one, and below the other if there is one. */
  record Rest(Bytes from, @Nullable Bytes to) {}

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

  /** The table in such a name. */
  static String tableOf(String index) {
    return index.substring(0, index.indexOf('/'));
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
  boolean hasObjection(Reader tx) {
    return tx.get(NOTES, noteKey("objection")) != null;
  }

  boolean isDone(Reader tx) {
    return progress(tx).pass() == Pass.DONE;
  }

  /** Whether the pass under way has been cut into parts. */
  boolean isCut(Reader state) {
    return state.get(NOTES, noteKey("cut/" + progress(state).pass())) != null;
  }

  /** What the pass under way walks through. */
  Space walked(Reader state) {
    return progress(state).pass() == Pass.ROWS ? Space.of(table) : entries.space();
  }

  /** Notes parts that together cover the rest of the pass, whatever the cuts are. */
  void cut(StoredTransaction tx, List<Bytes> cuts) {
    Progress at = progress(tx);
    Bytes from = at.rest().from();
    int number = 0;
    for (Bytes to : cuts) {
      if (to.compareTo(from) > 0 && to.length() <= Limits.KEY_BYTES) {
        tx.put(NOTES, partKey(at.pass(), number++), Json.write(new Rest(from, to)));
        from = to;
      }
    }
    tx.put(NOTES, partKey(at.pass(), number), Json.write(new Rest(from, null)));
    tx.put(NOTES, noteKey("cut/" + at.pass()), Bytes.EMPTY);
  }

  /** The notes' keys of the first parts of the pass that are not finished. */
  List<Bytes> openParts(Reader state, int most) {
    KeyRange parts = KeyRange.prefix(partPrefix(progress(state).pass()));
    return state.scan(NOTES, parts, most).stream().map(Row::key).toList();
  }

  /** Goes on to the next pass, if every part of this one is finished. */
  void endPassIfFinished(StoredTransaction tx) {
    if (isCut(tx) && openParts(tx, 1).isEmpty()) {
      Pass next = progress(tx).pass() == Pass.ROWS && isExisting(tx) ? Pass.ENTRIES : Pass.DONE;
      tx.put(NOTES, noteKey("progress"), Json.write(new Progress(next, null)));
    }
  }

  /** Does a part's next page, unless that part or its pass is over. */
  void doPage(StoredTransaction tx, Bytes part) throws BadRow {
    Pass pass = progress(tx).pass();
    Bytes note = tx.get(NOTES, part);
    if (note == null || !part.startsWith(partPrefix(pass))) {
      return;
    }
    Rest rest = Json.readKnown(note, Rest.class);
    var range = new KeyRange(rest.from(), rest.to());
    Bytes last = pass == Pass.ROWS ? rowsPage(tx, range) : entriesPage(tx, range);
    if (last == null) {
      tx.delete(NOTES, part);
    } else {
      tx.put(NOTES, part, Json.write(new Rest(last.successor(), rest.to())));
    }
  }

  /** Returns the page's last key, or null if the range is empty. */
  private @Nullable Bytes rowsPage(StoredTransaction tx, KeyRange range) throws BadRow {
    boolean existing = isExisting(tx);
    List<Row> rows = new StoredTable(table).scan(tx.stored(), range, PAGE_ROWS, PAGE_BYTES);
    for (Row row : rows) {
      StoredKey entry = entryOf(row.key(), row.value().array());
      if (entry != null && !existing) {
        tx.set(entry, new byte[0]);
      } else if (entry != null && tx.stored().read(entry) == null) {
        object(tx);
      }
    }
    return rows.isEmpty() ? null : rows.getLast().key();
  }

  private @Nullable Bytes entriesPage(StoredTransaction tx, KeyRange range) throws BadRow {
    StoredTable stored = new StoredTable(table);
    byte[] last = null;
    long bytes = 0;
    try (Cursor cursor = tx.stored().cursor(Span.of(entries.space(), range))) {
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
    return last == null ? null : Space.userKey(last);
  }

  private @Nullable StoredKey entryOf(Bytes key, byte[] value) throws BadRow {
    try {
      return entries.entry(key, value);
    } catch (RuntimeException | LinkageError | StackOverflowError | AssertionError e) {
      // A node's guard reports what a jar threw as the cause of a refusal.
      Throwable own = e instanceof TidemarkException && e.getCause() != null ? e.getCause() : e;
      String what = "index %s threw %s".formatted(name(), ForeignFailure.nameOf(own));
      String message = Ascii.truncate(Objects.toString(own.getMessage(), "no message"), 300, "...");
      String printable = CharMatcher.inRange(' ', '~').negate().replaceFrom(message, '?');
      throw new BadRow(what + Deployment.Refusal.ON_ROW + key + ": " + printable, e);
    }
  }

  private void object(StoredTransaction tx) {
    tx.put(NOTES, noteKey("objection"), Bytes.EMPTY);
  }

  private Progress progress(Reader tx) {
    Bytes row = tx.get(NOTES, noteKey("progress"));
    return row == null ? new Progress(Pass.ROWS, null) : Json.readKnown(row, Progress.class);
  }

  private Bytes partPrefix(Pass pass) {
    return noteKey("part/" + pass + "/");
  }

  private Bytes partKey(Pass pass, int number) {
    return partPrefix(pass).concat(Bytes.utf8(Integer.toString(number)));
  }

  private Bytes noteKey(String kind) {
    return Bytes.utf8(application + "/" + entries.space().name() + "/" + kind);
  }
}
