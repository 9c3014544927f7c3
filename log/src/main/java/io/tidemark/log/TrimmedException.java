package io.tidemark.log;

import io.tidemark.api.TxId;

/** The entries asked for are no longer in the log. */
public final class TrimmedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient TxId base;

  public TrimmedException(long seqno, TxId base) {
    super("the log after %d has been trimmed; it now starts after %s".formatted(seqno, base));
    this.base = base;
  }

  /** Entries after this position could still be read. */
  public TxId base() {
    return base;
  }
}
