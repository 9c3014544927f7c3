package io.tidemark.store.txn.audit;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.store.StoredTable;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.StoredTransaction;
import java.time.Instant;

/** Gives a call its row in the audit trail. The two commit together, or not at all. */
public final class AuditedCalls {
  private AuditedCalls() {}

  /**
   * Takes the request of an administrator or operator, and adds the row if it is a call that
   * changed something. The server's own procedures can do that without a write, as by advancing the
   * time.
   */
  public static void record(
      Request request, long millis, boolean hasWritten, StoredTransaction tx) {
    if (!(request.operation() instanceof Operation.Call call)
        || !request.isFromClient()
        || !tx.catalog().isAudited(call.procedure())
        || !(hasWritten || call.procedure().startsWith("sys."))) {
      return;
    }
    var act =
        Act.of(
            Instant.ofEpochMilli(millis),
            request.caller(),
            request.serial(),
            null,
            call.procedure(),
            call.arguments());
    Bytes row = Json.write(act);
    Bytes distinct = row.concat(requireNonNullElse(request.requestId(), Bytes.EMPTY));
    long unique = Hashing.farmHashFingerprint64().hashBytes(distinct.array()).asLong();
    // Equal calls in one millisecond meet here, and the later one runs again.
    while (tx.get(Act.TABLE, Bytes.utf8(act.key(unique))) != null) {
      unique++;
    }
    tx.set(new StoredTable(Act.TABLE).key(Bytes.utf8(act.key(unique))), row.array());
  }
}
