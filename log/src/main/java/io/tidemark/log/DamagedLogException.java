package io.tidemark.log;

/** Data that had been synced does not read back as it was written. */
public final class DamagedLogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedLogException(String message) {
    super(message);
  }
}
