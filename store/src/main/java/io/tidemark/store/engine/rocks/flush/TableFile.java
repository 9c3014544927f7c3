package io.tidemark.store.engine.rocks.flush;

import com.google.common.primitives.Bytes;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.rocks.buffer.RowCursor;
import io.tidemark.store.engine.rocks.buffer.RowMerge;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.record.RecordSegment;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes sorted rows straight into one of RocksDB's files, with no skip list on the way. */
final class TableFile {
  /** Larger keys and values go as arrays, which RocksDB copies. */
  private static final int DIRECT_BYTES = 8 << 10;

  private static final byte[] NO_PREFIX = {};

  private TableFile() {}

  /** Writes at least one row, and syncs the file. */
  static void write(Database database, Column column, Path path, RowMerge rows, Pace pace) {
    write(database, column, path, NO_PREFIX, rows, row -> pace.advance(sizeOf(row)));
  }

  /** Likewise writes appended rows into a segment, and returns the segment with them. */
  static RecordSegment append(
      Database database, RecordSegment segment, Path path, RowMerge rows, Pace pace) {
    var stamps = new LongSummaryStatistics();
    var bytes = new LongSummaryStatistics();
    write(
        database,
        Column.RECORD,
        path,
        segment.prefix(),
        rows,
        row -> {
          stamps.accept(Stamp.seqno(row.array(), row.keyOffset() + row.keyLength()));
          bytes.accept(sizeOf(row));
          pace.advance(sizeOf(row));
        });
    return segment.with(stamps.getMin(), stamps.getMax(), bytes.getSum());
  }

  private static void write(
      Database database,
      Column column,
      Path path,
      byte[] prefix,
      RowMerge rows,
      Consumer<RowCursor> written) {
    database.run(
        _ -> {
          try (SstFileWriter file = database.newFileWriter(column);
              Slot key = new Slot(prefix);
              Slot value = new Slot(NO_PREFIX)) {
            file.open(path.toString());
            if (prefix.length > 0) {
              // Makes all files with this prefix overlap, or RocksDB would never merge them.
              file.delete(prefix);
            }
            for (; rows.isValid(); rows.next()) {
              add(prefix, rows.row(), key, value, file);
              written.accept(rows.row());
            }
            file.finish();
          }
        });
  }

  private static int sizeOf(RowCursor row) {
    return row.keyLength() + row.valueLength();
  }

  private static void add(byte[] prefix, RowCursor row, Slot key, Slot value, SstFileWriter file)
      throws RocksDBException {
    if (row.isDelete()) {
      file.delete(row.copyKey());
    } else if (row.keyLength() > DIRECT_BYTES || row.valueLength() > DIRECT_BYTES) {
      file.put(Bytes.concat(prefix, row.copyKey()), row.copyValue());
    } else {
      file.put(
          key.fill(row.array(), row.keyOffset(), row.keyLength()),
          value.fill(row.array(), row.valueOffset(), row.valueLength()));
    }
  }

  /**
   * Native memory for one key or value, with a slice ready for each length. Given an array or a
   * buffer, the binding calls back into the JVM four times for each row.
   */
  private static final class Slot implements AutoCloseable {
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer bytes = arena.allocate(Long.BYTES + DIRECT_BYTES).asByteBuffer();
    private final @Nullable DirectSlice[] byLength = new DirectSlice[DIRECT_BYTES + 1];

    private final int prefixLength;

    /** Each content starts with the prefix, of up to eight bytes. */
    Slot(byte[] prefix) {
      prefixLength = prefix.length;
      bytes.put(0, prefix);
    }

    DirectSlice fill(byte[] array, int offset, int length) {
      bytes.put(prefixLength, array, offset, length);
      DirectSlice slice = byLength[length];
      if (slice == null) {
        slice = new DirectSlice(bytes, prefixLength + length);
        byLength[length] = slice;
      }
      return slice;
    }

    @Override
    public void close() {
      for (DirectSlice slice : byLength) {
        if (slice != null) {
          slice.close();
        }
      }
      arena.close();
    }
  }
}
