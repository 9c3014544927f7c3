package io.tidemark.store.engine.rocks.recordformat;

import io.tidemark.api.Check;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Walks the frames of which a file of the record is made. A frame is its body's length (4), a
 * checksum (4) and the body. The checksum is a CRC-32C plus a hash of the file's first sequence
 * number and the frame's offset, so a sound frame in the wrong place fails too.
 *
 * <p>A frame that fails, or is cut short, is a {@link FormatException}.
 */
public final class RecordFrames {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int LONGEST_BYTES = 32 << 20;
  private static final int FIRST_READ_BYTES = 64 << 10;
  private static final int MOST_READ_BYTES = 1 << 20;

  private final FileBytes file;
  private final long fileAfter;
  private final int end;
  private final ByteReader body = new ByteReader();
  private int readBytes = FIRST_READ_BYTES;
  private byte[] buffer = {};

  // Where the frame lies in the file and in the buffer, and its length with its header.
  private int offset;
  private int start;
  private int length;

  /** Starts before the frame at one offset, and ends at another. */
  public RecordFrames(FileBytes file, long fileAfter, int offset, int end) {
    this.file = file;
    this.fileAfter = fileAfter;
    this.offset = offset;
    this.end = end;
  }

  /** Leaves room for a header, and returns where the frame starts. */
  public static int begin(ByteWriter out) {
    return out.skip(HEADER_BYTES);
  }

  /** Ends the frame that began at {@code start}, which will lie at an offset in a file. */
  public static void end(ByteWriter out, int start, long fileAfter, long offset) {
    int length = out.size() - start;
    Check.that(length <= LONGEST_BYTES, "a frame can be read back", length, offset);
    INT.set(out.array(), start, length - HEADER_BYTES);
    INT.set(
        out.array(),
        start + Integer.BYTES,
        checksum(out.array(), start, length, fileAfter, offset));
  }

  /** The body of one frame, whose length with its header is known. */
  public static ByteReader read(FileBytes file, long fileAfter, long offset, int length)
      throws IOException {
    if (length < HEADER_BYTES || length > LONGEST_BYTES || offset < 0) {
      throw unsound(offset);
    }
    byte[] frame = file.read(offset, length);
    verify(frame, 0, length, fileAfter, offset);
    return new ByteReader().reset(frame, HEADER_BYTES, length - HEADER_BYTES);
  }

  public boolean next() throws IOException {
    offset += length;
    start += length;
    length = 0;
    if (offset >= end) {
      return false;
    }
    buffer(HEADER_BYTES);
    long whole = Integer.toUnsignedLong((int) INT.get(buffer, start)) + HEADER_BYTES;
    if (whole > Math.min(LONGEST_BYTES, end - offset)) {
      throw unsound(offset);
    }
    buffer((int) whole);
    verify(buffer, start, (int) whole, fileAfter, offset);
    length = (int) whole;
    return true;
  }

  /** Valid until the next call. */
  public ByteReader body() {
    return body.reset(buffer, start + HEADER_BYTES, length - HEADER_BYTES);
  }

  /** Appends the frame with its header. */
  public void copyTo(ByteWriter out) {
    out.put(buffer, start, length);
  }

  private void buffer(int wanted) throws IOException {
    if (buffer.length - start < wanted) {
      buffer = file.read(offset, Math.max(wanted, Math.min(readBytes, end - offset)));
      readBytes = Math.min(2 * readBytes, MOST_READ_BYTES);
      start = 0;
      if (buffer.length < wanted) {
        throw unsound(offset);
      }
    }
  }

  private static void verify(byte[] array, int start, int length, long fileAfter, long offset) {
    if (array.length - start < length
        || (int) INT.get(array, start) != length - HEADER_BYTES
        || (int) INT.get(array, start + Integer.BYTES)
            != checksum(array, start, length, fileAfter, offset)) {
      throw unsound(offset);
    }
  }

  private static int checksum(byte[] array, int start, int length, long fileAfter, long offset) {
    var crc = new CRC32C();
    crc.update(array, start + HEADER_BYTES, length - HEADER_BYTES);
    long place = (fileAfter * 0x9E3779B97F4A7C15L + offset + 1) * 0xC2B2AE3D27D4EB4FL;
    return (int) crc.getValue() + (int) (place >>> Integer.SIZE);
  }

  private static FormatException unsound(long offset) {
    return new FormatException("the checksum at byte " + offset + " does not match");
  }
}
