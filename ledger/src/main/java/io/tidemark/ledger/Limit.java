package io.tidemark.ledger;

/**
 * Sets how far an account's balance may fall below zero. Lowering it below what is in use takes
 * nothing back, and only stops further debits.
 */
public record Limit(String account, long credit) {
  public Limit {
    Require.owned("account", account);
    Require.atLeast("credit", credit, 0);
  }
}
