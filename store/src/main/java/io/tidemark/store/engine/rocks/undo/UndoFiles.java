package io.tidemark.store.engine.rocks.undo;

import com.google.common.primitives.Longs;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.TableShape;
import io.tidemark.store.engine.rocks.table.TableWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes one run's blocks as table files, one for each band, and has RocksDB ingest them. The
 * blocks count only once a flush has listed the run. An earlier try may have cut the same run into
 * other blocks, so those are dropped first.
 */
final class UndoFiles implements AutoCloseable {
  /** The files are handed over, and new ones begun, once they have this much together. */
  static final long MOST_BYTES = 128 << 20;

  private final Database database;
  private final String name;
  private final Map<Integer, TableWriter> bands = new TreeMap<>();
  private long bytes;
  private boolean hasBegun;

  /** Until they are ingested, the files have this name and their band's number. */
  UndoFiles(Database database, String name) {
    this.database = database;
    this.name = name;
  }

  /** Takes each band's blocks in the order of their keys. */
  void add(byte[] key, ByteWriter block) {
    if (!hasBegun) {
      long lastSeqno = Longs.fromByteArray(key);
      StaleBlocks.drop(database, lastSeqno, lastSeqno + 1);
      hasBegun = true;
    }
    int band = UndoRun.bandOfBlock(key);
    try {
      TableWriter file = bands.get(band);
      if (file == null) {
        file = new TableWriter(path(band), TableShape.of(Column.UNDO), database.directBlockBytes());
        bands.put(band, file);
      }
      file.put(key, key.length, block);
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    }
    bytes += block.size();
    if (bytes >= MOST_BYTES) {
      ingest();
    }
  }

  /** Makes the blocks so far durable, and hands them to RocksDB. */
  void ingest() {
    try {
      for (TableWriter file : bands.values()) {
        file.finish();
      }
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    }
    List<Path> files = bands.keySet().stream().map(this::path).toList();
    files.forEach(DataFiles::checkJustWritten);
    if (!files.isEmpty()) {
      database.ingest(Column.UNDO, files);
    }
    close();
  }

  /** After a failure, gives back the space of the files that were begun. */
  @Override
  public void close() {
    bands.forEach(
        (band, file) -> {
          file.close();
          path(band).toFile().delete();
        });
    bands.clear();
    bytes = 0;
  }

  private Path path(int band) {
    return database.folder().resolve(name + band);
  }
}
