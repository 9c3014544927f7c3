package io.tidemark.client.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * gRPC's framing of messages: a flag for compression, which is never asked for here, four bytes of
 * length, and the message. An instance gathers one stream's messages from its pieces.
 */
final class MessageFrames {
  static final int PREFIX_BYTES = 5;

  private static final int MAX_MESSAGE_BYTES = 64 << 20;

  private long prefix;
  private int prefixFilled;
  private byte @Nullable [] message;
  private int filled;

  static ByteBuffer frame(MessageLite message) {
    int size = message.getSerializedSize();
    byte[] frame = new byte[PREFIX_BYTES + size];
    try {
      message.writeTo(CodedOutputStream.newInstance(frame, PREFIX_BYTES, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(frame).putInt(1, size);
  }

  /** Reads up to the end of the next message and returns it, or null if the piece ends first. */
  byte @Nullable [] next(ByteBuffer piece) throws ProtocolException {
    if (message == null) {
      for (; prefixFilled < PREFIX_BYTES; prefixFilled++) {
        if (!piece.hasRemaining()) {
          return null;
        }
        prefix = prefix << Byte.SIZE | Byte.toUnsignedInt(piece.get());
      }
      if (prefix > MAX_MESSAGE_BYTES) {
        throw new ProtocolException(
            "a reply is compressed, or larger than " + (MAX_MESSAGE_BYTES >> 20) + " MiB");
      }
      message = new byte[(int) prefix];
      prefix = 0;
      prefixFilled = 0;
      filled = 0;
    }
    int taken = Math.min(piece.remaining(), message.length - filled);
    piece.get(message, filled, taken);
    filled += taken;
    if (filled < message.length) {
      return null;
    }
    byte[] whole = message;
    message = null;
    return whole;
  }
}
