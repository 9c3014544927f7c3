package io.tidemark.store.engine.rocks;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes sorted rows straight into one of RocksDB's files, with no skip list on the way. */
final class TableFile {
  /** Larger keys and values go as arrays, which RocksDB copies. */
  private static final int DIRECT_BYTES = 8 << 10;

  private TableFile() {}

  /** Writes at least one row, and syncs the file. */
  static void write(Database database, Column column, Path path, RowMerge rows, Pace pace) {
    database.run(
        _ -> {
          try (SstFileWriter file = database.newFileWriter(column);
              Slot key = new Slot();
              Slot value = new Slot()) {
            file.open(path.toString());
            for (; rows.isValid(); rows.next()) {
              add(rows.row(), key, value, file);
              pace.advance(rows.row().keyLength() + rows.row().valueLength());
            }
            file.finish();
          }
        });
  }

  private static void add(RowCursor row, Slot key, Slot value, SstFileWriter file)
      throws RocksDBException {
    if (row.isDelete()) {
      file.delete(row.copyKey());
    } else if (row.keyLength() > DIRECT_BYTES || row.valueLength() > DIRECT_BYTES) {
      file.put(row.copyKey(), row.copyValue());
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
    private final ByteBuffer bytes = arena.allocate(DIRECT_BYTES).asByteBuffer();
    private final @Nullable DirectSlice[] byLength = new DirectSlice[DIRECT_BYTES + 1];

    DirectSlice fill(byte[] array, int offset, int length) {
      bytes.put(0, array, offset, length);
      DirectSlice slice = byLength[length];
      if (slice == null) {
        slice = new DirectSlice(bytes, length);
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
