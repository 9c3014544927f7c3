package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.UnknownFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;

/**
 * The pieces of the files in this node's last copy of the state, so that the next need not read
 * those files. The engine never changes a data file, and a checkpoint has a hard link to it, so a
 * file is known by its name, inode, size and time. A note on the disk outlasts a restart. Without
 * it, every file is read again.
 */
final class CopiedFiles {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMCF", 1, "list of copied files");

  /** The note, as JSON. */
  record Pieces(Map<String, List<String>> byFile) {}

  private final Path note;
  private volatile Map<String, List<String>> byFile;

  CopiedFiles(Path note) {
    this.note = note;
    byFile = read(note);
  }

  /** It matches none in a note of 0.3.0, which did not compare its uploads with their checksums. */
  static String identityOf(Path file) throws IOException {
    BasicFileAttributes facts = Files.readAttributes(file, BasicFileAttributes.class);
    return "summed %s %s %s %s"
        .formatted(file.getFileName(), facts.fileKey(), facts.size(), facts.lastModifiedTime());
  }

  /** Empty unless the last copy had this very file. */
  List<String> piecesOf(Path file) {
    try {
      return byFile.getOrDefault(identityOf(file), List.of());
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Takes a new copy's pieces, by the {@link #identityOf} their files. */
  void replace(Map<String, List<String>> pieces) {
    byFile = pieces;
    try {
      Files.deleteIfExists(note);
      if (!pieces.isEmpty()) {
        Files.write(
            note, FORMAT.wrap(ByteBuffer.wrap(Json.write(new Pieces(pieces)).array())).array());
      }
    } catch (IOException _) {
      // A full disk must not hold up the copy.
    }
  }

  private static Map<String, List<String>> read(Path note) {
    try {
      ByteBuffer body = FORMAT.unwrap(ByteBuffer.wrap(Files.readAllBytes(note))).orElse(null);
      if (body == null) {
        return Map.of();
      }
      byte[] json = new byte[body.remaining()];
      body.get(json);
      return Json.read(Bytes.wrap(json), Pieces.class).byFile;
    } catch (IOException | UnknownFormatException _) {
      return Map.of();
    }
  }
}
