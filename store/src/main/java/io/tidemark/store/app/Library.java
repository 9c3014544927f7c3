package io.tidemark.store.app;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions of applications that this node can run. None ever changes, and none goes while it is
 * in use. Thread-safe.
 */
public interface Library {
  HeldVersions holdings();

  /** Rises after each version that is added while the node runs. */
  default int additions() {
    return 0;
  }

  /** Whether this node holds both versions, and they have the same jar of their own. */
  default boolean differOnlyInLibraries(String version, String other) {
    return false;
  }

  /** See {@link io.tidemark.store.Catalogs#faults}. */
  default List<String> faults() {
    return List.of();
  }

  /** The code, or null if this node does not hold that version. */
  @Nullable ApplicationVersion find(String application, String version);
}
