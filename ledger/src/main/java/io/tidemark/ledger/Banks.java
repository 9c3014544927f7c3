package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Transaction;

/**
 * Whether a bank may pay and be paid. Both facts are settings, so a payment that checks them still
 * has no read to validate.
 */
final class Banks {
  private static final Bytes FROZEN = new Encoder().finish("frozen");

  private Banks() {}

  static void freeze(Transaction tx, Freeze freeze) {
    Access.requireRunsNetwork(tx, "freeze a bank");
    // A misspelt name must not look like success while the real bank goes on paying.
    if (tx.scan(Tables.FUNDED, KeyRange.prefix(Keys.bank(freeze.bank())), 1).isEmpty()) {
      throw Declines.NO_SUCH_BANK;
    }
    if (freeze.frozen()) {
      tx.put(Tables.FROZEN, Keys.bank(freeze.bank()), FROZEN);
    } else {
      tx.delete(Tables.FROZEN, Keys.bank(freeze.bank()));
    }
  }

  static boolean isFrozen(Reader reader, String bank) {
    return reader.get(Tables.FROZEN, Keys.bank(bank)) != null;
  }

  static void requireMayPay(Transaction tx, String bank) {
    if (isFrozen(tx, bank)) {
      throw Declines.BANK_FROZEN;
    }
  }

  /** A revoked bank could never move the money again. */
  static void requireMayBePaid(Transaction tx, String bank) {
    if (tx.isRevoked(bank)) {
      throw Declines.BANK_REVOKED;
    }
  }
}
