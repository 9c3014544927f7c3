package io.tidemark.store.engine.rocks.db;

import com.google.common.primitives.Longs;
import io.tidemark.store.engine.EngineException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.rocksdb.LiveFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which files of a database are known to be damaged. The state is damaged only for as long as it
 * uses one of them. A table of the history never counts, since that history can be given up. That
 * is final, so after an error in reading it waits until the error has lasted. Thread-safe.
 */
public final class Damage {
  /** A table of the history that the disk has refused to read, and the end of its last run. */
  private record Unreadable(long seqno, int failedChecks) {}

  /** Stands for the file of damage that names none, such as that of the list of files. */
  public static final String UNNAMED = "";

  private static final Logger LOG = LoggerFactory.getLogger(Damage.class);

  /** RocksDB names a file only in the text of an error. */
  private static final Pattern DATA_FILE = Pattern.compile("/((values-)?\\d+\\.(sst|blob))");

  /** Five minutes at the scrub's pace. Until then, no copy of the state can be made. */
  private static final int MOST_FAILED_CHECKS = 10;

  private final Map<String, EngineException> byFile = new ConcurrentHashMap<>();
  private final Map<String, Unreadable> unreadableHistory = new ConcurrentHashMap<>();
  private final AtomicLong historyThrough = new AtomicLong();

  Damage() {}

  /** Some damage to the rows, if there is any. */
  public Optional<EngineException> any() {
    return byFile.values().stream().findAny();
  }

  /** The same for each file, by its name. */
  public Map<String, EngineException> byFile() {
    return Map.copyOf(byFile);
  }

  /** The undo runs that end by this sequence number must be given up. */
  public long historyThrough() {
    return historyThrough.get();
  }

  /** Forgets a file's damage, unless more has been found there since. */
  public void forget(String file, EngineException passed) {
    byFile.remove(file, passed);
  }

  /**
   * Forgets the files that are no longer in use. Whatever was kept of one has passed its checksums
   * on the way out, since compactions and moves check all that they read.
   */
  public void keepOnly(Supplier<Set<String>> filesInUse) {
    Map<String, EngineException> known = byFile();
    if (!known.isEmpty()) {
      Set<String> used = filesInUse.get();
      known.keySet().stream()
          .filter(file -> !file.equals(UNNAMED) && !used.contains(file))
          .forEach(byFile::remove);
    }
  }

  /**
   * Checks each table of the history that could not be read. One thread at a time may call it.
   *
   * @param check takes a table's name, and throws unless that is sound or has gone
   */
  public void checkUnreadableHistory(Consumer<String> check) {
    unreadableHistory.forEach(
        (file, known) -> {
          try {
            check.accept(file);
            unreadableHistory.remove(file);
          } catch (EngineException e) {
            if (e.kind() != EngineException.Kind.DAMAGED) {
              return; // It says nothing about the table.
            }
            int failed = known.failedChecks() + 1;
            if (EngineFailures.mayPass(e) && failed < MOST_FAILED_CHECKS) {
              unreadableHistory.put(file, new Unreadable(known.seqno(), failed));
            } else {
              unreadableHistory.remove(file);
              giveUpHistory(known.seqno(), e);
            }
          }
        });
  }

  void note(EngineException found, Supplier<List<LiveFileMetaData>> tables) {
    String file = fileOf(found);
    if (!file.endsWith(".sst") || byFile.containsKey(file)) {
      noteInRows(file, found);
      return;
    }
    // A checkpoint may still have a table that the state has dropped.
    for (LiveFileMetaData table : tables.get()) {
      if (!DataFiles.nameOf(table).equals(file)) {
        continue;
      }
      if (Arrays.equals(table.columnFamilyName(), Column.UNDO.storedName())) {
        noteInHistory(file, Longs.fromByteArray(table.largestKey()), found);
      } else {
        noteInRows(file, found);
      }
    }
  }

  private void noteInRows(String file, EngineException found) {
    byFile.merge(file, found, (known, _) -> EngineFailures.mayPass(known) ? found : known);
  }

  private void noteInHistory(String file, long seqno, EngineException found) {
    if (!EngineFailures.mayPass(found)) {
      giveUpHistory(seqno, found);
    } else if (unreadableHistory.putIfAbsent(file, new Unreadable(seqno, 0)) == null) {
      LOG.error("A table of the history is given up if this lasts: {}", found.getMessage());
    }
  }

  private void giveUpHistory(long seqno, EngineException found) {
    if (historyThrough.getAndAccumulate(seqno, Math::max) < seqno) {
      LOG.error("The history before transaction {} is given up: {}", seqno, found.getMessage());
    }
  }

  /** The name of the file that an error speaks of, or {@link #UNNAMED}. */
  public static String fileOf(EngineException found) {
    var name = DATA_FILE.matcher(String.valueOf(found.getMessage()));
    return name.find() ? name.group(1) : UNNAMED;
  }
}
