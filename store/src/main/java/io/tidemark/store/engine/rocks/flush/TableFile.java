package io.tidemark.store.engine.rocks.flush;

import com.google.common.primitives.Bytes;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.buffer.SortedRows;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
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

  private final Database database;
  private final Column column;
  private final byte[] prefix;
  private final Pace pace;
  private boolean isRewritten;
  private int unpacedBytes;

  /** Each key gets the prefix, of up to eight bytes. */
  TableFile(Database database, Column column, byte[] prefix, Pace pace) {
    this.database = database;
    this.column = column;
    this.prefix = prefix;
    this.pace = pace;
  }

  /**
   * Writes each key's newest row, syncs the file and reads it back. The observer is shown every row
   * once, even if the file has to be written again.
   */
  void write(Path path, SortedRows rows, Consumer<BufferedRow> observer) {
    var _ =
        DataFiles.writeChecked(
            path,
            () -> {
              database.run(_ -> writeOnce(path, rows, isRewritten ? _ -> {} : observer));
              isRewritten = true;
              return path;
            });
  }

  private void writeOnce(Path path, SortedRows rows, Consumer<BufferedRow> observer)
      throws RocksDBException {
    try (SstFileWriter file = database.newFileWriter(column);
        Slot key = new Slot(prefix);
        Slot value = new Slot(NO_PREFIX)) {
      file.open(path.toString());
      if (prefix.length > 0) {
        // Makes all files with this prefix overlap, or RocksDB would never merge them.
        file.delete(prefix);
      }
      rows.forEach(
          (row, isNewestOfKey) -> {
            observer.accept(row);
            unpacedBytes += row.sizeBytes();
            if (unpacedBytes >= Pace.STEP_BYTES) {
              pace.advance(unpacedBytes);
              unpacedBytes = 0;
            }
            if (isNewestOfKey) {
              add(row, key, value, file);
            }
          });
      file.finish();
    }
  }

  private void add(BufferedRow row, Slot key, Slot value, SstFileWriter file)
      throws RocksDBException {
    if (row.isDelete()) {
      file.delete(row.copyKey());
    } else if (row.keyLength() > DIRECT_BYTES || row.valueLength() > DIRECT_BYTES) {
      file.put(Bytes.concat(prefix, row.copyKey()), row.copyValue());
    } else {
      file.put(
          key.fill(row.array(), 0, row.keyLength()),
          value.fill(row.array(), row.keyLength(), row.valueLength()));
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
