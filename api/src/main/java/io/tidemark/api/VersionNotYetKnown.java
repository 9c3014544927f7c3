package io.tidemark.api;

import org.jspecify.annotations.Nullable;

/**
 * Stops a procedure that asks for the version or the stamped key of a row whose writer is just
 * ahead of it in line, and has no ID yet. The store catches this and runs the procedure again once
 * there is one, so no caller ever sees it. It is an error so that a procedure's own handlers let it
 * pass.
 */
public final class VersionNotYetKnown extends Error {
  /** The sequence number that marks such a row. */
  public static final long SEQNO = Long.MAX_VALUE - 1;

  private static final long serialVersionUID = 1;

  private static final ThreadLocal<@Nullable VersionNotYetKnown> RAISED = new ThreadLocal<>();

  public VersionNotYetKnown() {
    super("the row's writer has no ID yet", null, false, false);
    RAISED.set(this);
  }

  /** For the store, after a run: throws again one that the procedure on this thread has caught. */
  public static void throwIfRaised() {
    VersionNotYetKnown raised = RAISED.get();
    if (raised != null) {
      RAISED.remove();
      throw raised;
    }
  }
}
