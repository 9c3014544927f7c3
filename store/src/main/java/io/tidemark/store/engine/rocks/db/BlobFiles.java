package io.tidemark.store.engine.rocks.db;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.store.engine.EngineException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.rocksdb.CompressionType;

/**
 * Checks a file of separated values that has no checksum of its own, as in release 0.1.0. RocksDB's
 * own check passes over them, and reading them through it would take a seek for each value.
 *
 * <p>A file is a header, records and a footer. A record is the lengths of its key and value (8
 * bytes each), an expiry (8), a checksum of those three (4), a checksum of key and value (4), the
 * key and the value.
 */
public final class BlobFiles {
  private static final int MAGIC = 2_395_959;
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 30;
  private static final int FOOTER_BYTES = 32;
  private static final int RECORD_FIELDS_BYTES = 24;
  private static final int RECORD_HEADER_BYTES = RECORD_FIELDS_BYTES + 2 * Integer.BYTES;

  private BlobFiles() {}

  public static boolean isOne(String name) {
    return name.endsWith(".blob");
  }

  static void verify(Path file) {
    try {
      verifyFile(file);
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, file);
    }
  }

  private static void verifyFile(Path file) throws IOException {
    long left = Files.size(file) - HEADER_BYTES - FOOTER_BYTES;
    require(left >= 0, file);
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file), 1 << 20)) {
      require(isHeader(in.readNBytes(HEADER_BYTES)), file);
      while (left > 0) {
        var header = ByteBuffer.wrap(in.readNBytes(RECORD_HEADER_BYTES)).order(LITTLE_ENDIAN);
        int fieldsChecksum = checksum(header.array(), RECORD_FIELDS_BYTES);
        require(fieldsChecksum == header.getInt(RECORD_FIELDS_BYTES), file);
        long bodyBytes = header.getLong() + header.getLong();
        left -= RECORD_HEADER_BYTES + bodyBytes;
        require(left >= 0, file);
        byte[] body = in.readNBytes(Math.toIntExact(bodyBytes));
        int bodyChecksum = header.getInt(RECORD_FIELDS_BYTES + Integer.BYTES);
        require(checksum(body, body.length) == bodyChecksum, file);
      }
      var footer = ByteBuffer.wrap(in.readNBytes(FOOTER_BYTES)).order(LITTLE_ENDIAN);
      int checkedBytes = FOOTER_BYTES - Integer.BYTES;
      require(checksum(footer.array(), checkedBytes) == footer.getInt(checkedBytes), file);
    }
  }

  /** It has no checksum, but is the same in every file of the one column that has such files. */
  private static boolean isHeader(byte[] bytes) {
    ByteBuffer expected = ByteBuffer.allocate(HEADER_BYTES).order(LITTLE_ENDIAN);
    expected.putInt(MAGIC).putInt(VERSION).putInt(Column.stored().indexOf(Column.LARGE));
    expected.put((byte) 0).put(CompressionType.LZ4_COMPRESSION.getValue());
    return Arrays.equals(bytes, expected.array());
  }

  /** CRC-32C, rotated and offset as RocksDB stores it. */
  public static int checksum(byte[] bytes, int length) {
    var crc = new CRC32C();
    crc.update(bytes, 0, length);
    return Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8;
  }

  private static void require(boolean intact, Path file) {
    if (!intact) {
      throw new EngineException(EngineException.Kind.DAMAGED, file + " is damaged", null);
    }
  }
}
