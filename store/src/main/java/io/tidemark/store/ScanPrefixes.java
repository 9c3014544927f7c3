package io.tidemark.store;

import io.tidemark.api.Bytes;
import io.tidemark.api.Order;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Lineage;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.Spans;
import io.tidemark.store.window.WindowView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ScanPrefix} of each scan that has had to pass over many of the window's deletes, as
 * that of a busy queue does. The next such scan reads again only the keys that were written in
 * between. Any thread may use it.
 *
 * <p>A head is given up at the next drain. Scans must go on reaching the engine from the start of
 * their span, because it forgets its own gaps unless they are used.
 */
final class ScanPrefixes {
  /** Fewer deletes than this are quicker to pass over than a head is to fill. */
  static final int LEAST_DELETES = 16;

  private static final int MOST_HEADS = 1024;

  /** Looking through more writes than this, to all tables, would cost more than the scan. */
  private static final int MOST_WRITES = 8192;

  private record Scan(Span span, Order order) {}

  /** A head at a version, first asked for by a reader whose engine was at {@code drained}. */
  private record Kept(ScanPrefix head, Lineage lineage, long seqno, long drained) {}

  private final Map<Scan, Kept> kept = new ConcurrentHashMap<>();

  /** Has the head kept from the next such scan on. */
  void watch(Span span, Order order, Snapshot reader) {
    if (kept.size() >= MOST_HEADS) {
      kept.clear();
    }
    keep(new Scan(span, order), ScanPrefix.empty(span, order), reader, reader.drained());
  }

  /** The span's rows by way of its head, or null if none is of use to this reader. */
  @Nullable Cursor cursor(Span span, Order order, Snapshot reader) {
    if (kept.isEmpty()) {
      return null;
    }
    var scan = new Scan(span, order);
    Kept known = kept.get(scan);
    if (known == null) {
      return null;
    }
    WindowView now = reader.latest();
    if (known.drained < reader.drained() || !known.lineage.equals(now.lineage())) {
      kept.remove(scan, known);
      return null;
    }
    long after = Math.min(known.seqno, reader.version().seqno());
    long upTo = Math.max(known.seqno, reader.version().seqno());
    if (!known.lineage.equals(reader.lineage())
        || after < now.floor()
        || now.writesAbove(after) > MOST_WRITES) {
      return null;
    }
    Set<Bytes> written = new HashSet<>();
    Span covered = known.head.covered();
    if (after < upTo && !covered.from().equals(covered.to())) {
      now.forEachWritten(
          Spans.of(List.of(covered)),
          after,
          upTo,
          (key, _) -> {
            written.add(Bytes.wrap(key));
            return true;
          });
    }
    Function<Span, Cursor> rows = part -> reader.merged(part, order, () -> {});
    ScanPrefix head = known.head.after(written, reader::read).refilled(rows);
    keep(scan, head, reader, known.drained);
    return head.cursor(rows);
  }

  private void keep(Scan scan, ScanPrefix head, Snapshot reader, long drained) {
    kept.merge(
        scan,
        new Kept(head, reader.lineage(), reader.version().seqno(), drained),
        (old, fresh) -> old.seqno > fresh.seqno ? old : fresh);
  }
}
