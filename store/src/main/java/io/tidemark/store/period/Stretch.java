package io.tidemark.store.period;

import io.tidemark.api.Row;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.Catalog;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The rows that some consecutive transactions appended. Segments give them in key order, and their
 * hashes are held until all can be put in commit order.
 */
final class Stretch {
  static final int SEQNO_BITS = 19;
  static final int INDEX_BITS = 21;

  final long after;
  final long through;
  final Tally tally = new Tally();

  private final ByteWriter hashes = new ByteWriter(1 << 12);

  /** For each row: its transaction within the stretch, its number there, and its hash's index. */
  private final LongStream.Builder places = LongStream.builder();

  private byte[] from = {Family.RECORD.code()};
  private Space space = RequestKeys.RESULTS;
  private String table = "";

  Stretch(long after, long through) {
    this.after = after;
    this.through = through;
  }

  /** The stored key from which to read on. */
  byte[] from() {
    return from;
  }

  int rows() {
    return hashes.size() / RecordHash.ROW_BYTES;
  }

  /** Takes a row under its stored key. If it throws, that row is still to be taken. */
  void add(byte[] key, Versioned stored, Catalog catalog) {
    if (!RequestKeys.RESULTS.contains(key)) {
      addRow(key, stored, catalog);
    }
    from = Arrays.copyOf(key, key.length + 1);
  }

  private void addRow(byte[] key, Versioned stored, Catalog catalog) {
    if (!space.contains(key)) {
      space = Space.ofKey(key);
      table = space.name();
    }
    var row = new Row(Space.userKey(key), stored.bytes(), stored.version());
    tally.add(table, row, catalog);
    long place = (stored.seqno() - after) << Character.SIZE | RecordKey.number(row.key());
    places.add(place << INDEX_BITS | rows());
    hashes.put(RecordHash.of(table, row), 0, RecordHash.ROW_BYTES);
  }

  void finish(RecordHash hash) {
    places
        .build()
        .sorted()
        .mapToInt(place -> (int) (place & ((1 << INDEX_BITS) - 1)))
        .forEachOrdered(index -> hash.add(hashes.array(), index * RecordHash.ROW_BYTES));
  }
}
