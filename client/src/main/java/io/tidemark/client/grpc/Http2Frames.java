package io.tidemark.client.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/2's framing (RFC 9113, section 4.1): three bytes of length, a type, flags, a stream's number
 * and the payload. An instance gathers one connection's frames from its pieces.
 */
final class Http2Frames {
  /** Every peer accepts this much, and this client asks for no more. */
  static final int MAX_PAYLOAD_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

  /** Takes a whole frame, whose payload is valid only during the call. */
  interface Listener {
    void frame(byte type, int flags, int stream, ByteBuffer payload) throws IOException;
  }

  /** The start of a frame that a piece ended in. */
  private @Nullable ByteBuffer partial;

  /** Writes a frame's header, after which the caller puts the payload. */
  @CanIgnoreReturnValue
  static ByteBuffer begin(ByteBuffer out, byte type, int flags, int stream, int payloadBytes) {
    return out.putInt(payloadBytes << Byte.SIZE | type).put((byte) flags).putInt(stream);
  }

  /** The next bytes of a buffer, which it then skips. */
  static ByteBuffer take(ByteBuffer from, int bytes) {
    ByteBuffer taken = from.slice(from.position(), bytes);
    from.position(from.position() + bytes);
    return taken;
  }

  void read(ByteBuffer piece, Listener listener) throws IOException {
    if (partial != null) {
      partial = withRoom(partial, piece).put(piece).flip();
    }
    ByteBuffer bytes = partial == null ? piece : partial;
    while (bytes.remaining() >= FRAME_HEADER_LENGTH) {
      int payloadBytes = bytes.getInt(bytes.position()) >>> Byte.SIZE;
      if (payloadBytes > MAX_PAYLOAD_BYTES) {
        throw new ProtocolException("an HTTP/2 frame has " + payloadBytes + " bytes");
      }
      if (bytes.remaining() < FRAME_HEADER_LENGTH + payloadBytes) {
        break;
      }
      byte type = (byte) bytes.getInt();
      int flags = bytes.get();
      int stream = bytes.getInt() & Integer.MAX_VALUE;
      listener.frame(type, flags, stream, take(bytes, payloadBytes));
    }
    if (!bytes.hasRemaining()) {
      partial = null;
    } else if (partial == null) {
      partial = ByteBuffer.allocate(bytes.remaining()).put(bytes);
    } else {
      partial.compact();
    }
  }

  private static ByteBuffer withRoom(ByteBuffer held, ByteBuffer piece) {
    return held.remaining() >= piece.remaining()
        ? held
        : ByteBuffer.allocate(2 * held.position() + piece.remaining()).put(held.flip());
  }
}
