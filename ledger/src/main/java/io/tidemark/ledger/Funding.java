package io.tidemark.ledger;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The record of a {@link Fund}, or of an opening balance.
 *
 * @param amount negative if the money left
 * @param opening whether the account was opened with it
 */
public record Funding(
    Origin origin,
    String account,
    long amount,
    String currency,
    @Nullable String reference,
    boolean opening) {

  /** No funding has this amount, so it marks an opening. The balance follows. */
  private static final long OPENING = 0;

  /** Reads a row of {@link Tables#FUNDINGS}. */
  public static Funding decode(Bytes key, Bytes value) {
    String bank = requireNonNull(Keys.segment(key, 0));
    Decoder in = Origin.decoder(value);
    Origin origin = Origin.decode(key, bank.length() + 1, in);
    String account = bank + '/' + in.name();
    long amount = in.number();
    boolean opening = amount == OPENING;
    return new Funding(
        origin, account, opening ? in.number() : amount, in.name(), in.rest(), opening);
  }

  static Bytes encode(Transaction tx, Open.NewAccount opened) {
    return Origin.encode(tx, Keys.bankOf(opened.account()))
        .localPart(opened.account())
        .number(OPENING)
        .number(opened.balance())
        .name(opened.currency())
        .finish(null);
  }

  static Bytes encode(Transaction tx, Fund fund, long amount) {
    return Origin.encode(tx, Keys.bankOf(fund.account()))
        .localPart(fund.account())
        .number(amount)
        .name(fund.currency())
        .finish(fund.reference());
  }
}
