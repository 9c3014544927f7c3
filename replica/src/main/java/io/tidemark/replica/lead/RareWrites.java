package io.tidemark.replica.lead;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Made-up writes for a {@link ScratchLeader}, of the kinds that a leader meets within its first
 * second and that a follower's proposals lack: runs that lose a race, scans, refusals, and the
 * server's own chores.
 */
final class RareWrites {
  private static final Principal CALLER = new Principal("rehearsal", Role.NODE);
  private static final Bytes CONTENDED = Bytes.utf8("contended");
  private static final int LARGE_BYTES = 1000;
  private static final int MANY_KEYS = 300;

  private final Table table;

  private RareWrites(Table table) {
    this.table = table;
  }

  /** If they run on one snapshot, all rewrites but the first lose a race. */
  static List<Request> to(Table table) {
    var writes = new RareWrites(table);
    return Stream.<Consumer<Transaction>>of(
            writes::rewrite,
            writes::rewrite,
            writes::rewrite,
            writes::addToManyKeys,
            writes::sweep,
            RareWrites::refuse,
            _ -> {})
        .map(body -> Request.of(CALLER, new Operation.Inline(body)))
        .toList();
  }

  private void rewrite(Transaction tx) {
    Bytes before = tx.get(table, CONTENDED);
    tx.put(
        table, CONTENDED, Bytes.wrap(new byte[before == null ? LARGE_BYTES : before.length() + 1]));
  }

  private void addToManyKeys(Transaction tx) {
    for (int i = 0; i < MANY_KEYS; i++) {
      tx.add(table, Bytes.ofLong(i), 1, Bound.NONE);
    }
  }

  private void sweep(Transaction tx) {
    tx.scan(table, KeyRange.ALL, 2).forEach(row -> tx.delete(table, row.key()));
  }

  private static void refuse(Transaction tx) {
    throw TidemarkException.badRequest("this is a rehearsal");
  }
}
