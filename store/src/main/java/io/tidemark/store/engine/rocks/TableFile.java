package io.tidemark.store.engine.rocks;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes sorted rows straight into one of RocksDB's files, with no skip list on the way. */
final class TableFile {
  /** Larger keys and values go as arrays, which RocksDB copies. */
  private static final int DIRECT_BYTES = 8 << 10;

  private static final ThreadLocal<TableFile> OF_THREAD = ThreadLocal.withInitial(TableFile::new);

  private final ByteBuffer key = ByteBuffer.allocateDirect(DIRECT_BYTES);
  private final ByteBuffer value = ByteBuffer.allocateDirect(DIRECT_BYTES);

  private TableFile() {}

  /** Writes at least one row, and syncs the file. */
  static void write(Database database, Column column, Path path, RowMerge rows, Pace pace) {
    TableFile buffers = OF_THREAD.get();
    database.run(
        _ -> {
          try (SstFileWriter file = database.newFileWriter(column)) {
            file.open(path.toString());
            for (; rows.isValid(); rows.next()) {
              buffers.add(rows.row(), file);
              pace.advance(rows.row().keyLength() + rows.row().valueLength());
            }
            file.finish();
          }
        });
  }

  private void add(RowCursor row, SstFileWriter file) throws RocksDBException {
    if (row.isDelete()) {
      file.delete(row.copyKey());
    } else if (row.keyLength() > DIRECT_BYTES || row.valueLength() > DIRECT_BYTES) {
      file.put(row.copyKey(), row.copyValue());
    } else {
      key.clear().put(row.array(), row.keyOffset(), row.keyLength()).flip();
      value.clear().put(row.array(), row.valueOffset(), row.valueLength()).flip();
      file.put(key, value);
    }
  }
}
