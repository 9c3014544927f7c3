package io.tidemark.store.engine.rocks.flush;

import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads back the files of large values. RocksDB does that only for tables, and puts these to use
 * unchecked. Only the flushing thread uses it.
 */
final class NewValueFiles {
  private static final Logger LOG = LoggerFactory.getLogger(NewValueFiles.class);

  private final Database database;
  private Set<String> checked;

  NewValueFiles(Database database) {
    this.database = database;
    this.checked = database.files().keySet();
  }

  /**
   * Call it once the gathered write has been flushed. If a new file is bad, it makes that write
   * again, and compacts the first one's values away. A file that outlasts this is damage.
   */
  void mend() {
    Optional<EngineException> bad = firstBad();
    if (bad.isPresent() && database.damage().isEmpty()) {
      database.writeGathered();
      database.flush();
      new ColumnFiles(database, Column.LARGE).compact(new byte[] {0}, new byte[] {-1});
      LOG.error(
          "Large values were written again, as the disk did not store them: {}",
          bad.get().getMessage());
      firstBad().ifPresent(database::noteDamage);
    }
  }

  private Optional<EngineException> firstBad() {
    Map<String, OptionalInt> files = database.files();
    for (var file : files.entrySet()) {
      String name = file.getKey();
      try {
        if (name.endsWith(".blob") && !checked.contains(name)) {
          DataFiles.check(database.folder().resolve(name), file.getValue(), _ -> {});
        }
      } catch (EngineException e) {
        // A compaction may have replaced it meanwhile.
        if (database.files().containsKey(name)) {
          if (e.kind() != EngineException.Kind.DAMAGED) {
            throw e;
          }
          return Optional.of(e);
        }
      }
    }
    checked = files.keySet();
    return Optional.empty();
  }
}
