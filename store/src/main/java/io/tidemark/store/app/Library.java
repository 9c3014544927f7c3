package io.tidemark.store.app;

import org.jspecify.annotations.Nullable;

/** The versions of applications that this node can run. They never change. Thread-safe. */
public interface Library {
  HeldVersions holdings();

  /** The code, or null if this node does not hold that version. */
  @Nullable ApplicationVersion find(String application, String version);
}
