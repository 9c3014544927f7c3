package io.tidemark.server.archive;

import java.io.IOException;

/** An object is not what a node of this cluster stored under that name. */
final class DamagedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedObjectException(String name, Throwable cause) {
    super(name + " is damaged, or was written for another place or with another key", cause);
  }
}
