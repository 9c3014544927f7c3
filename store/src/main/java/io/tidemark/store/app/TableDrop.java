package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Names;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Declaration;
import io.tidemark.store.StoredTable;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A table that is being dropped. One transaction closes it to writers and members, and the leader
 * then deletes its rows a page at a time, so a rollback and the past need nothing new. A plain
 * table's members still get the deletes in their feeds.
 *
 * <p>An application's table keeps its declaration for good. Otherwise it would turn into a plain
 * table, whose past members could read whatever its rule had been.
 *
 * @param wasPlain whether its declaration serves only to close it, and goes at the end
 * @param after the last key deleted
 * @param deleted how many rows are gone
 */
public record TableDrop(boolean wasPlain, @Nullable Bytes after, long deleted) {
  private static final Table TABLE = Table.of("sys.drops", Table.Layout.LARGE);
  private static final long PAGE_BYTES = 1 << 20;

  /** The drop of this table, if it is under way. */
  static @Nullable TableDrop of(String table, Reader state) {
    Bytes row = state.get(TABLE, Bytes.utf8(table));
    return row == null ? null : Json.readKnown(row, TableDrop.class);
  }

  /** Whether this is a plain table that is closed only until its drop ends. */
  public static boolean closesPlain(String table, Reader state) {
    TableDrop drop = of(table, state);
    return drop != null && drop.wasPlain;
  }

  static boolean any(Reader state) {
    return !state.scan(TABLE, KeyRange.ALL, 1).isEmpty();
  }

  /** Closes the table, unless that is done already. Refuses one that may not be dropped. */
  static void begin(String name, StoredTransaction tx) {
    if (of(Names.require("table", name), tx) != null) {
      return;
    }
    Declaration declared = Declaration.of(name, tx);
    Table table = requireUnused(name, declared, tx);
    if (tx.scan(table, KeyRange.ALL, 1).isEmpty()) {
      throw new TidemarkException(ErrorCode.NOT_FOUND, "there is no table " + name + " with rows");
    }
    // No procedure may write these two tables by name.
    Bytes key = Bytes.utf8(name);
    tx.set(
        new StoredTable(TABLE).key(key),
        Json.write(new TableDrop(declared == null, null, 0)).array());
    if (declared == null) {
      var closed = new Declaration(table.layout(), new TreeMap<>());
      tx.set(new StoredTable(Declaration.TABLE).key(key), closed.encode().array());
    } else {
      Tenures.noteDrop(name, tx);
    }
    Deployment.beginEpoch(tx); // That also has the leader look for work.
  }

  private static Table requireUnused(
      String name, @Nullable Declaration declared, StoredTransaction tx) {
    Deployment.all(tx)
        .forEach(
            (application, deployment) -> {
              if (deployment.tables().contains(name)) {
                throw refusal(name, "the active version of " + application + " declares it");
              }
              if (deployment.next() != null) {
                throw refusal(name, application + " is being upgraded; wait for that to end");
              }
            });
    Table table = tx.catalog().table(name);
    if (declared == null && (name.startsWith("sys.") || tx.catalog().tables().contains(table))) {
      throw refusal(name, "it is built in");
    }
    if (table.layout() == Table.Layout.RECORD) {
      throw refusal(name, "a record table's rows leave only when their period is retired");
    }
    return table;
  }

  /** Deletes the next rows of the first table that is being dropped. */
  static void deletePage(StoredTransaction tx) {
    Row first = tx.scan(TABLE, KeyRange.ALL, 1).getFirst();
    String name = first.key().asUtf8();
    TableDrop drop = Json.readKnown(first.value(), TableDrop.class);
    Declaration declared = Objects.requireNonNull(Declaration.of(name, tx));
    var stored = new StoredTable(Table.of(name, declared.layout()));
    KeyRange rest = drop.after == null ? KeyRange.ALL : KeyRange.ALL.after(drop.after);
    List<Row> page = stored.scan(tx.stored(), rest, IndexBuild.PAGE_ROWS, PAGE_BYTES);
    page.forEach(row -> tx.set(stored.key(row.key()), null));
    if (page.isEmpty()) {
      drop.end(name, declared, tx);
    } else {
      var next = new TableDrop(drop.wasPlain, page.getLast().key(), drop.deleted + page.size());
      tx.put(TABLE, first.key(), Json.write(next));
    }
  }

  private void end(String name, Declaration declared, StoredTransaction tx) {
    Bytes key = Bytes.utf8(name);
    declared.indexes().values().forEach(build -> UnusedBuilds.add(tx, name, build));
    if (wasPlain) {
      tx.delete(Declaration.TABLE, key);
    } else {
      tx.put(Declaration.TABLE, key, new Declaration(declared.layout(), new TreeMap<>()).encode());
      Tenures.noteEndOfDrop(name, tx);
    }
    tx.delete(TABLE, key);
    Deployment.beginEpoch(tx);
  }

  private static TidemarkException refusal(String table, String reason) {
    return TidemarkException.badRequest("table " + table + " cannot be dropped: " + reason);
  }
}
