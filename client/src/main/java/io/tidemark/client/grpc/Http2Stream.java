package io.tidemark.client.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** One call's HTTP/2 stream: its two windows, and the messages that wait to be sent. */
final class Http2Stream {
  final int number;
  final DirectCall<?, ?> call;

  /** How much more the node allows. It is negative if the node has narrowed it meanwhile. */
  long sendWindow;

  /** Bytes received that the node has not been given back, and those of them that it may be. */
  int receivedBytes;

  int consumedBytes;

  private final Queue<ByteBuffer> unsent = new ArrayDeque<>(1);
  private long unsentBytes;
  private boolean owesEnd;
  private boolean sentEnd;

  Http2Stream(int number, DirectCall<?, ?> call, long sendWindow) {
    this.number = number;
    this.call = call;
    this.sendWindow = sendWindow;
  }

  void add(ByteBuffer message) {
    unsent.add(message);
    unsentBytes += message.remaining();
  }

  /** No message follows those that were added. */
  void halfClose() {
    owesEnd = true;
  }

  boolean hasSentEnd() {
    return sentEnd;
  }

  long unsentBytes() {
    return unsentBytes;
  }

  /** Puts the frames that fit the buffer and both windows, and returns the bytes of their data. */
  long putFrames(ByteBuffer out, long connectionWindow) {
    long allowed = Math.min(sendWindow, connectionWindow);
    long sent = 0;
    while (!unsent.isEmpty() && sent < allowed && out.remaining() > FRAME_HEADER_LENGTH) {
      ByteBuffer message = unsent.element();
      int room = Math.min(Http2Frames.MAX_PAYLOAD_BYTES, out.remaining() - FRAME_HEADER_LENGTH);
      int bytes = (int) Math.min(Math.min(room, message.remaining()), allowed - sent);
      Http2Frames.begin(out, Http2FrameTypes.DATA, 0, number, bytes)
          .put(Http2Frames.take(message, bytes));
      sent += bytes;
      if (!message.hasRemaining()) {
        unsent.remove();
      }
    }
    if (owesEnd && unsent.isEmpty() && out.remaining() >= FRAME_HEADER_LENGTH) {
      owesEnd = false;
      sentEnd = true;
      Http2Frames.begin(out, Http2FrameTypes.DATA, Http2Flags.END_STREAM, number, 0);
    }
    sendWindow -= sent;
    unsentBytes -= sent;
    return sent;
  }
}
