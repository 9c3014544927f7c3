package io.tidemark.server.peer;

/** A call to a peer ended without a reply. */
public final class CallFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What became of the request. */
  public enum Fate {
    /** It never reached the part of the peer that serves it. */
    NEVER_SENT,
    /** It may have been served: the link broke, or the deadline passed. */
    UNKNOWN,
    /** The peer's server failed with it. */
    REJECTED
  }

  private final Fate fate;

  CallFailedException(Fate fate, String message) {
    super(message, null, false, false);
    this.fate = fate;
  }

  public Fate fate() {
    return fate;
  }
}
