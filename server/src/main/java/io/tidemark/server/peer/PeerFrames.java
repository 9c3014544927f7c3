package io.tidemark.server.peer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Makes frames, and finds them in one connection's bytes. A frame is a 4-byte length and that many
 * bytes, of which the first names the topic. An empty frame only keeps the connection alive.
 */
@SuppressWarnings("ByteBufferBackingArray") // A frame fills an array of its own.
final class PeerFrames {
  static final int LENGTH_BYTES = Integer.BYTES;

  /** The length and the topic. */
  static final int HEADER_BYTES = LENGTH_BYTES + 1;

  private final Lane lane;
  private final ByteBuffer length = ByteBuffer.allocate(LENGTH_BYTES);
  private @Nullable ByteBuffer partial;

  PeerFrames(Lane lane) {
    this.lane = lane;
  }

  /** A frame with its length and topic written, and room for a body of exactly that length. */
  static ByteBuffer allocate(Topic topic, int bodyBytes) {
    topic.lane().requireFits(1 + bodyBytes);
    return allocate(1 + bodyBytes).put((byte) topic.code());
  }

  /** The same in an array whose body has been written already. */
  static ByteBuffer begin(Topic topic, byte[] frame) {
    topic.lane().requireFits(frame.length - LENGTH_BYTES);
    return ByteBuffer.wrap(frame).putInt(frame.length - LENGTH_BYTES).put((byte) topic.code());
  }

  /** The same with no topic: a greeting, or with no bytes, a keep-alive. */
  static ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(LENGTH_BYTES + bytes).putInt(bytes);
  }

  static byte[] of(Topic topic, MessageLite message) {
    return fill(allocate(topic, message.getSerializedSize()), message);
  }

  /** The whole frame, as it is sent. */
  static byte[] bytesOf(ByteBuffer frame) {
    return frame.array();
  }

  /** Writes the message into the rest of the frame, and returns the whole frame. */
  @CanIgnoreReturnValue
  static byte[] fill(ByteBuffer frame, MessageLite message) {
    try {
      message.writeTo(
          CodedOutputStream.newInstance(frame.array(), frame.position(), frame.remaining()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame.array();
  }

  /** Parses the rest of a buffer. The message shares its bytes. */
  static <M> M parse(Parser<M> parser, ByteBuffer body) throws InvalidProtocolBufferException {
    CodedInputStream in =
        UnsafeByteOperations.unsafeWrap(body.array(), body.position(), body.remaining())
            .newCodedInput();
    in.enableAliasing(true);
    return parser.parseFrom(in);
  }

  /**
   * Takes bytes up to the end of the next frame.
   *
   * @return that frame, with its position after its length; or null if more bytes are needed
   * @throws IllegalArgumentException if it is longer than the lane allows
   */
  @Nullable ByteBuffer next(ByteBuffer bytes) {
    ByteBuffer frame = partial;
    if (frame == null) {
      while (length.hasRemaining() && bytes.hasRemaining()) {
        length.put(bytes.get());
      }
      if (length.hasRemaining()) {
        return null;
      }
      int frameBytes = length.clear().getInt(0);
      lane.requireFits(Integer.toUnsignedLong(frameBytes));
      frame = allocate(frameBytes);
    }
    int count = Math.min(frame.remaining(), bytes.remaining());
    bytes.get(frame.array(), frame.position(), count);
    partial = frame.position(frame.position() + count).hasRemaining() ? frame : null;
    return partial == null ? frame.position(LENGTH_BYTES) : null;
  }
}
