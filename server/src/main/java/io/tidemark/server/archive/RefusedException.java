package io.tidemark.server.archive;

import java.io.IOException;

/** The store answered, and would not do it. A write-once bucket refuses an overwrite so. */
final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  RefusedException(Exception cause) {
    super(ArchiveHealth.reasonOf(cause), cause);
  }
}
