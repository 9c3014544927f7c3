package io.tidemark.store.engine.rocks.files;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.BlobFiles;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;

/**
 * Checks a database's list of its files, which RocksDB appends to but reads only at a start.
 *
 * <p>{@code CURRENT} names it. It is made of blocks, and those of records: a checksum (4 bytes) of
 * what follows the length, the length (2), a kind (1) and the content.
 */
public final class ManifestFile {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int KIND_OFFSET = 6;
  private static final int HEADER_BYTES = KIND_OFFSET + 1;

  private static final byte WHOLE_RECORD = 1;
  private static final int DELETED_FILE_TAG = 6;
  private static final int COLUMN_TAG = 200;

  private ManifestFile() {}

  /** The file that {@code CURRENT} names. */
  static String nameIn(Path folder) {
    String current = current(folder);
    require(current.matches("MANIFEST-[0-9]+\n"), folder.resolve("CURRENT"));
    return current.strip();
  }

  /** Appends the record that RocksDB would write if it deleted a table. */
  static void removeTable(Path list, int columnId, int level, long number) throws IOException {
    byte[] checked =
        new ByteWriter(32)
            .putNumber(WHOLE_RECORD)
            .putNumber(DELETED_FILE_TAG)
            .putNumber(level)
            .putNumber(number)
            .putNumber(COLUMN_TAG)
            .putNumber(columnId)
            .toArray();
    int room = BLOCK_BYTES - (int) (Files.size(list) % BLOCK_BYTES);
    int padding = room < KIND_OFFSET + checked.length ? room : 0;
    var out = ByteBuffer.allocate(padding + KIND_OFFSET + checked.length).order(LITTLE_ENDIAN);
    out.position(padding).putInt(BlobFiles.checksum(checked, checked.length));
    out.putChar((char) (checked.length - 1)).put(checked);
    Files.write(list, out.array(), StandardOpenOption.APPEND);
  }

  /** Throws {@code DAMAGED} unless it is sound. The last record may still be on its way. */
  public static void verify(Path folder) {
    verify(folder, true);
  }

  /**
   * The same for a checkpoint. RocksDB would open one whose last records are cut as an older one.
   */
  static void verifyFinished(Path folder) {
    verify(folder, false);
  }

  private static void verify(Path folder, boolean mayBeUnfinished) {
    String current = nameIn(folder);
    try {
      verifyRecords(folder.resolve(current), mayBeUnfinished);
    } catch (EngineException e) {
      // RocksDB may have gone on to a new one meanwhile.
      if (current.equals(nameIn(folder))) {
        throw e;
      }
    }
  }

  private static String current(Path folder) {
    Path file = folder.resolve("CURRENT");
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, file);
    }
  }

  private static void verifyRecords(Path file, boolean mayBeUnfinished) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] block;
      do {
        block = in.readNBytes(BLOCK_BYTES);
        require(isSound(block, mayBeUnfinished), file);
      } while (block.length == BLOCK_BYTES);
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, file);
    }
  }

  private static boolean isSound(byte[] block, boolean mayBeUnfinished) {
    var fields = ByteBuffer.wrap(block).order(LITTLE_ENDIAN);
    for (int at = 0; at + HEADER_BYTES <= block.length; ) {
      int end = at + HEADER_BYTES + fields.getChar(at + Integer.BYTES);
      if (end > block.length) {
        return mayBeUnfinished && end <= BLOCK_BYTES && !endsEarlier(fields, at);
      }
      if (!matches(fields, at, end)) {
        return false;
      }
      at = end;
    }
    return true;
  }

  /** Whether the record is all there, so that it is its length that is damaged. */
  private static boolean endsEarlier(ByteBuffer block, int at) {
    return IntStream.rangeClosed(at + HEADER_BYTES, block.limit())
        .anyMatch(end -> matches(block, at, end));
  }

  private static boolean matches(ByteBuffer block, int at, int end) {
    byte[] checked = new byte[end - at - KIND_OFFSET];
    block.get(at + KIND_OFFSET, checked);
    return BlobFiles.checksum(checked, checked.length) == block.getInt(at);
  }

  private static void require(boolean intact, Path file) {
    if (!intact) {
      throw new EngineException(EngineException.Kind.DAMAGED, file + " is damaged", null);
    }
  }
}
