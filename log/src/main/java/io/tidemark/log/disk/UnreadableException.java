package io.tidemark.log.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The disk has lost a sector that a read needed. The rest of the file may be sound. */
public final class UnreadableException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  /** EIO, and the ENODATA and EILSEQ by which direct I/O reports a medium or integrity error. */
  private static final List<String> BAD_SECTOR =
      List.of(
          "Input/output error",
          "No data available",
          "Invalid or incomplete multibyte or wide character");

  UnreadableException(String where, IOException cause) {
    super("cannot read " + where, cause);
  }

  /** For several reads. The cause, which is all that a command prints, names the place too. */
  public UnreadableException(String where, UnreadableException first) {
    this(where, new IOException("the disk cannot read " + where, first));
  }

  /** Whether a read failed for this reason. Java gives no number for the error, only its text. */
  public static boolean isCauseOf(IOException failure) {
    return BAD_SECTOR.stream().anyMatch(String.valueOf(failure.getMessage())::contains);
  }
}
