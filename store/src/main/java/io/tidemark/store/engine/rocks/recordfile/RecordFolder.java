package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Works on the record's files by name. They lie among RocksDB's own, which ignores them. */
final class RecordFolder {
  private static final int COPY_BYTES = 1 << 20;

  private RecordFolder() {}

  static List<String> names(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(RecordFileId.PREFIX))
          .toList();
    }
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (PlainFile opened = PlainFile.toRead(fileOrFolder)) {
      opened.sync();
    }
  }

  /** Sorts an {@link IOException} or a {@link FormatException} that reading a file has met. */
  static EngineException unreadable(Path file, Exception cause) {
    return cause instanceof IOException failure
        ? EngineFailures.ofReading(failure, file)
        : new EngineException(
            EngineException.Kind.DAMAGED, file + " is damaged: " + cause.getMessage(), cause);
  }

  /**
   * Copies a file's first bytes durably, and throws {@code DAMAGED} unless they are as expected. It
   * syncs as it goes, so that the log's syncs never queue behind all of it.
   */
  static void copy(Path source, Sums.Prefix expected, Path target) throws IOException {
    if (target.resolveSibling(".").toFile().getUsableSpace() < 2L * expected.bytes()) {
      throw new EngineException(
          EngineException.Kind.DISK_FULL,
          "the disk has no room for a copy of the record's open file",
          null);
    }
    var checksum = new CRC32C();
    byte[] bytes = new byte[Math.min(COPY_BYTES, expected.bytes())];
    try (PlainFile in = PlainFile.toRead(source);
        PlainFile out = PlainFile.toWrite(target)) {
      for (int offset = 0; offset < expected.bytes(); offset += bytes.length) {
        int length;
        try {
          length = in.read(offset, bytes, Math.min(bytes.length, expected.bytes() - offset));
        } catch (IOException e) {
          throw unreadable(source, e);
        }
        checksum.update(bytes, 0, length);
        out.write(offset, bytes, length);
        out.sync();
      }
    }
    if ((int) checksum.getValue() != expected.checksum()) {
      throw unreadable(source, new FormatException("it does not match its checksum"));
    }
  }

  /** Gives a file bytes of its own, if it is a hard link, so that appending changes no other. */
  static void unshare(Path file, Sums.Prefix kept) throws IOException {
    if (Files.getAttribute(file, "unix:nlink") instanceof Integer links && links > 1) {
      Path own = file.resolveSibling(file.getFileName() + "-own");
      copy(file, kept, own);
      Files.move(own, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
