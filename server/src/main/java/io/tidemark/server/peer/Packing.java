package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Function;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * A message at the end of a frame: its unpacked length and one LZ4 block, or zero and the message
 * itself if that is no longer.
 */
final class Packing {
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();
  private static final int PLAIN = 0;

  private Packing() {}

  /** The room that {@link #pack} needs in a frame. */
  static int room(int plainBytes) {
    return Integer.BYTES + COMPRESSOR.maxCompressedLength(plainBytes);
  }

  /** Ends the frame with the message, and fills in the frame's length. */
  static ByteBuf pack(ByteBuffer plain, ByteBuf frame) {
    int plainBytes = plain.remaining();
    int room = COMPRESSOR.maxCompressedLength(plainBytes);
    ByteBuffer packed = frame.nioBuffer(frame.writerIndex() + Integer.BYTES, room);
    int packedBytes = COMPRESSOR.compress(plain, plain.position(), plainBytes, packed, 0, room);
    if (packedBytes < plainBytes) {
      frame.writeInt(plainBytes).writerIndex(frame.writerIndex() + packedBytes);
    } else {
      frame.writeInt(PLAIN).writeBytes(plain);
    }
    return frame.setInt(0, frame.writerIndex() - Connection.LENGTH_BYTES);
  }

  /** Gives the rest of the frame to {@code reader}, in a buffer that is valid for that call. */
  static <T> T unpack(ByteBuf frame, int maxBytes, Function<ByteBuffer, T> reader) {
    int plainBytes = frame.readInt();
    if (plainBytes == PLAIN) {
      return reader.apply(frame.nioBuffer());
    }
    if (plainBytes < 0 || plainBytes > maxBytes) {
      throw new IllegalArgumentException("a message cannot unpack to " + plainBytes + " bytes");
    }
    ByteBuf plain = frame.alloc().directBuffer(plainBytes);
    try {
      ByteBuffer unpacked = plain.nioBuffer(0, plainBytes);
      DECOMPRESSOR.decompress(frame.nioBuffer(), unpacked);
      return reader.apply(unpacked.flip());
    } finally {
      plain.release();
    }
  }
}
