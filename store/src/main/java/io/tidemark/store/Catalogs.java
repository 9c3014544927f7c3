package io.tidemark.store;

import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as it changes with the store, since the log decides which version of an application
 * is active. Thread-safe; a call that follows such a change may wait for the disk.
 */
public interface Catalogs {
  /** The catalog for transactions that run on the snapshot. */
  Catalog at(Snapshot snapshot);

  /** The same if it is known without a read, and else null. */
  default @Nullable Catalog knownAt(Snapshot snapshot) {
    return null;
  }

  /** The catalog at the head, which may yet be undone. */
  Catalog latest();

  /**
   * The same if it is at hand and was already in force at this sequence number, and otherwise null.
   * It never waits, and runs no application's code.
   */
  default @Nullable Catalog latestIfKnownBy(long seqno) {
    return null;
  }

  /**
   * The same catalogs, with that of a committed version as the latest for good.
   *
   * @param state that version, which is asked for only if the catalog has changed since
   */
  default Catalogs asOf(TxId committed, Supplier<Snapshot> state) {
    return this;
  }

  /** The table for reading the snapshot: with the latest rules, and the layout that it had then. */
  default Table table(String name, Snapshot snapshot) {
    return table(name);
  }

  default Table table(String name) {
    return latest().table(name);
  }

  default Index index(String table, String name) {
    return latest().index(table, name);
  }

  default List<Table> tables() {
    return latest().tables();
  }

  /** Names each function of an application that has lately failed on this node, or is stuck. */
  default List<String> faults() {
    return List.of();
  }
}
