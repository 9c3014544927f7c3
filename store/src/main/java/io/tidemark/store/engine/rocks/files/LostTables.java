package io.tidemark.store.engine.rocks.files;

import com.google.common.base.Suppliers;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.BlobFiles;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.values.ValueList;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;

/**
 * Makes a second folder of a database's files, whose list lacks its recent tables that are damaged.
 */
public final class LostTables {
  /**
   * These change in place, and the list is to be edited. The reach must be read before the list.
   */
  private static final List<String> COPIED = List.of("reach", "CURRENT");

  private LostTables() {}

  /**
   * Fills {@code target} with links, and changes nothing in {@code folder}, which may be in use.
   *
   * @param seqno only tables whose writes all came after this are left out
   * @return the version after which writes are missing there. Empty if no table was left out
   */
  public static Optional<TxId> leaveOut(Path folder, Path target, long seqno) throws IOException {
    Path list = link(folder, target);
    List<TxId> starts = new ArrayList<>();
    try (var database = Database.openDamaged(target)) {
      var spans = new TableSpans(database);
      long movedAt = movedAt(database);
      Supplier<Boolean> lacksBlobs = Suppliers.memoize(() -> lacksBlobs(database));
      for (LiveFileMetaData table : database.call(RocksDB::getLiveFilesMetaData)) {
        Column column = Column.named(table.columnFamilyName());
        TxId after = spans.after(table);
        if ((column.hasDeletes() || SoundTables.canRead(column))
            && after.seqno() >= Math.max(1, seqno)
            && (column != Column.LARGE || after.seqno() > movedAt)
            && ((column == Column.LARGE && lacksBlobs.get())
                || !DataFiles.isSound(
                    target.resolve(DataFiles.nameOf(table)), OptionalInt.empty()))) {
          ManifestFile.removeTable(
              list, database.handle(column).getID(), table.level(), TableSpans.numberOf(table));
          starts.add(after);
        }
      }
    }
    return starts.stream().min(Comparator.naturalOrder());
  }

  /** Whether one of RocksDB's own files of values is damaged. Any table may point into it. */
  private static boolean lacksBlobs(Database database) {
    return database.files().entrySet().stream()
        .filter(file -> BlobFiles.isOne(file.getKey()))
        .anyMatch(
            file -> !DataFiles.isSound(database.folder().resolve(file.getKey()), file.getValue()));
  }

  /** The row of a value that has moved is as new as its table, yet the log would not write it. */
  private static long movedAt(Database database) {
    try {
      return ValueList.read(database.live()).movedAt();
    } catch (EngineException e) {
      if (e.kind() != EngineException.Kind.DAMAGED) {
        throw e;
      }
      return Long.MAX_VALUE;
    }
  }

  /** Returns the copy of the list. */
  private static Path link(Path folder, Path target) throws IOException {
    Files.createDirectories(target);
    for (String name : COPIED) {
      Files.copy(folder.resolve(name), target.resolve(name));
    }
    String list = ManifestFile.nameIn(target);
    Files.copy(folder.resolve(list), target.resolve(list));
    for (Path file : Trees.list(folder)) {
      try {
        if (Files.isRegularFile(file)) {
          Files.createLink(target.resolve(file.getFileName()), file);
        }
      } catch (FileAlreadyExistsException | NoSuchFileException _) {
        // It has been copied, or a compaction has just replaced it, and it counts as lost.
      }
    }
    return target.resolve(list);
  }
}
