package io.tidemark.ledger;

/** Ends the running cycle, and gives it a name that no other cycle has had. */
public record Close(String cycle) {
  public Close {
    Require.cycle(cycle);
  }
}
