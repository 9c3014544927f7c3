package io.tidemark.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Bytes as the log and the links carry them: their length and one LZ4 block, or zero and the bytes
 * themselves if that is no longer.
 */
public final class Packing {
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();
  private static final int HEADER = Integer.BYTES;
  private static final int PLAIN = 0;

  private Packing() {}

  public static byte[] pack(byte[] plain) {
    var out = ByteBuffer.allocate(HEADER + COMPRESSOR.maxCompressedLength(plain.length));
    int packedBytes = COMPRESSOR.compress(plain, 0, plain.length, out.array(), HEADER);
    if (packedBytes < plain.length) {
      return Arrays.copyOf(out.putInt(plain.length).array(), HEADER + packedBytes);
    }
    return Arrays.copyOf(out.putInt(PLAIN).put(plain).array(), out.position());
  }

  /** Throws {@link IllegalArgumentException} unless these are at most {@code maxBytes}, packed. */
  public static byte[] unpack(byte[] packed, int maxBytes) {
    int plainBytes = packed.length < HEADER ? -1 : ByteBuffer.wrap(packed).getInt();
    if (plainBytes < 0 || plainBytes > maxBytes) {
      throw new IllegalArgumentException("cannot unpack to " + plainBytes + " bytes");
    }
    if (plainBytes == PLAIN) {
      return Arrays.copyOfRange(packed, HEADER, packed.length);
    }
    byte[] plain = new byte[plainBytes];
    try {
      if (DECOMPRESSOR.decompress(packed, HEADER, packed.length - HEADER, plain, 0) == plainBytes) {
        return plain;
      }
    } catch (LZ4Exception e) {
      throw new IllegalArgumentException("packed bytes are damaged", e);
    }
    throw new IllegalArgumentException("packed bytes are cut short");
  }
}
