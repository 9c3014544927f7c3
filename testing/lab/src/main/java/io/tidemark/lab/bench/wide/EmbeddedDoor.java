package io.tidemark.lab.bench.wide;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.embedded.EmbeddedStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A store in this process. Writes stay pending until 32 MB have gathered, and are then committed.
 */
public final class EmbeddedDoor implements Door {
  private static final Table ROWS = Table.of(TABLE, Table.Layout.LARGE);
  private static final long COMMIT_BYTES = 32 << 20;
  private static final int BYTES_BESIDE_VALUE = 200;

  private final EmbeddedStore store;
  private long pendingBytes;

  public EmbeddedDoor(Path folder) {
    store = EmbeddedStore.open(folder, ROWS);
  }

  @Override
  public String name() {
    return "embedded";
  }

  @Override
  public void put(Map<Bytes, Bytes> rows) {
    store.update(tx -> rows.forEach((key, value) -> tx.put(ROWS, key, value)));
    rows.values().forEach(this::wrote);
  }

  private synchronized void wrote(Bytes value) {
    pendingBytes += value.length() + BYTES_BESIDE_VALUE;
    if (pendingBytes > COMMIT_BYTES) {
      pendingBytes = 0;
      store.commit();
    }
  }

  @Override
  public TxId settle() {
    return store.commit();
  }

  @Override
  public List<Bytes> get(List<Bytes> keys, Sight sight, TxId version) {
    try (Snapshot snapshot =
        switch (sight) {
          case CURRENT -> store.snapshot();
          case COMMITTED, LINEARIZABLE -> store.committedSnapshot();
          case AT_VERSION -> store.snapshotAt(version);
        }) {
      return snapshot.rows(ROWS, keys).stream()
          .map(row -> row == null ? Bytes.EMPTY : row.value())
          .toList();
    }
  }

  @Override
  public List<Bytes> scan(KeyRange range) {
    try (Snapshot snapshot = store.committedSnapshot()) {
      return snapshot.scan(ROWS, range, Limits.PAGE_ROWS).stream().map(Row::value).toList();
    }
  }

  @Override
  public void update(Bytes key, UnaryOperator<Bytes> change) {
    wrote(
        store.compute(
            tx -> {
              Bytes value = change.apply(requireNonNull(tx.get(ROWS, key)));
              tx.put(ROWS, key, value);
              return value;
            }));
  }

  @Override
  public void close() {
    store.close();
  }
}
