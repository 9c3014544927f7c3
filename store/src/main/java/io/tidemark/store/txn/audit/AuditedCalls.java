package io.tidemark.store.txn.audit;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Names;
import io.tidemark.store.StoredTable;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.txn.flat.KeyAccess;
import io.tidemark.store.window.StoredKey;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/** Gives a write its row in the audit trail. The two commit together, or not at all. */
public final class AuditedCalls {
  private static final StoredTable TRAIL = new StoredTable(Act.TABLE);

  /** Takes rows that do not count against the transaction's limits. */
  @FunctionalInterface
  public interface Rows {
    /** No replica looks for the value that a key had before, if it {@code isNew}. */
    void put(StoredKey key, byte[] value, boolean isNew);
  }

  private record Written(String table, String key) {}

  /** The tables come first, so that they are left when the details are cut. */
  private record Writes(int count, List<String> tables, List<Written> keys) {}

  private AuditedCalls() {}

  /**
   * Takes the request of an administrator or operator, and adds the row if it changed something.
   * The server's own procedures can do that without a write, as by advancing the time. It reads
   * nothing, so the row causes no conflict.
   *
   * @param accesses those of the run
   */
  public static void record(
      Request request,
      long millis,
      boolean hasWritten,
      StoredTransaction tx,
      List<KeyAccess> accesses,
      Rows rows) {
    if (!request.isFromClient()) {
      return;
    }
    Instant at = Instant.ofEpochMilli(millis);
    if (request.operation() instanceof Operation.Call(String procedure, Bytes arguments)
        && tx.catalog().isAudited(procedure)
        && (hasWritten || procedure.startsWith("sys."))) {
      byte[] row =
          PackedCall.pack(request.caller(), request.serial(), procedure, arguments, accesses);
      store(at, row, arguments.concat(tx.requestId()), rows);
    } else if (request.operation() instanceof Operation.Commit commit && hasWritten) {
      List<Mutation> all = commit.mutations();
      List<Mutation> owned = all.stream().filter(AuditedCalls::mayBeAMembers).toList();
      if (!owned.isEmpty()) {
        store(actOf(request, at, "write", keysOf(owned)), tx.requestId(), rows);
      }
      // Rows stay for good, so an administrator's everyday traffic shares one for each minute.
      if (owned.size() < all.size()) {
        Instant minute = at.truncatedTo(ChronoUnit.MINUTES);
        Bytes tables = Json.write(Map.of("tables", tablesOf(all)));
        store(actOf(request, minute, "writes", tables), Bytes.EMPTY, rows);
      }
    }
  }

  private static boolean mayBeAMembers(Mutation write) {
    String key = write.key().asUtf8();
    int slash = key.indexOf('/');
    return slash > 0 && Names.isValid(key.substring(0, slash));
  }

  static Bytes keysOf(List<Mutation> writes) {
    return Json.write(
        new Writes(
            writes.size(),
            tablesOf(writes),
            writes.stream().map(each -> new Written(each.table(), each.key().asUtf8())).toList()));
  }

  private static List<String> tablesOf(List<Mutation> writes) {
    return writes.stream().map(Mutation::table).distinct().sorted().toList();
  }

  private static Act actOf(Request request, Instant at, String name, Bytes details) {
    return Act.of(at, request.caller(), request.serial(), null, name, details);
  }

  /** Equal acts share a row unless {@code distinction} tells them apart. */
  private static void store(Act act, Bytes distinction, Rows rows) {
    store(act.at(), Json.write(act).array(), distinction, rows);
  }

  private static void store(Instant at, byte[] row, Bytes distinction, Rows rows) {
    long unique = Act.hash(Bytes.wrap(row).concat(distinction)).asLong();
    rows.put(TRAIL.key(Bytes.utf8(Act.key(at, unique))), row, !distinction.isEmpty());
  }
}
