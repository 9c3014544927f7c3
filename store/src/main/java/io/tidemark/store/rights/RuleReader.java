package io.tidemark.store.rights;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.os.StackRoom;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as a read rule sees it. A table that this node withholds, or that is stored otherwise
 * than the rule says, is {@code UNAVAILABLE}. It would look empty, and an empty deny list lets
 * everyone in.
 */
public record RuleReader(Catalogs catalogs, Snapshot snapshot) implements Reader {
  /** The same without the snapshot's Pending writes, for as long as the snapshot is open. */
  public RuleReader committed() {
    return new RuleReader(catalogs, snapshot.committedPart());
  }

  @Override
  public @Nullable Bytes get(Table table, Bytes key) {
    return snapshot.get(usable(table), key);
  }

  @Override
  public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
    return snapshot.scan(usable(table), range, order, limit);
  }

  @Override
  public List<Row> scanIndex(
      Table table, Index index, KeyRange indexKeys, Order order, @Nullable Row after, int limit) {
    StoredTable stored = snapshot.withIndexes(usable(table));
    if (stored.indexes().stream().noneMatch(each -> each.index().name().equals(index.name()))) {
      throw TidemarkException.unavailable(
          "a read rule needs index %s of table %s, which it does not have"
              .formatted(index.name(), table.name()));
    }
    return stored.scanIndex(snapshot, index, indexKeys, order, after, limit);
  }

  private Table usable(Table table) {
    StackRoom.READ.require();
    if (catalogs.at(snapshot).table(table.name()).layout() != table.layout()) {
      throw TidemarkException.unavailable(
          "a read rule needs table %s with the layout %s, which it does not have"
              .formatted(table.name(), table.layout()));
    }
    return table;
  }

  /** A rule may refuse a row by throwing. This makes that a plain no. */
  public static boolean verdict(BooleanSupplier rule) {
    try {
      return rule.getAsBoolean();
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.FORBIDDEN) {
        throw e;
      }
      return false;
    }
  }
}
