package io.tidemark.log.disk;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The disk has lost a sector that a read needed. The rest of the file may be sound. */
public final class UnreadableException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  UnreadableException(String where, IOException cause) {
    super("cannot read " + where, cause);
  }

  /** For several reads. The cause, which is all that a command prints, names the place too. */
  public UnreadableException(String where, UnreadableException first) {
    this(where, new IOException("the disk cannot read " + where, first));
  }

  /** Whether a read failed for this reason. */
  public static boolean isCauseOf(IOException failure) {
    return DiskError.BAD_SECTOR.isCauseOf(failure);
  }
}
