package io.tidemark.replica.receipt;

import com.google.common.base.Strings;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.store.tree.StoredTree;
import org.jspecify.annotations.Nullable;

/**
 * {@link SignerSet} as the state has them.
 *
 * @param json the stored bytes, which heads name by their hash
 */
public record StoredSigners(SignerSet signers, Bytes json) {
  private static final Table TABLE = StoredTree.TABLE;
  private static final Bytes COUNT = Bytes.utf8("signers");

  /** Null until somebody has asked for a receipt or a policy. */
  static @Nullable StoredSigners latest(Reader state) {
    return read(state, count(state));
  }

  static @Nullable StoredSigners read(Reader state, long number) {
    Bytes json = number == 0 ? null : state.get(TABLE, key("signers/", number));
    return json == null ? null : new StoredSigners(Json.readKnown(json, SignerSet.class), json);
  }

  /** Does nothing if other signers have taken their number. */
  static void store(Transaction tx, SignerSet next) {
    if (count(tx) + 1 == next.number()) {
      tx.put(TABLE, key("signers/", next.number()), Json.write(next));
      tx.put(TABLE, COUNT, Bytes.ofLong(next.number()));
    }
  }

  /** A head that names the signers of this number, signed by a majority of those before them. */
  static @Nullable Bytes handOver(Reader state, long number) {
    return state.get(TABLE, key("hand-over/", number));
  }

  static void storeHandOver(Transaction tx, long number, Bytes note) {
    tx.put(TABLE, key("hand-over/", number), note);
  }

  String line() {
    return SignerSet.lineOf(json);
  }

  private static long count(Reader state) {
    Bytes count = state.get(TABLE, COUNT);
    return count == null ? 0 : count.asLong();
  }

  private static Bytes key(String prefix, long number) {
    return Bytes.utf8(prefix + Strings.padStart(Long.toString(number), 6, '0'));
  }
}
