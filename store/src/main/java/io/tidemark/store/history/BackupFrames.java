package io.tidemark.store.history;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.store.data.FormatException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The frames of a backup's file: a 4-byte length, a 4-byte CRC-32C, and the body. */
public final class BackupFrames {
  public static final int OVERHEAD_BYTES = 2 * Integer.BYTES;

  private static final int LONGEST_BODY = 4 << 20;

  private BackupFrames() {}

  /** Frames the start of an array. */
  public static Bytes frame(byte[] body, int length) {
    var frame = ByteBuffer.allocate(OVERHEAD_BYTES + length);
    return Bytes.wrap(
        frame.putInt(length).putInt(checksum(body, length)).put(body, 0, length).array());
  }

  /** The next frame's body. Throws {@link FormatException} if there is no whole one. */
  public static byte[] read(DataInputStream in) throws IOException {
    try {
      long lengthAndChecksum = in.readLong();
      int length = (int) (lengthAndChecksum >> Integer.SIZE);
      if (length < 0 || length > LONGEST_BODY) {
        throw new FormatException("this is not a backup, or it is damaged");
      }
      byte[] body = new byte[length];
      in.readFully(body);
      if (checksum(body, length) != (int) lengthAndChecksum) {
        throw new FormatException("the backup is damaged: a checksum does not match");
      }
      return body;
    } catch (EOFException _) {
      throw new FormatException("the backup is cut short, or a length in it is damaged");
    }
  }

  private static int checksum(byte[] body, int length) {
    return Hashing.crc32c().hashBytes(body, 0, length).asInt();
  }
}
