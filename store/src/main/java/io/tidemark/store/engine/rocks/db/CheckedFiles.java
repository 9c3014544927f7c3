package io.tidemark.store.engine.rocks.db;

import io.tidemark.store.engine.EngineException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Reads back the files of large values. RocksDB does that only for tables: a flush or a compaction
 * puts these to use unchecked, and a compaction then deletes the files that it took them from.
 *
 * <p>Invariant: every file of the {@link CheckedList} stays on the disk, because iterators that are
 * never moved hold them. So a start can go back to that list, which is no older than the last whole
 * flush.
 *
 * <p>Thread-safe. The {@link Database} makes every call within its gate.
 */
final class CheckedFiles {
  private record Listed(CheckedList list, List<String> files) {
    static Listed by(RocksDB rocks) throws RocksDBException {
      RocksDB.LiveFiles live = rocks.getLiveFiles(false);
      List<String> files = live.files.stream().map(DataFiles::nameOf).toList();
      return new Listed(CheckedList.of(files, live.manifestFileSize), files);
    }
  }

  private final Path folder;
  private final RocksDB rocks;
  private final Collection<ColumnFamilyHandle> columns;
  private List<RocksIterator> holds = List.of();
  private @Nullable Listed checked;

  CheckedFiles(Path folder, RocksDB rocks, Collection<ColumnFamilyHandle> columns) {
    this.folder = folder;
    this.rocks = rocks;
    this.columns = columns;
  }

  /** Checks the new files, and lets go of those that they replace. The first call trusts all. */
  synchronized void advance() throws RocksDBException {
    Listed now = Listed.by(rocks);
    while (!now.equals(checked)) {
      List<RocksIterator> spare = columns.stream().map(rocks::newIterator).toList();
      try {
        Listed before = now;
        now = Listed.by(rocks);
        if (now.equals(before)) {
          requireSound();
          now.list.write(folder, checked == null ? null : checked.list);
          checked = now;
          List<RocksIterator> outdated = holds;
          holds = spare;
          spare = outdated;
        }
      } catch (IOException e) {
        throw EngineFailures.of(e, folder);
      } finally {
        spare.forEach(RocksIterator::close);
      }
    }
  }

  /** Throws what {@link DataFiles#isBadlyStored} knows, if a file that is new is damaged. */
  synchronized void requireSound() throws RocksDBException {
    if (checked == null) {
      return;
    }
    Map<String, OptionalInt> fresh = DataFiles.recordedBlobs(rocks, columns);
    checked.files.forEach(fresh::remove);
    for (var file : fresh.entrySet()) {
      try {
        DataFiles.check(folder.resolve(file.getKey()), file.getValue(), _ -> {});
      } catch (EngineException e) {
        // A compaction may have replaced it meanwhile.
        if (DataFiles.recordedBlobs(rocks, columns).containsKey(file.getKey())) {
          throw e.kind() == EngineException.Kind.DAMAGED ? DataFiles.badlyStored(e) : e;
        }
      }
    }
  }

  /** Removes the record, once nothing will write another file of values. */
  synchronized void finish() throws RocksDBException {
    advance();
    try {
      Objects.requireNonNull(checked).list.delete(folder);
    } catch (IOException e) {
      throw EngineFailures.of(e, folder);
    }
  }

  /** Call it just before RocksDB closes, which would delete the files that were only held. */
  synchronized void release() {
    if (checked != null) {
      try {
        advance();
      } catch (RocksDBException | EngineException _) {
        keepAllFiles();
      }
      holds.forEach(RocksIterator::close);
    }
  }

  private void keepAllFiles() {
    try {
      rocks.disableFileDeletions();
    } catch (RocksDBException e) {
      throw new IllegalStateException("RocksDB refuses to keep its files", e);
    }
  }
}
