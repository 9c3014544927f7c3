package io.tidemark.api.procedure;

import io.tidemark.api.Names;

/**
 * A business "no", such as insufficient funds. It is a transaction like any other: it has an ID and
 * a status, and once it is Committed every duplicate of the request gets the same answer. Callers
 * see the result {@code {"declined": REASON}}. Instances can be shared as constants.
 */
public final class Decline extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The {@link #call} of a decline that names none. */
  public static final int NO_CALL = -1;

  private final String reason;
  private final int call;

  /** Takes a short name for programs to match on, such as {@code insufficient_funds}. */
  public Decline(String reason) {
    this(Names.require("decline", reason), NO_CALL);
  }

  private Decline(String reason, int call) {
    super(reason, null, false, false);
    this.reason = reason;
    this.call = call;
  }

  /** For the store: the same decline, in a {@linkplain Transaction#beginCall numbered call}. */
  public Decline inCall(int number) {
    return new Decline(reason, number);
  }

  /** The number that {@link #inCall} was given, or {@link #NO_CALL}. */
  public int call() {
    return call;
  }

  public String reason() {
    return reason;
  }
}
