package io.tidemark.store.engine.rocks.db;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** A file of a few numbers and their CRC-32C, which is overwritten in place. */
public final class SmallRecord {
  private SmallRecord() {}

  /** The numbers' bytes. Empty unless the file is whole. */
  public static Optional<ByteBuffer> read(Path file, int bodyBytes) throws IOException {
    return Optional.of(ByteBuffer.wrap(Files.readAllBytes(file)))
        .filter(in -> in.limit() == bodyBytes + Integer.BYTES)
        .filter(in -> in.getInt(bodyBytes) == checksum(in, bodyBytes));
  }

  /** Returns once the disk has the content. */
  public static void write(Path file, long... numbers) throws IOException {
    var out = ByteBuffer.allocate(numbers.length * Long.BYTES + Integer.BYTES);
    Arrays.stream(numbers).forEach(out::putLong);
    out.putInt(checksum(out, out.position()));
    try (var open = new RandomAccessFile(file.toFile(), "rwd")) {
      open.write(out.array());
    }
  }

  private static int checksum(ByteBuffer content, int bytes) {
    return Hashing.crc32c().hashBytes(content.slice(0, bytes)).asInt();
  }
}
