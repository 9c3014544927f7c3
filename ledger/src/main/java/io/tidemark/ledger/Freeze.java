package io.tidemark.ledger;

/** Stops every debit of a bank's accounts, or allows them again. It is still paid. */
public record Freeze(String bank, boolean frozen) {
  public Freeze {
    Require.name("bank", bank);
  }
}
