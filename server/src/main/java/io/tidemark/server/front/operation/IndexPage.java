package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.IndexEntry;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.IndexRequest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page of the rows under a key or a range of an index. Its {@code next} is its last entry.
 *
 * <p>The index's rule is asked about the range's prefix, as for any scan. It is then asked about
 * each key too, because a rule that was written for whole keys may allow {@code bank-1} and refuse
 * {@code bank-10}. Rows under a refused key are left out.
 */
final class IndexPage {
  private final KeyRange indexKeys;
  private final Order order;
  private final PageWriter page;
  private @Nullable IndexEntry last;
  private @Nullable Bytes allowed;
  private int leftOut;

  IndexPage(IndexRequest request, int limit) {
    indexKeys = indexKeysOf(request);
    order = Order.of(request.getReverse());
    last = request.getFrom().isEmpty() ? null : entryOf(Wire.bytes(request.getFrom()));
    page = new PageWriter(limit, false, _ -> Objects.requireNonNull(last).encode());
  }

  PageWriter read(Snapshot snapshot, ReadRights access, Table table, Index index) {
    access.requireIndexKeys(index, indexKeys);
    StoredTable stored = snapshot.withIndexes(table);
    stored.scanEntries(
        snapshot,
        index,
        indexKeys,
        order,
        last,
        entry -> {
          if (entry.indexKey().equals(allowed)
              || access.shows(index.readRule(), entry.indexKey())) {
            allowed = entry.indexKey();
            last = entry;
            return page.take(stored.rowOf(snapshot, entry));
          }
          if (++leftOut > Limits.PACKED_PAGE_ROWS) {
            throw TidemarkException.forbidden(
                "this range of " + index.name() + " is mostly other members'; ask for less");
          }
          return true;
        });
    return page;
  }

  private static KeyRange indexKeysOf(IndexRequest request) {
    if (!request.hasRange()) {
      return KeyRange.only(Wire.bytes(request.getIndexKey()));
    }
    if (!request.getIndexKey().isEmpty()) {
      throw TidemarkException.badRequest("give an index key or a range of them, not both");
    }
    return Wire.range(request.getRange());
  }

  private static IndexEntry entryOf(Bytes next) {
    IndexEntry entry = IndexEntry.decode(next);
    if (!entry.encode().equals(next)
        || Math.max(entry.indexKey().length(), entry.rowKey().length()) > Limits.KEY_BYTES) {
      throw TidemarkException.badRequest("an index read continues from the last page's next");
    }
    return entry;
  }
}
