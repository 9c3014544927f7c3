package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Transaction;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A closed cycle with more positions than its close could store. The leader stores the rest in
 * further transactions, in the order of their keys. Until a position's turn, payments count how far
 * they have moved it, so that its value at the close can still be told.
 *
 * @param from {@code BANK/} of the first bank whose turn has not come
 */
public record Closing(String cycle, String from) {
  /** In {@link Tables#RULES}, so that a change makes every payment in flight run again. */
  static final Bytes KEY = Bytes.utf8("closing");

  /** Ends the key in {@link Tables#CLOSED_POSITIONS} of what a position has moved since. */
  private static final Bytes MOVED = Bytes.utf8("+");

  static @Nullable Closing in(Reader state) {
    Bytes stored = state.get(Tables.RULES, KEY);
    return stored == null ? null : decode(stored);
  }

  static Closing decode(Bytes value) {
    var in = new Decoder(value);
    return new Closing(in.name(), in.name());
  }

  static Sweep sweep() {
    return new Sweep(
        Tables.RULES,
        Ledger.FINISH_CLOSE,
        row -> row.key().equals(KEY) ? Instant.EPOCH : null,
        row -> new Close(decode(row.value()).cycle()));
  }

  /** The position whose movement a key of {@link Tables#CLOSED_POSITIONS} counts, if any. */
  static @Nullable String movedPositionOf(Bytes key) {
    int last = key.length() - 1;
    return key.byteAt(last) == MOVED.byteAt(0) ? key.slice(0, last).asUtf8() : null;
  }

  /** Whether the bank's turn is still to come. */
  boolean awaits(String bank) {
    return (bank + '/').compareTo(from) >= 0;
  }

  /** Call it with each change of a position. */
  void noteMove(Transaction tx, String bank, String currency, long delta) {
    if (awaits(bank)) {
      Bytes key = Keys.position(bank, currency).concat(MOVED);
      tx.add(Tables.CLOSED_POSITIONS, key, delta, Bound.NONE);
    }
  }

  void store(Transaction tx) {
    tx.put(Tables.RULES, KEY, new Encoder().name(cycle).name(from).finish(null));
  }
}
