package io.tidemark.api;

/**
 * Why a request failed. On a write, every code but {@link #UNKNOWN} means refused: this attempt has
 * no effect, ever.
 */
public enum ErrorCode {
  /** Malformed input. */
  BAD_REQUEST(false),
  /** Input past one of the {@link Limits}. */
  TOO_LARGE(false),
  /** The caller's identity does not allow this. */
  FORBIDDEN(false),
  /** No such procedure, index or pin, or an ID that has not been issued. */
  NOT_FOUND(false),
  /** The request ID was already used for a different request. */
  REQUEST_ID_REUSED(false),
  /** The request is too old to tell whether it ran, or to repeat its result. It is not run. */
  REQUEST_EXPIRED(false),
  /** The procedure threw an exception or overran its time. */
  PROCEDURE_FAILED(false),
  /** A client transaction read something that has since changed. Read again and resubmit. */
  CONFLICT(false),
  /** The version that was read, or named in {@code after}, is Invalid. */
  ROLLED_BACK(false),
  /** The version is older than the history that this node keeps. */
  TOO_OLD(false),
  /**
   * The ID is later than the point that the cluster was restored to. It may have been Committed.
   */
  LOST(false),
  /** A queue, the window, a quota or the disk is full. */
  OVERLOADED(true),
  /** This node cannot vouch for an answer or reach a leader. */
  UNAVAILABLE(true),
  /** The write may or may not take effect. Send it again with the same request ID. */
  UNKNOWN(true);

  private final boolean retryable;

  ErrorCode(boolean retryable) {
    this.retryable = retryable;
  }

  /** Whether the same request, sent again unchanged, can succeed. */
  public boolean retryable() {
    return retryable;
  }
}
