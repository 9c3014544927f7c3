package io.tidemark.admin;

/**
 * A revocation is Committed and in force, but the archive lacks it so far. The nodes keep trying.
 */
public final class NotArchivedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  NotArchivedException(String message, Throwable cause) {
    super(message, cause);
  }
}
