package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accounts that pay as the ledger's do, and their model. A payment reads nothing: it is two bounded
 * adds, so only the sequencer's check of the bounds prevents an overdraft.
 */
record Funds(List<Long> positions) {
  static final Table TABLE = Table.of("sim.funds", Table.Layout.SMALL);
  static final Funds OPENING = new Funds(Collections.nCopies(Bank.ACCOUNTS, 0L));

  private static final Bound CREDIT_LIMIT = Bound.atLeast(-80, new Decline("overdrawn"));
  private static final Bound CEILING =
      new Bound(Long.MIN_VALUE, 120, new Decline("above-ceiling"), null);

  static void pay(Transaction tx, Bank.Move move) {
    tx.add(TABLE, Bytes.ofLong(move.from()), -move.amount(), CREDIT_LIMIT);
    tx.add(TABLE, Bytes.ofLong(move.to()), move.amount(), CEILING);
  }

  static Funds read(Reader reader) {
    var positions = new ArrayList<>(OPENING.positions);
    for (Row row : reader.scan(TABLE, KeyRange.ALL, 2 * Bank.ACCOUNTS)) {
      positions.set((int) row.key().asLong(), row.value().asLong());
    }
    return new Funds(positions);
  }

  /** Why the model declines the payment, or null if it goes through. */
  @Nullable Decline declineOf(Bank.Move move) {
    if (positions.get(move.from()) - move.amount() < CREDIT_LIMIT.min()) {
      return CREDIT_LIMIT.outside();
    }
    return positions.get(move.to()) + move.amount() > CEILING.max() ? CEILING.outside() : null;
  }

  Funds after(Bank.Move move) {
    return new Funds(move.applyTo(positions));
  }
}
