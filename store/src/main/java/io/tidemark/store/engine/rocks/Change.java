package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.Versioned;
import org.jspecify.annotations.Nullable;

/** All that one drain does to one key: its states in order, from the one replaced to the last. */
final class Change {
  final byte[] key;
  Write first;
  Write last;

  /** The key's hash, once the hot cache has needed it. */
  long hash;

  /** Whether the state before {@link #first} has yet to be looked up. */
  boolean priorUnknown;

  Change(byte[] key, Write write) {
    this.key = key;
    this.first = write;
    this.last = write;
  }

  /** Adds the state that the first write replaced, unless the key was absent. */
  void prepend(@Nullable Versioned prior) {
    if (prior != null) {
      prepend(Write.of(prior));
    }
  }

  void prepend(Write prior) {
    prior.next = first;
    first = prior;
  }

  void append(Write write) {
    if (!write.isDelete() || !last.isDelete()) {
      last.next = write;
      last = write;
    }
  }
}
