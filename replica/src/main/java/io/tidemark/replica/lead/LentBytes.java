package io.tidemark.replica.lead;

import io.tidemark.store.data.ByteSlice;

/** The writes of a proposal, in an array that its link would like to use again. */
public final class LentBytes extends ByteSlice {
  private final Runnable lender;

  /** The lender is told at most once that the bytes may be overwritten. */
  public LentBytes(ByteSlice bytes, Runnable lender) {
    this.lender = lender;
    set(bytes);
  }

  /** Call it once nothing that was read from the bytes still points into them. */
  void giveBack() {
    if (!isAbsent()) {
      setAbsent();
      lender.run();
    }
  }
}
