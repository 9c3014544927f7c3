package io.tidemark.store.rights;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.IndexEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Is shown each key that a query reads, and may throw. */
public interface KeyCheck {
  /** With an index, the key is one of that index. */
  void check(Table table, @Nullable Index index, Bytes key);

  /** Checks the keys of rows that a scan found, in the table and in the index that it used. */
  default void checkAll(Table table, @Nullable Index index, List<Row> rows) {
    for (Row row : rows) {
      check(table, null, row.key());
      if (index != null) {
        check(table, index, IndexEntry.of(index, row).indexKey());
      }
    }
  }

  /** Whether a key of the table may fail. If so, the query gets no reader that bypasses this. */
  boolean concerns(Table table);
}
