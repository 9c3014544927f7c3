package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.txn.audit.Act;
import io.tidemark.store.txn.audit.PackedCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives one read the audit trail's rows as JSON, with the text that they share with the record.
 * That may need the archive, as {@link RecordScans} does.
 */
final class AuditRows {
  /** A page ends early once it has read so many parts of the archive. */
  private static final int MOST_REPLAYS = 16;

  /** See {@link RecordScans#replayAll}. */
  @FunctionalInterface
  interface Archived {
    long replayAll(long after, BiConsumer<String, Row> visitor);
  }

  private final Snapshot snapshot;
  private final Archived record;

  // The rows of the part of the archive that was read last, by table.
  private final Map<String, Map<Bytes, Bytes>> replayed = new HashMap<>();
  private long replayedAfter;
  private long replayedThrough;
  private int replays;

  AuditRows(Snapshot snapshot, Archived record) {
    this.snapshot = snapshot;
    this.record = record;
  }

  static boolean covers(String table) {
    return table.equals(Act.TABLE.name());
  }

  /** The row as its reader knows it, whatever its table. */
  Row shown(Table table, Row row) {
    return covers(table.name()) ? PackedCall.toJson(row, this::appended) : row;
  }

  /** The same for a key's history. No row of the trail is ever deleted. */
  List<Revision> shown(Table table, Bytes key, List<Revision> revisions) {
    if (!covers(table.name())) {
      return revisions;
    }
    return revisions.stream()
        .map(each -> new Row(key, Objects.requireNonNull(each.value()), each.version()))
        .map(row -> new Revision(row.version(), shown(table, row).value()))
        .toList();
  }

  /** A packed row is shorter than its JSON, so the page is full no later than the scan ends. */
  void scan(KeyRange range, Order order, int limit, PageWriter page) {
    for (Row row :
        new StoredTable(Act.TABLE).scan(snapshot, range, order, limit, Limits.PAGE_BYTES)) {
      if (replays >= MOST_REPLAYS) {
        page.goOnFrom(order == Order.FORWARD ? row.key() : row.key().successor());
        return;
      }
      if (!page.take(shown(Act.TABLE, row))) {
        return;
      }
    }
  }

  private @Nullable Bytes appended(String table, Bytes key) {
    long seqno = RecordKey.seqno(key);
    if (seqno > snapshot.retired().through().seqno()) {
      return Objects.requireNonNull(
          snapshot.get(Table.of(table, Table.Layout.RECORD), key), "an act's row of the record");
    }
    if (seqno <= replayedAfter || seqno > replayedThrough) {
      replayFrom(seqno);
    }
    return replayed.getOrDefault(table, Map.of()).get(key);
  }

  private void replayFrom(long seqno) {
    replayed.clear();
    replays++;
    replayedAfter = seqno - 1;
    try {
      replayedThrough =
          record.replayAll(
              replayedAfter,
              (table, row) ->
                  replayed
                      .computeIfAbsent(table, _ -> new HashMap<>())
                      .put(row.key(), row.value()));
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.TOO_OLD) {
        throw e;
      }
      replayedThrough = seqno;
    }
  }
}
