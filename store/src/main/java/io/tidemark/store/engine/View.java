package io.tidemark.store.engine;

import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Versioned;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One committed version of the store. Thread-safe. Keys are stored keys; see {@code Space}. */
public interface View extends AutoCloseable {
  TxId position();

  /** The key's value, or null if it is absent. May wait for the disk. */
  @Nullable Versioned get(byte[] key);

  /**
   * As {@link #get}, but it never waits.
   *
   * @throws NotInMemory if no cache has the answer
   */
  default @Nullable Versioned cached(byte[] key) {
    throw new NotInMemory();
  }

  /** The value of each key, in their order. An engine may overlap its waits for them. */
  default @Nullable Versioned[] getAll(byte[][] keys) {
    var values = new @Nullable Versioned[keys.length];
    for (int i = 0; i < keys.length; i++) {
      values[i] = get(keys[i]);
    }
    return values;
  }

  /** Loads what a {@link #cached} of each key needs, with the waits for memory overlapped. */
  default void prefetchCached(List<byte[]> keys) {}

  /** The rows of a range, whose ends are of one family. */
  Cursor scan(ScanRange range);

  /** The rows from {@code from} up to but not including {@code to}. */
  default Cursor scan(byte[] from, byte[] to) {
    return scan(ScanRange.forward(from, to));
  }

  /**
   * Of a range of {@code Family.RECORD}, the rows appended after one sequence number and up to and
   * with another. It costs what that span holds, however long the record is.
   */
  default Cursor scanAppended(ScanRange range, long after, long through) {
    return FilteredRows.appended(scan(range), after, through);
  }

  /**
   * All rows that were appended in such a span, in commit order, at the cost of those rows alone.
   * Empty unless they lie in that order, as they do in the record's files.
   */
  default Optional<Cursor> scanInCommitOrder(long after, long through) {
    return Optional.empty();
  }

  /** The sequence number after which {@link #scanInCommitOrder} has the rows. */
  default long inCommitOrderAfter() {
    return Long.MAX_VALUE;
  }

  /** The record's files that this version has whole, oldest first. Each follows the last. */
  default List<RecordFileId> recordFiles() {
    return List.of();
  }

  /** Reads one of the {@link #recordFiles}, and throws {@code DAMAGED} unless it is sound. */
  default void verify(RecordFileId file) {}

  /** All rows of a section, for a caller that reads them to the end and will not be back. */
  default Cursor scanOnce(StateSection section) {
    return section.family() == Family.RECORD
        ? scanAppended(section.range(), section.after(), section.through())
        : scan(section.range());
  }

  /** About how much of the engine's table files a section takes. It reads only their indexes. */
  default long storedBytes(StateSection section) {
    return 0;
  }

  /** The key's puts and deletes up to this version, newest first, as far as history reaches. */
  List<Revision> revisions(byte[] key, int limit);

  /** The horizon of this version or a later one, which says what may be gone. Cheap. */
  Horizon latestHorizon();

  /**
   * Release 0.1.0 forgot request IDs of any form, by the time of their transactions. Those before
   * this time may be gone; it is zero if none is. Cheap.
   */
  long requestFloorMillis();

  @Override
  void close();
}
