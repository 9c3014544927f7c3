package io.tidemark.server.archive;

import io.tidemark.log.disk.UnreadableException;
import java.io.IOException;

/** An object is not what a node of this cluster stored under that name, or lies on a bad sector. */
final class DamagedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedObjectException(String name, Throwable cause) {
    super(name + " is damaged, or was written for another place or with another key", cause);
  }

  private DamagedObjectException(IOException failure, String name) {
    super(name + " cannot be read: " + failure.getMessage(), failure);
  }

  static DamagedObjectException unreadable(String name, IOException failure) {
    return new DamagedObjectException(failure, name);
  }

  /** Whether its disk would not give it, so that it may yet be whole. */
  boolean isUnreadable() {
    return getCause() instanceof IOException failure && UnreadableException.isCauseOf(failure);
  }
}
