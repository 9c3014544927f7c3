package io.tidemark.server.archive;

import java.io.IOException;

/**
 * An object is not what a node of this cluster stored under that name, or cannot be read as it
 * lies.
 */
final class DamagedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean unreadable;

  DamagedObjectException(String name, Throwable cause) {
    this(name + " is damaged, or was written for another place or with another key", cause, false);
  }

  private DamagedObjectException(String message, Throwable cause, boolean unreadable) {
    super(message, cause);
    this.unreadable = unreadable;
  }

  static DamagedObjectException unreadable(String name, IOException failure) {
    return new DamagedObjectException(
        name + " cannot be read: " + failure.getMessage(), failure, true);
  }

  static DamagedObjectException forged(String name, IOException refusal) {
    return new DamagedObjectException(
        name
            + " was changed by somebody who has the archive's key. Rotate it, and find out who can write there",
        refusal,
        false);
  }

  /** Whether it lies on a bad sector or in a cold storage class, and so may yet be whole. */
  boolean isUnreadable() {
    return unreadable;
  }
}
