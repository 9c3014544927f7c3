package io.tidemark.store.posting;

import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.KeptRecord;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.RetiredRecord.Appended;
import io.tidemark.api.procedure.RetiredRecord.Part;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.AppendedSpan;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.AppendedRows;
import io.tidemark.store.os.StackRoom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The {@link KeptRecord} of one application, for one query. */
public final class KeptReader implements KeptRecord {
  private static final int ENGINE_BYTES = 1 << 20;

  /** More, since each look into the window passes all of its rows. */
  private static final int WINDOW_BYTES = 4 << 20;

  private final List<Table> tables;
  private final List<Space> spaces;
  private final Snapshot snapshot;

  public KeptReader(Application application, Snapshot snapshot) {
    tables =
        application.tables().stream()
            .filter(table -> table.layout() == Table.Layout.RECORD)
            .toList();
    spaces = tables.stream().map(Space::of).toList();
    this.snapshot = snapshot;
  }

  @Override
  public TxId version() {
    return snapshot.version();
  }

  @Override
  public Part read(long after, long through) {
    StackRoom.READ.require();
    if (after < snapshot.retired().through().seqno()
        || after >= through
        || through > version().seqno()) {
      throw new IllegalArgumentException(
          "%d to %d is no span of this version's kept transactions".formatted(after, through));
    }
    return snapshot
        .drainedRows(after, through, ENGINE_BYTES)
        .map(this::own)
        .orElseGet(() -> fromWindow(after, through));
  }

  private Part own(AppendedRows all) {
    List<Appended> rows = new ArrayList<>();
    for (AppendedRows.Appended each : all.rows()) {
      for (Space space : spaces) {
        if (space.contains(each.key())) {
          var row =
              new Row(Space.userKey(each.key()), each.stored().bytes(), each.stored().version());
          rows.add(new Appended(space.name(), row));
        }
      }
    }
    return new Part(rows, all.through());
  }

  /** The window gives its rows in key order, so the span is halved while those take too much. */
  private Part fromWindow(long after, long through) {
    List<Appended> rows = new ArrayList<>();
    long[] room = {through > after + 1 ? WINDOW_BYTES : Long.MAX_VALUE};
    for (Table table : tables) {
      new AppendedSpan(table, after, through, false)
          .scan(
              snapshot,
              KeyRange.ALL,
              Order.FORWARD,
              row -> {
                rows.add(new Appended(table.name(), row));
                room[0] -= (long) row.key().length() + row.value().length();
                return room[0] >= 0;
              });
      if (room[0] < 0) {
        rows.clear();
        return fromWindow(after, after + (through - after) / 2);
      }
    }
    rows.sort(
        Comparator.comparingLong((Appended each) -> each.row().version().seqno())
            .thenComparingInt(each -> RecordKey.number(each.row().key())));
    return new Part(rows, through);
  }
}
