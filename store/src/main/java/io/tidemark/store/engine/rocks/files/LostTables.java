package io.tidemark.store.engine.rocks.files;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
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
import org.jspecify.annotations.Nullable;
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
   * @param logBase only tables whose rows the log has after this version are left out
   * @return a version through which no write is missing there. Empty if there is neither such a
   *     table nor one of the history, which no repair needs
   */
  public static Optional<TxId> leaveOut(Path folder, Path target, TxId logBase) throws IOException {
    Path list = link(folder, target);
    List<TxId> starts = new ArrayList<>();
    try (var database = Database.openDamaged(target)) {
      var spans = new TableSpans(database);
      ValueList values = listOfValues(database);
      Supplier<Boolean> lacksBlobs = Suppliers.memoize(() -> lacksBlobs(database));
      for (LiveFileMetaData table : database.call(RocksDB::getLiveFilesMetaData)) {
        Column column = Column.named(table.columnFamilyName());
        Path file = target.resolve(DataFiles.nameOf(table));
        TxId after =
            column == Column.LARGE
                ? beforeMovedRows(spans.after(table), values, spans, logBase)
                : spans.after(table);
        if (column == Column.UNDO && !DataFiles.isSound(file, OptionalInt.empty())) {
          starts.add(ReachFile.read(target).reach().least());
        } else if ((column.hasDeletes() || SoundTables.canRead(column))
            && after.seqno() >= Math.max(1, logBase.seqno())
            && ((column == Column.LARGE && lacksBlobs.get())
                || !DataFiles.isSound(file, OptionalInt.empty()))) {
          ManifestFile.removeTable(
              list, database.handle(column).getID(), table.level(), TableSpans.numberOf(table));
          starts.add(after);
        }
      }
    }
    return starts.stream().min(Comparator.naturalOrder());
  }

  /**
   * A version before all rows of a table that was written after another. The row of a value that
   * has moved is as new as its table, but the log has it as the older write that it is.
   */
  private static TxId beforeMovedRows(
      TxId after, @Nullable ValueList values, TableSpans spans, TxId logBase) {
    long oldest = values == null ? 0 : values.oldestMovedSince(after.seqno());
    if (oldest > after.seqno()) {
      return after;
    }
    return oldest > logBase.seqno()
        ? Comparators.max(spans.markBefore(oldest), logBase)
        : TxId.ZERO;
  }

  /** Whether one of RocksDB's own files of values is damaged. Any table may point into it. */
  private static boolean lacksBlobs(Database database) {
    return database.files().entrySet().stream()
        .filter(file -> BlobFiles.isOne(file.getKey()))
        .anyMatch(
            file -> !DataFiles.isSound(database.folder().resolve(file.getKey()), file.getValue()));
  }

  /** Null if it is damaged. */
  private static @Nullable ValueList listOfValues(Database database) {
    try {
      return ValueList.read(database.live());
    } catch (EngineException e) {
      if (e.kind() != EngineException.Kind.DAMAGED) {
        throw e;
      }
      return null;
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
