package io.tidemark.store.engine;

/** Ends a read that must not wait for the disk, and would have to. */
public final class NotInMemory extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** It is common and is always caught, so it has no stack trace. */
  public NotInMemory() {
    super("the row is not in memory", null, false, false);
  }
}
