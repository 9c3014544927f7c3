package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Transaction;

/**
 * The record of a hold that one transaction placed or changed, and then ended. The log has only the
 * delete of its row, so its {@code hold} event is made from this.
 */
final class PassingHold {
  private PassingHold() {}

  static void append(Transaction tx, Hold hold) {
    Bytes banks = Keys.payments(Keys.bankOf(hold.from()), Keys.bankOf(hold.to()));
    tx.append(Tables.PASSING_HOLDS, banks, headOf(hold.hold()).concat(hold.encode()));
  }

  static Hold decode(Bytes value) {
    String name = new Decoder(value).name();
    return Hold.decode(Bytes.utf8(name), value.slice(headOf(name).length(), value.length()));
  }

  private static Bytes headOf(String name) {
    return new Encoder().name(name).finish(null);
  }
}
