package io.tidemark.ledger;

import org.jspecify.annotations.Nullable;

/**
 * Money that enters the network into an account or, for {@link Ledger#DEFUND}, leaves it from one.
 *
 * @param reference free text, such as the central bank's own name for the movement
 */
public record Fund(String account, long amount, String currency, @Nullable String reference) {
  public Fund {
    Require.owned("account", account);
    Require.atLeast("amount", amount, 1);
    Require.currency(currency);
    Require.text("reference", reference);
  }
}
