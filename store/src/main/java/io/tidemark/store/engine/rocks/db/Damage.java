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
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.rocksdb.LiveFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which files of a database are known to be damaged. The state is damaged only for as long as it
 * uses one of them. A table of the history never counts, since that history can be given up.
 * Thread-safe.
 */
public final class Damage {
  /** Stands for the file of damage that names none, such as that of the list of files. */
  public static final String UNNAMED = "";

  private static final Logger LOG = LoggerFactory.getLogger(Damage.class);

  /** RocksDB names a file only in the text of an error. */
  private static final Pattern DATA_FILE = Pattern.compile("/((values-)?\\d+\\.(sst|blob))");

  private final Map<String, EngineException> byFile = new ConcurrentHashMap<>();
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

  void note(EngineException found, Supplier<List<LiveFileMetaData>> tables) {
    String file = fileOf(found);
    Optional<LiveFileMetaData> ofHistory =
        file.endsWith(".sst") && !byFile.containsKey(file)
            ? tables.get().stream()
                .filter(table -> DataFiles.nameOf(table).equals(file))
                .filter(table -> Arrays.equals(table.columnFamilyName(), Column.UNDO.storedName()))
                .findAny()
            : Optional.empty();
    if (ofHistory.isEmpty()) {
      byFile.merge(file, found, (known, _) -> EngineFailures.mayPass(known) ? found : known);
      return;
    }
    long seqno = Longs.fromByteArray(ofHistory.get().largestKey());
    if (historyThrough.getAndAccumulate(seqno, Math::max) < seqno) {
      LOG.error("The history before transaction {} is given up: {}", seqno, found.getMessage());
    }
  }

  /** The name of the file that an error speaks of, or {@link #UNNAMED}. */
  static String fileOf(EngineException found) {
    var name = DATA_FILE.matcher(String.valueOf(found.getMessage()));
    return name.find() ? name.group(1) : UNNAMED;
  }
}
