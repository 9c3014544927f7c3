package io.tidemark.store.engine;

import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import java.util.function.Predicate;

/** The rows of a cursor whose stored keys pass a test. */
public record FilteredRows(Cursor rows, Predicate<byte[]> test) implements Cursor {
  /**
   * Hides what a view's {@link Horizon} has let go among its rows from the key {@code from} on.
   * Each replica deletes those in its own time, and a scan must not show whether this one has.
   */
  public static Cursor kept(View view, byte[] from, Cursor rows) {
    return Horizon.covers(Family.ofKey(from))
        ? new FilteredRows(rows, Horizon.read(view::get)::keeps)
        : rows;
  }

  /**
   * Of rows of {@link Family#RECORD}, those appended after one sequence number and up to another.
   */
  public static Cursor appended(Cursor rows, long after, long through) {
    return new FilteredRows(rows, key -> Stamp.isBetween(key, after, through));
  }

  @Override
  public boolean next() {
    while (rows.next()) {
      if (test.test(rows.key())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public byte[] key() {
    return rows.key();
  }

  @Override
  public Versioned value() {
    return rows.value();
  }

  @Override
  public void close() {
    rows.close();
  }
}
