package io.tidemark.store.engine.rocks.files;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Damage;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.StateHeader;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a database without the tables of its history that are missing or damaged. They leave its
 * list of files, and its oldest version rises past them, within one {@link GuardedOpening}. So a
 * crash leaves both changes or neither, and no version is offered whose undo records are gone.
 */
public final class LostHistory {
  private static final Logger LOG = LoggerFactory.getLogger(LostHistory.class);

  /** An error in reading may pass, and giving history up is final. */
  private static final int READ_TRIES = 5;

  private static final Duration READ_PAUSE = Duration.ofSeconds(1);

  private final Path folder;
  private TxId lostThrough = TxId.ZERO;

  private LostHistory(Path folder) {
    this.folder = folder;
  }

  /** Whether a start has failed at a table of the history, and can be tried without that. */
  public static boolean explains(EngineException failure, Path folder) {
    String file = Damage.fileOf(failure);
    if (failure.kind() != EngineException.Kind.DAMAGED) {
      return false;
    }
    try (var database = Database.openDamaged(folder)) {
      Map<String, OptionalInt> sums = database.files();
      return ReachFile.ifSound(folder).isPresent()
          && newestFirst(database).stream()
              .map(DataFiles::nameOf)
              .anyMatch(
                  table ->
                      file.equals(Damage.UNNAMED) // RocksDB names none for damaged properties.
                          ? !DataFiles.isSound(
                              folder.resolve(table), sums.getOrDefault(table, OptionalInt.empty()))
                          : table.equals(file));
    } catch (EngineException e) {
      failure.addSuppressed(e);
      return false;
    }
  }

  /** The position of a database that nobody has open. It changes nothing. */
  public static TxId positionDespite(Path folder) {
    try {
      return Checkpoints.headOf(folder).position();
    } catch (EngineException e) {
      if (!explains(e, folder)) {
        throw e;
      }
      try (var database = Database.openDamaged(folder)) {
        return StateHeader.read(database.live()).position();
      }
    }
  }

  public static Database open(Path folder, Supplier<Database> opener) {
    var history = new LostHistory(folder);
    return GuardedOpening.open(
        folder,
        ReachFile.read(folder),
        () -> {
          history.unlistLostTables();
          return opener.get();
        },
        history::giveUp);
  }

  private void unlistLostTables() throws IOException {
    // The opening has a second link to the list, which must stay as it is.
    Path list = folder.resolve(ManifestFile.nameIn(folder));
    byte[] content = Files.readAllBytes(list);
    Files.delete(list);
    Files.write(list, content);
    lostThrough = TxId.ZERO;
    try (var database = Database.openDamaged(folder)) {
      NavigableMap<Long, TxId> runs = new TreeMap<>();
      UndoRun.readAll(database.live()).forEach(run -> runs.put(run.last().seqno(), run.last()));
      Map<String, OptionalInt> sums = database.files();
      for (LiveFileMetaData table : newestFirst(database)) {
        String name = DataFiles.nameOf(table);
        if (lastSeqno(table) <= lostThrough.seqno()
            || isLost(folder.resolve(name), sums.getOrDefault(name, OptionalInt.empty()))) {
          long first = Longs.fromByteArray(table.smallestKey());
          for (TxId run : runs.subMap(first, true, lastSeqno(table), true).values()) {
            lostThrough = Comparators.max(lostThrough, run);
          }
          ManifestFile.removeTable(
              list,
              database.handle(Column.UNDO).getID(),
              table.level(),
              TableSpans.numberOf(table));
        }
      }
    }
    StateFolder.sync(list);
  }

  private void giveUp(Database database) {
    StateHeader head = StateHeader.read(database.live());
    if (lostThrough.compareTo(head.oldest()) > 0) {
      database.write(new StateHeader(head.position(), lostThrough)::put);
      database.flush();
      LOG.error("The history before transaction {} is given up", lostThrough);
    }
  }

  private static boolean isLost(Path table, OptionalInt sum) {
    for (int tries = 1; ; tries++) {
      try {
        DataFiles.check(table, sum, _ -> {});
        return false;
      } catch (EngineException e) {
        if (e.kind() != EngineException.Kind.DAMAGED) {
          throw e;
        }
        if (!EngineFailures.mayPass(e) || tries == READ_TRIES) {
          LOG.error("A table of the history is lost: {}", e.getMessage());
          return true;
        }
        Uninterruptibles.sleepUninterruptibly(READ_PAUSE);
      }
    }
  }

  private static List<LiveFileMetaData> newestFirst(Database database) {
    return database.call(RocksDB::getLiveFilesMetaData).stream()
        .filter(table -> Arrays.equals(table.columnFamilyName(), Column.UNDO.storedName()))
        .sorted(Comparator.comparingLong(LostHistory::lastSeqno).reversed())
        .toList();
  }

  private static long lastSeqno(LiveFileMetaData table) {
    return Longs.fromByteArray(table.largestKey());
  }
}
