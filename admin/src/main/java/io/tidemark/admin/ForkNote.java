package io.tidemark.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that says in which term the cluster's history was last seen to have forked. A backup of
 * one side cannot show that, and a restore must know it. So {@code status} leaves the note in the
 * cluster's folder, and {@code init --from} copies it to the folder of each new node.
 */
public final class ForkNote {
  static final String FILE_NAME = "forked";

  private ForkNote() {}

  /** The noted term, or 0 if there is no note. A damaged note may have named any term. */
  public static long termIn(Path folder) throws IOException {
    Path file = folder.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      return 0;
    }
    Long term = Longs.tryParse(Files.readString(file, ISO_8859_1).strip());
    return requireNonNullElse(term, Long.MAX_VALUE);
  }

  /** Notes a fork, unless the folder knows of this one or of a later one. */
  public static void note(Path folder, long term) throws IOException {
    if (term > termIn(folder)) {
      Files.writeString(folder.resolve(FILE_NAME), term + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
    }
  }

  static void copy(Path fromFolder, Path toFolder) throws IOException {
    note(toFolder, termIn(fromFolder));
  }
}
