package io.tidemark.store.engine.rocks.db;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.store.engine.EngineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Checks an open database's list of its files, which RocksDB appends to but reads only at a start.
 *
 * <p>{@code CURRENT} names it. It is made of blocks, and those of records: a checksum (4 bytes) of
 * what follows the length, the length (2), a kind (1) and the content.
 */
public final class ManifestFile {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int KIND_OFFSET = 6;
  private static final int HEADER_BYTES = KIND_OFFSET + 1;

  private ManifestFile() {}

  /** Throws {@code DAMAGED} unless it is sound. The last record may still be on its way. */
  public static void verify(Path folder) {
    String current = current(folder);
    require(current.matches("MANIFEST-[0-9]+\n"), folder.resolve("CURRENT"));
    try {
      verifyRecords(folder.resolve(current.strip()));
    } catch (EngineException e) {
      // RocksDB may have gone on to a new one meanwhile.
      if (current.equals(current(folder))) {
        throw e;
      }
    }
  }

  private static String current(Path folder) {
    Path file = folder.resolve("CURRENT");
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw Failures.ofReading(e, file);
    }
  }

  private static void verifyRecords(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] block;
      do {
        block = in.readNBytes(BLOCK_BYTES);
        require(isSound(block), file);
      } while (block.length == BLOCK_BYTES);
    } catch (IOException e) {
      throw Failures.ofReading(e, file);
    }
  }

  private static boolean isSound(byte[] block) {
    var fields = ByteBuffer.wrap(block).order(LITTLE_ENDIAN);
    for (int at = 0; at + HEADER_BYTES <= block.length; ) {
      int end = at + HEADER_BYTES + fields.getChar(at + Integer.BYTES);
      if (end > block.length) {
        return end <= BLOCK_BYTES;
      }
      byte[] checked = Arrays.copyOfRange(block, at + KIND_OFFSET, end);
      if (BlobFiles.checksum(checked, checked.length) != fields.getInt(at)) {
        return false;
      }
      at = end;
    }
    return true;
  }

  private static void require(boolean intact, Path file) {
    if (!intact) {
      throw new EngineException(EngineException.Kind.DAMAGED, file + " is damaged", null);
    }
  }
}
