package io.tidemark.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.UnreadableException;
import io.tidemark.log.meta.Framing;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The wrapping of every small stored structure: magic, version, length, body, CRC-32C. The wrapping
 * itself never changes, so damage can be told from a version that this program does not know.
 *
 * @param magic four ASCII letters
 * @param version the one that is written. Earlier ones are read from {@code oldestVersion} on
 * @param what names the structure in errors
 */
public record FileEnvelope(String magic, int oldestVersion, int version, String what)
    implements Framing {
  private static final int PREFIX_BYTES = 3 * Integer.BYTES;
  private static final int LENGTH_OFFSET = 2 * Integer.BYTES;

  /** The bytes that wrapping adds to a body. */
  public static final int OVERHEAD_BYTES = PREFIX_BYTES + Integer.BYTES;

  /** A format that has had one version only. */
  public FileEnvelope(String magic, int version, String what) {
    this(magic, version, version, what);
  }

  /** Wraps the remaining bytes of {@code body}. */
  @Override
  public ByteBuffer wrap(ByteBuffer body) {
    var out = ByteBuffer.allocate(OVERHEAD_BYTES + body.remaining());
    out.putInt(magicNumber()).putInt(version).putInt(body.remaining()).put(body);
    return out.putInt(crc(out.slice(0, out.position()))).flip();
  }

  /**
   * The body of the envelope that starts {@code in}, or empty if that is damaged or something else.
   *
   * @throws UnknownFormatException if it is intact and of a version that is not read
   */
  public Optional<ByteBuffer> unwrap(ByteBuffer in) {
    ByteBuffer bytes = in.slice();
    if (bytes.limit() < OVERHEAD_BYTES || bytes.getInt(0) != magicNumber()) {
      return Optional.empty();
    }
    int length = bytes.getInt(LENGTH_OFFSET);
    if (length < 0
        || length > bytes.limit() - OVERHEAD_BYTES
        || bytes.getInt(PREFIX_BYTES + length) != crc(bytes.slice(0, PREFIX_BYTES + length))) {
      return Optional.empty();
    }
    int found = bytes.getInt(Integer.BYTES);
    if (found < oldestVersion || found > version) {
      throw new UnknownFormatException(what, found, version);
    }
    return Optional.of(bytes.slice(PREFIX_BYTES, length));
  }

  /** Like {@link #unwrap}, for the envelope that starts a file. */
  public Optional<ByteBuffer> read(Disk.File file) {
    return read(file, 0);
  }

  @Override
  public Optional<ByteBuffer> read(Disk.File file, long offset) {
    try {
      return readWhole(file, offset);
    } catch (UnreadableException _) {
      return Optional.empty();
    }
  }

  /** Like {@link #read(Disk.File)}, but it throws {@link UnreadableException}. */
  Optional<ByteBuffer> readWhole(Disk.File file) {
    return readWhole(file, 0);
  }

  private Optional<ByteBuffer> readWhole(Disk.File file, long offset) {
    var prefix = ByteBuffer.allocate(PREFIX_BYTES);
    file.read(offset, prefix);
    long total = (long) prefix.getInt(LENGTH_OFFSET) + OVERHEAD_BYTES;
    if (total < OVERHEAD_BYTES
        || total > Math.min(file.size() - offset, LogEntry.MAX_PAYLOAD_BYTES)) {
      return Optional.empty();
    }
    var whole = ByteBuffer.allocate((int) total);
    file.read(offset, whole);
    return unwrap(whole.flip());
  }

  /** The CRC-32C of the remaining bytes, which it consumes. */
  public static int crc(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private int magicNumber() {
    return ByteBuffer.wrap(magic.getBytes(US_ASCII)).getInt();
  }
}
