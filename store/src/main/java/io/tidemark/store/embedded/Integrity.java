package io.tidemark.store.embedded;

import org.jspecify.annotations.Nullable;

/**
 * A node halts when an error, such as a full heap, breaks off its writer's work. In an embedded
 * store the callers do that work and live on, so the store refuses everything from then on.
 */
final class Integrity {
  private volatile @Nullable Error brokenBy;

  /** Runs a change to what all callers share. */
  void change(Runnable change) {
    require();
    try {
      change.run();
    } catch (Error e) {
      brokenBy = e;
      throw e;
    }
  }

  void require() {
    Error cause = brokenBy;
    if (cause != null) {
      throw new IllegalStateException(
          "an error broke off a change to the store; close it, and open it again at its last commit",
          cause);
    }
  }
}
