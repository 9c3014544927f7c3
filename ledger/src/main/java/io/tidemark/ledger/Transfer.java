package io.tidemark.ledger;

import org.jspecify.annotations.Nullable;

/**
 * Pays an amount of minor units from one {@code BANK/NAME} account to another.
 *
 * @param reference up to 255 bytes of text, such as a UETR, by which {@link Ledger#PAYMENT} finds
 *     the payment. It need not be unique
 */
public record Transfer(
    String from,
    String to,
    long amount,
    String currency,
    @Nullable String message,
    @Nullable String reference) {
  public Transfer {
    Require.movement(from, to, amount, currency);
    Require.text("message", message);
    References.require(reference);
  }

  /** One that has no reference. */
  public Transfer(String from, String to, long amount, String currency, @Nullable String message) {
    this(from, to, amount, currency, message, null);
  }
}
