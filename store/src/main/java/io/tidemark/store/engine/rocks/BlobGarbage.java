package io.tidemark.store.engine.rocks;

import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;

/**
 * Lets compactions move separated values only while there is something to gain. Left to itself,
 * RocksDB rewrites the oldest quarter of them in each pass over their keys, however few have died.
 */
final class BlobGarbage {
  private static final double BEGIN_AT_SHARE = 0.25;
  private static final double END_AT_SHARE = 0.15;

  /** Each flush may add a file. Past this many, small ones are worth joining too. */
  private static final long FEW_FILES = 1000;

  private static final long SMALL_FILE_BYTES = 16 << 20;

  private final Database database;
  private boolean collecting;

  BlobGarbage(Database database) {
    this.database = database;
  }

  void review() {
    ColumnFamilyHandle large = database.handle(Column.LARGE);
    database.run(
        db -> {
          long bytes = db.getLongProperty(large, "rocksdb.live-blob-file-size");
          long garbage = db.getLongProperty(large, "rocksdb.live-blob-file-garbage-size");
          long files = db.getLongProperty(large, "rocksdb.num-blob-files");
          boolean wanted =
              garbage > bytes * (collecting ? END_AT_SHARE : BEGIN_AT_SHARE)
                  || files > FEW_FILES + bytes / SMALL_FILE_BYTES;
          if (wanted != collecting) {
            db.setOptions(
                large,
                MutableColumnFamilyOptions.builder()
                    .setEnableBlobGarbageCollection(wanted)
                    .build());
            collecting = wanted;
          }
        });
  }
}
