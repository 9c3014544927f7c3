package io.tidemark.store.txn.execute;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import org.jspecify.annotations.Nullable;

/** Is shown each key that a query reads, and may throw. */
public interface KeyCheck {
  /** With an index, the key is one of that index. */
  void check(Table table, @Nullable Index index, Bytes key);

  /** Whether a key of the table may fail. If so, the query gets no reader that bypasses this. */
  boolean concerns(Table table);
}
