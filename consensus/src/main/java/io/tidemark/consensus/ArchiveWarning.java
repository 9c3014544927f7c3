package io.tidemark.consensus;

import org.jspecify.annotations.Nullable;

/**
 * A leader's finding that the archive is ahead. Heartbeats and acknowledgements carry it, so it
 * outlasts that leader and the member that saw the archive. Only {@link ArchiveViews} ends it.
 */
final class ArchiveWarning {
  private @Nullable String author;

  static String adviceOf(String author) {
    return "an operator: the archive is ahead of this cluster, says %s; restore from it"
        .formatted(author);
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
