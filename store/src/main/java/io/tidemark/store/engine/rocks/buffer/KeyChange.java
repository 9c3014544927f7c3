package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import org.jspecify.annotations.Nullable;

/** All that one drain does to one key: its states in order, from the one replaced to the last. */
public final class KeyChange {
  public final byte[] key;
  public KeyState first;
  public KeyState last;

  public final long hash;

  /** Whether the state before {@link #first} has yet to be looked up. */
  public boolean priorUnknown;

  public KeyChange(byte[] key, KeyState write) {
    this.key = key;
    this.hash = KeyHash.of(key);
    this.first = write;
    this.last = write;
  }

  /** Adds the state that the first write replaced, unless the key was absent. */
  public void prepend(@Nullable Versioned prior) {
    if (prior != null) {
      prepend(KeyState.of(prior));
    }
  }

  void prepend(KeyState prior) {
    prior.next = first;
    first = prior;
  }

  void append(KeyState write) {
    if (!write.isDelete() || !last.isDelete()) {
      last.next = write;
      last = write;
    }
  }
}
