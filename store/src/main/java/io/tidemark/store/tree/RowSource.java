package io.tidemark.store.tree;

import io.tidemark.store.engine.AppendedRows;
import java.util.function.Consumer;

/** The committed rows of record tables, from wherever they are by now. It may wait for a disk. */
@FunctionalInterface
public interface RowSource {
  /**
   * The rows after one sequence number, of at least one transaction, and as far as another at most.
   *
   * @throws io.tidemark.api.TidemarkException if they cannot be had now, or ever again
   */
  AppendedRows read(long after, long through);

  /** Offers all the rows between two sequence numbers, in commit order. */
  default void forEach(long after, long through, Consumer<AppendedRows.Appended> taker) {
    for (long reached = after; reached < through; ) {
      AppendedRows part = read(reached, through);
      part.rows().forEach(taker);
      reached = part.through();
    }
  }
}
