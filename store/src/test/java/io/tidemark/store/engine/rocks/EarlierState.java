package io.tidemark.store.engine.rocks;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.files.ReachFile;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.engine.rocks.files.TableSpans;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a state as release 0.4.0 left it, with no history. RocksDB keeps its large values in files
 * of its own, where an upgraded node has them until they are replaced.
 */
final class EarlierState implements AutoCloseable {
  private static final int FORMAT = 5;

  private final Database database;

  EarlierState(Path folder) {
    database = new Database(new StateFolder(folder).prepare(), EngineOptions.LEAST_MEMORY_BYTES);
  }

  /** Stores small and large rows in one flush. Null deletes a row. */
  void flush(TxId position, Map<Bytes, @Nullable Versioned> rows) {
    database.write(
        writes -> {
          rows.forEach(
              (key, value) -> {
                if (value == null) {
                  writes.delete(Column.ofKey(key.array()), key.array());
                } else {
                  var stored = new ByteWriter(0);
                  StoredValue.append(value, stored);
                  writes.put(Column.ofKey(key.array()), key.array(), stored);
                }
              });
          var head = new ByteWriter(0).putNumber(FORMAT);
          head.putNumber(position.term()).putNumber(position.seqno());
          head.putNumber(position.term()).putNumber(position.seqno());
          writes.put(Column.META, MetaKey.HEAD.key(), head);
        });
    database.write(writes -> TableSpans.mark(database, position.seqno(), writes));
    database.flush();
    var _ = ReachFile.settle(database, position);
  }

  @Override
  public void close() {
    database.endCompactions();
    database.finishChecks();
    database.close();
  }
}
