package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An application that appends numbered notes to a record table. It also counts each note in the
 * state, which is never retired, so the counters say which rows there must be.
 */
final class Diary implements Application {
  private static final Principal WRITER = new Principal("writer", Role.MEMBER);
  private static final Bytes OWNER = Bytes.utf8("writer/");
  private static final Table NOTES = Table.of("diary.notes", Table.Layout.RECORD);
  private static final Table TIMES_WRITTEN = Table.of("diary.times", Table.Layout.SMALL);

  static Request request(long note, Bytes requestId) {
    return new Request(WRITER, requestId, 0, new Operation.Call("diary.note", Json.write(note)));
  }

  /** Checks that each note was written once and is kept unless retired, and gives their IDs. */
  static Map<Long, TxId> check(Snapshot state) {
    long retired = state.retired().through().seqno();
    Map<Long, TxId> ids = new TreeMap<>();
    Map<TxId, Bytes> kept = new TreeMap<>();
    for (Row row : state.scan(TIMES_WRITTEN, KeyRange.ALL, Integer.MAX_VALUE)) {
      Violation.unless(row.value().asLong() == 1, Rule.ONCE_ONLY, "note", row.key().asLong());
      ids.put(row.key().asLong(), row.version());
      if (row.version().seqno() > retired) {
        kept.put(row.version(), row.key());
      }
    }
    List<Row> rows = state.scan(NOTES, RecordKey.after(OWNER, retired), Integer.MAX_VALUE);
    boolean same = rows.stream().map(Row::value).toList().equals(List.copyOf(kept.values()));
    Violation.unless(same, Rule.READS_ONE_VERSION, state.version(), "has", rows, "for", kept);
    return ids;
  }

  @Override
  public String name() {
    return "diary";
  }

  @Override
  public List<Table> tables() {
    return List.of(NOTES, TIMES_WRITTEN);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(new Procedure<>("diary.note", Long.class, Diary::note));
  }

  /** Some results are too long for the request's row, and so are retired with their period. */
  private static String note(Transaction tx, long note) {
    tx.add(TIMES_WRITTEN, Bytes.ofLong(note), 1, Bound.NONE);
    tx.append(NOTES, OWNER, Bytes.ofLong(note));
    return "x".repeat(note % 3 == 0 ? 40 : 1);
  }
}
