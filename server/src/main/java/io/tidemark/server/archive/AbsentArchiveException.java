package io.tidemark.server.archive;

import java.io.IOException;

/** The place answered, and has no archive of this cluster. */
final class AbsentArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  AbsentArchiveException(String message) {
    super(message);
  }
}
