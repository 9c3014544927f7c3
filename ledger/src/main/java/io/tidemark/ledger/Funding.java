package io.tidemark.ledger;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The record of a {@link Fund}.
 *
 * @param amount negative if the money left
 */
public record Funding(
    Origin origin, String account, long amount, String currency, @Nullable String reference) {

  /** Reads a row of {@link Tables#FUNDINGS}. */
  public static Funding decode(Bytes key, Bytes value) {
    String bank = requireNonNull(Keys.segment(key, 0));
    Decoder in = Origin.decoder(value);
    Origin origin = Origin.decode(key, bank.length() + 1, in);
    return new Funding(origin, bank + '/' + in.name(), in.number(), in.name(), in.rest());
  }

  static Bytes encode(Transaction tx, Fund fund, long amount) {
    return Origin.encode(tx, Keys.bankOf(fund.account()))
        .localPart(fund.account())
        .number(amount)
        .name(fund.currency())
        .finish(fund.reference());
  }
}
