package io.tidemark.ledger;

import io.tidemark.api.Limits;

/**
 * Sets how far an account's balance may fall below zero. Lowering it below what is in use takes
 * nothing back, and only stops further debits.
 */
public record Limit(String account, long credit) {
  /**
   * With credit near 2^63, a covered payment could overflow its payee's funds, and so tell them.
   */
  public static final long MAX_CREDIT = 100_000_000_000_000_000L;

  public Limit {
    Require.owned("account", account);
    Require.atLeast("credit", credit, 0);
    Limits.require("credit", credit, MAX_CREDIT);
  }
}
