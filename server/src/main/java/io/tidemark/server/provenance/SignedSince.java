package io.tidemark.server.provenance;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A note beside the authority's certificate, that an upgraded cluster was seen to sign at an ID. So
 * whatever it has made of that ID or a later one has a signature.
 */
public record SignedSince(long incarnation, TxId id) {
  static final String FILE_NAME = "signed-since";

  static @Nullable SignedSince beside(Path caFile) throws IOException {
    Path file = caFile.resolveSibling(FILE_NAME);
    if (Files.notExists(file)) {
      return null;
    }
    String[] words = Files.readString(file).strip().split(" ", 2);
    try {
      return new SignedSince(Long.parseLong(words[0]), TxId.parse(words[words.length - 1]));
    } catch (NumberFormatException | TidemarkException e) {
      throw new IOException(
          file + " is damaged; delete it to forget since when the cluster signs", e);
    }
  }

  /** Writes the note, unless there is one already or the folder is read-only. */
  public void noteBeside(Path caFile) throws IOException {
    Path file = caFile.toAbsolutePath().resolveSibling(FILE_NAME);
    if (Files.notExists(file) && Files.isWritable(file.resolveSibling(""))) {
      Path draft = Path.of(file + "." + UUID.randomUUID());
      Files.writeString(
          draft,
          incarnation + " " + id + "\n",
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
