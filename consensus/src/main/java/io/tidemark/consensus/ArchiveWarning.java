package io.tidemark.consensus;

import org.jspecify.annotations.Nullable;

/**
 * A leader's finding that the archive is ahead. Heartbeats and acknowledgements carry it, so it
 * outlasts that leader and the member that saw the archive. Only {@link ArchiveViews} ends it.
 */
public final class ArchiveWarning {
  private @Nullable String author;

  ArchiveWarning() {}

  /**
   * What to tell the operator. No node knows whether the archive that the author saw has been given
   * up, in which case a restore from it would lose all that was Committed since.
   */
  public static String adviceOf(String author) {
    return ("the archive is ahead of this cluster, says %1$s. If the cluster has gone on without that"
            + " archive, as under a new url, do not restore from it: give every node a new url that it"
            + " can reach, and if %1$s is gone, restart the leader. Otherwise restore from it")
        .formatted(author);
  }

  static String obstacleOf(String author) {
    return "an operator: " + adviceOf(author);
  }

  /** The member that saw commits there which the leader lacked; null if there is no warning. */
  @Nullable String author() {
    return author;
  }

  /** Takes up another's warning, if it has one. */
  void hear(@Nullable String theirs) {
    if (theirs != null) {
      author = theirs;
    }
  }

  void drop() {
    author = null;
  }
}
