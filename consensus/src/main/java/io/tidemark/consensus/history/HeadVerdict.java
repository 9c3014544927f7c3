package io.tidemark.consensus.history;

/** How a head stands to a log. */
public enum HeadVerdict {
  /** The log has that very commit. */
  CONTAINED,
  /** The log ends before it, and may yet come to contain it. */
  AHEAD,
  /** The log has something else in its place. */
  CONTRADICTED,
  /** The log lacks it, and an operator has accepted that with a recovery or a restore. */
  GIVEN_UP,
  /** It is of an unrelated history, such as a rehearsal's. */
  FOREIGN,
  /** The log has its ID, from the same election, but no longer has the hash there. */
  TOO_OLD;

  /** Whether the log has the commit, as far as can be told. */
  public boolean isHeld() {
    return this == CONTAINED || this == TOO_OLD;
  }
}
