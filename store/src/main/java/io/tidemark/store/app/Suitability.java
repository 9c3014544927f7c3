package io.tidemark.store.app;

import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Declaration;
import io.tidemark.store.StoredTable;
import io.tidemark.store.txn.StoredTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Whether a version's tables and procedures fit what the store already has. */
record Suitability(Catalog builtIn, boolean adoptsPlainTables) {
  /** Why the version cannot become active now, or null if it can. */
  @Nullable String objectionTo(String application, ApplicationVersion code, StoredTransaction tx) {
    for (Table table : code.tables()) {
      String objection = objectionTo(table, code.wasBuiltIn(), tx);
      if (objection != null) {
        return objection;
      }
    }
    for (String procedure : code.procedureNames()) {
      if (builtIn.hasProcedure(procedure)) {
        return "procedure " + procedure + " is built in";
      }
    }
    for (Map.Entry<String, Deployment> other : Deployment.all(tx).entrySet()) {
      boolean clashes =
          code.tableNames().stream().anyMatch(other.getValue().tables()::contains)
              || code.procedureNames().stream().anyMatch(other.getValue().procedures()::contains);
      if (clashes && !other.getKey().equals(application)) {
        return "it shares the name of a table or procedure with " + other.getKey();
      }
    }
    return null;
  }

  /** Whether a table with no declaration has been the application's all along, and never plain. */
  boolean hasHadUndeclared(Table table, ApplicationVersion code, StoredTransaction tx) {
    return Declaration.of(table.name(), tx) == null
        && (code.wasBuiltIn()
            || adoptsPlainTables
            || table.holdsSettings()
            || hasRows(table.name(), table.layout(), tx));
  }

  private @Nullable String objectionTo(Table table, boolean wasBuiltIn, StoredTransaction tx) {
    String name = table.name();
    if (builtIn.tables().stream().anyMatch(own -> own.name().equals(name))) {
      return "table " + name + " is built in";
    }
    Declaration declared = Declaration.of(name, tx);
    if (declared == null && wasBuiltIn) {
      return null;
    }
    Table.Layout before = declared == null ? Table.Layout.LARGE : declared.layout();
    boolean keepsRows =
        before == table.layout()
            || (before == Table.Layout.APPEND && table.layout() == Table.Layout.RECORD);
    if ((keepsRows && (declared != null || adoptsPlainTables)) || isEmpty(name, before, tx)) {
      return null;
    }
    return declared == null
        ? "table %s already has rows, as a plain table. Drop it, or choose another name"
            .formatted(name)
        : "table %s has rows, so its layout cannot change from %s to %s"
            .formatted(name, before, table.layout());
  }

  static boolean isEmpty(String table, Table.Layout layout, StoredTransaction tx) {
    boolean mayHaveArchivedRows =
        layout == Table.Layout.RECORD && tx.retired().through().seqno() > 0;
    return !mayHaveArchivedRows && !hasRows(table, layout, tx);
  }

  private static boolean hasRows(String table, Table.Layout layout, StoredTransaction tx) {
    List<Row> first = new ArrayList<>();
    new StoredTable(Table.of(table, layout))
        .scanKept(tx.stored(), KeyRange.ALL, 1, Long.MAX_VALUE, first::add);
    return !first.isEmpty();
  }
}
