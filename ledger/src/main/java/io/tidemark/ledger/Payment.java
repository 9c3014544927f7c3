package io.tidemark.ledger;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The record of a transfer or a capture.
 *
 * @param hold the hold that was captured, or null for a transfer
 * @param txid the transaction that paid, in a listing. Elsewhere the row has it
 */
public record Payment(
    Origin origin,
    String from,
    String to,
    long amount,
    String currency,
    @Nullable String hold,
    @Nullable String message,
    @Nullable TxId txid,
    @Nullable String reference) {

  /** One that has no reference. */
  public Payment(
      Origin origin,
      String from,
      String to,
      long amount,
      String currency,
      @Nullable String hold,
      @Nullable String message,
      @Nullable TxId txid) {
    this(origin, from, to, amount, currency, hold, message, txid, null);
  }

  /** Reads a row of {@link Tables#PAYMENTS}. */
  public static Payment decode(Bytes key, Bytes value) {
    return decode(key, value, null);
  }

  static Payment decode(Bytes key, Bytes value, @Nullable TxId txid) {
    String payer = requireNonNull(Keys.segment(key, 0));
    String payee = requireNonNull(Keys.segment(key, payer.length() + 1));
    Decoder in = Origin.decoder(value);
    Origin origin = Origin.decode(key, payer.length() + payee.length() + 2, in);
    String reference = in.reference();
    String from = payer + '/' + in.name();
    String to = payee + '/' + in.name();
    long amount = in.number();
    String currency = in.name();
    String hold = in.name();
    return new Payment(
        origin,
        from,
        to,
        amount,
        currency,
        hold.isEmpty() ? null : payer + '/' + hold,
        in.rest(),
        txid,
        reference);
  }

  /** As an {@link Entry} has it. */
  String kind() {
    return hold == null ? "transfer" : "capture";
  }

  /** Whether this is one of its two banks, or is null. */
  boolean concerns(@Nullable String bank) {
    return bank == null || bank.equals(Keys.bankOf(from)) || bank.equals(Keys.bankOf(to));
  }

  /** Leaves out the banks, which the key names. */
  static Bytes encode(Transaction tx, Transfer paid, @Nullable String hold) {
    return Origin.encode(tx, Keys.bankOf(paid.from()), paid.reference())
        .localPart(paid.from())
        .localPart(paid.to())
        .number(paid.amount())
        .name(paid.currency())
        .localPart(hold == null ? "" : hold)
        .finish(paid.message());
  }
}
