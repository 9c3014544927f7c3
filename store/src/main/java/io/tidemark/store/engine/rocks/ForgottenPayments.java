package io.tidemark.store.engine.rocks;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.record.Expiry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes back the request IDs of payments and nettings that release 0.1.0 forgot, so that a resend
 * cannot pay again. Its ledger kept them in the keys of two tables, whose form is frozen:
 *
 * <pre>
 * l.pa = PAYER/PAYEE/, origin
 * l.ne = PARTY/, origin
 * origin = six bytes of time, the sender unless it is the first bank, a slash, the request ID
 * </pre>
 *
 * <p>It runs once for a state, before anybody reads it. After a crash it begins again, and passes
 * over the IDs that are back.
 */
final class ForgottenPayments {
  private static final Logger LOG = LoggerFactory.getLogger(ForgottenPayments.class);
  private static final int TIME_BYTES = 6;
  private static final int PAGE_ROWS = 10_000;

  private ForgottenPayments() {}

  static boolean areDue(Database database) {
    return Expiry.storedFloorMillis(database) != 0
        && database.live().get(Column.META, MetaKey.PAYMENTS_RECALLED.key()) == null;
  }

  /** Nobody may read the state until it is reopened. */
  static void recall(OpenState state) {
    LOG.info("Reading the payments of release 0.1.0, for the request IDs that it forgot");
    recall(state, new Space(Family.APPEND, "l.pa"), 2);
    recall(state, new Space(Family.APPEND, "l.ne"), 1);
    state.flusher().flush();
    state.database().putMeta(MetaKey.PAYMENTS_RECALLED.key(), new ByteWriter(0));
    state.database().flush();
  }

  private static void recall(OpenState state, Space table, int banks) {
    Database database = state.database();
    for (List<Row> page = page(database, table.start(), table);
        !page.isEmpty();
        page = page(database, page.getLast().key().successor().array(), table)) {
      Map<Bytes, Row> forgotten = new HashMap<>();
      for (Row row : page) {
        byte[] request = requestKey(Space.userKey(row.key().array()), banks);
        if (request != null && database.live().get(Column.REQUESTS, request) == null) {
          Bytes key = Bytes.wrap(request);
          forgotten.put(key, new Row(key, RequestRow.FORGOTTEN.value(), row.version()));
        }
      }
      if (!forgotten.isEmpty()) {
        state.load(List.copyOf(forgotten.values()));
      }
    }
  }

  /** Rows without their values. */
  private static List<Row> page(Database database, byte[] from, Space table) {
    List<Row> rows = new ArrayList<>();
    database
        .live()
        .scan(
            Column.APPEND,
            from,
            table.end(),
            false,
            (key, value) -> {
              rows.add(new Row(Bytes.wrap(key), Bytes.EMPTY, StoredValue.decode(value).version()));
              return rows.size() < PAGE_ROWS;
            });
    return rows;
  }

  /** Null if the key is not the ledger's, as in an embedded store with a table of that name. */
  private static byte @Nullable [] requestKey(Bytes key, int banks) {
    int bankEnd = slashFrom(key, 0);
    int senderAt = (banks == 1 ? bankEnd : slashFrom(key, bankEnd + 1)) + 1 + TIME_BYTES;
    int senderEnd = slashFrom(key, senderAt);
    if (senderEnd + 1 >= key.length()) {
      return null;
    }
    Bytes sender = senderEnd == senderAt ? key.slice(0, bankEnd) : key.slice(senderAt, senderEnd);
    return RequestKeys.frozen(sender.asUtf8(), key.slice(senderEnd + 1, key.length()));
  }

  /** At or past the key's end, if no slash follows. */
  private static int slashFrom(Bytes key, int from) {
    int at = from;
    while (at < key.length() && key.byteAt(at) != '/') {
      at++;
    }
    return at;
  }
}
