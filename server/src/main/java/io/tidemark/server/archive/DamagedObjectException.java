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
    super(name + " is damaged, or was written for another place or with another key", cause);
    unreadable = false;
  }

  private DamagedObjectException(IOException failure, String name) {
    super(name + " cannot be read: " + failure.getMessage(), failure);
    unreadable = true;
  }

  static DamagedObjectException unreadable(String name, IOException failure) {
    return new DamagedObjectException(failure, name);
  }

  /** Whether it lies on a bad sector or in a cold storage class, and so may yet be whole. */
  boolean isUnreadable() {
    return unreadable;
  }
}
