package io.tidemark.cli.user;

/** Exit codes. A mistake on the command line is 2. */
public enum Exit {
  OK(0),

  /** Refused, or no node answered. A write had no effect. */
  FAILED(1),

  /** No such key, transaction or procedure. */
  NOT_FOUND(3),

  /** The transaction was declined, or is Invalid. */
  NO(4),

  /** A write may or may not take effect, or a transaction is still Pending. */
  UNKNOWN(5),

  /** A check ran, and what it checks does not hold. */
  UNHEALTHY(6),
  /** The verb took effect, but its output is lost, or only part of it is done. */
  INCOMPLETE(7);

  private final int code;

  Exit(int code) {
    this.code = code;
  }

  public int code() {
    return code;
  }
}
