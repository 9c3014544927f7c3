package io.tidemark.store.embedded;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Declaration;
import io.tidemark.store.Snapshot;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Checks what a program asks of one snapshot. */
final class ReaderGuard implements Snapshot.Guard {
  private final Snapshot snapshot;
  private final Supplier<TxId> durable;
  private final Map<String, Table.Layout> layouts = new ConcurrentHashMap<>();

  ReaderGuard(Snapshot snapshot, Supplier<TxId> durable) {
    this.snapshot = snapshot;
    this.durable = durable;
  }

  @Override
  public boolean isDurable(TxId version) {
    return version.seqno() <= durable.get().seqno();
  }

  /** Under another layout, its rows would seem to be absent. */
  @Override
  public void requireStoredSo(Table table) {
    if (!table.name().startsWith("sys.")) {
      Table.Layout stored = layouts.computeIfAbsent(table.name(), this::layoutOf);
      if (stored != table.layout()) {
        throw TidemarkException.badRequest(
            "table %s has the layout %s at version %s, not %s"
                .formatted(table.name(), stored, snapshot.version(), table.layout()));
      }
    }
  }

  private Table.Layout layoutOf(String table) {
    Declaration declared = Declaration.of(table, snapshot);
    return declared == null ? Table.Layout.LARGE : declared.layout();
  }
}
