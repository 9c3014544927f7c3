package io.tidemark.server.front.port;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Carries the small messages of one streaming gRPC call straight between Netty's HTTP/2 codec and
 * the call's handler. A message that fits one frame is the common case, and Armeria's reactive
 * streams would add a seventh to the loop's time (journal/hand-offs.md).
 *
 * <p>Armeria still opens and ends the call, and takes every other case: a message that is large,
 * split or malformed, a handler that is not reading, and a client that is slow. Order is kept
 * because a message goes directly only while Armeria holds nothing in that direction. Belongs to
 * the connection's loop.
 */
public final class DirectStream {
  /** What gRPC puts before each message: a flag for compression, and the length. */
  private static final int PREFIX_BYTES = 5;

  /** Every peer takes a frame of this size. */
  private static final int FRAME_BYTES = Http2CodecUtil.MAX_FRAME_SIZE_LOWER_BOUND;

  private static final FastThreadLocal<byte[]> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[Http2CodecUtil.FRAME_HEADER_LENGTH + FRAME_BYTES];
        }
      };

  /** The call's handler. */
  public interface Receiver {
    /**
     * Takes the message at the start of the array, which it must not keep, or returns false to
     * leave the message to Armeria.
     */
    boolean offer(byte[] message, int length);

    /** Armeria has been given input, which it delivers only when it is asked to. */
    void onPassedOn();
  }

  private final ChannelHandlerContext codec;
  private final Http2RemoteFlowController windows;
  private final Http2Stream connection;
  private final Http2Stream stream;
  private final Receiver receiver;
  private ChannelFuture lastWrite;

  /** Messages of which Armeria has been given at least a byte, and that it has not delivered. */
  private int undelivered;

  // How far the last of those has come: the bytes seen of its prefix, and those that its body
  // lacks.
  private int prefixBytes;
  private long bodyBytes;

  private boolean inputEnded;

  DirectStream(
      ChannelHandlerContext codec,
      Http2Connection connection,
      Http2Stream stream,
      Receiver receiver) {
    this.codec = codec;
    this.windows = connection.remote().flowController();
    this.connection = connection.connectionStream();
    this.stream = stream;
    this.receiver = receiver;
    lastWrite = codec.newSucceededFuture();
  }

  /** Whether Armeria holds input, so that the handler must ask it for the next message. */
  public boolean hasPassedOn() {
    return undelivered > 0 || inputEnded;
  }

  /** Notes that Armeria has delivered a message. */
  public void deliveredByArmeria() {
    undelivered--;
  }

  /**
   * Sends the message, or returns false if it has to go through Armeria. Call it only while Armeria
   * says that the call is ready, and so holds no earlier message.
   */
  public boolean send(MessageLite message) {
    int length = PREFIX_BYTES + message.getSerializedSize();
    if (length > FRAME_BYTES
        || length > Math.min(windows.windowSize(stream), windows.windowSize(connection))
        || !lastWrite.isSuccess()
        || !stream.isHeadersSent()
        || !stream.state().localSideOpen()
        || stream.isResetSent()
        || stream.isTrailersSent()
        || windows.hasFlowControlled(stream)) {
      return false;
    }
    ByteBuffer frame = ByteBuffer.wrap(SCRATCH.get());
    frame.putInt(length << 8 | Http2FrameTypes.DATA).put((byte) 0).putInt(stream.id());
    frame.put((byte) 0).putInt(length - PREFIX_BYTES);
    try {
      message.writeTo(
          CodedOutputStream.newInstance(frame.array(), frame.position(), frame.remaining()));
      windows.incrementWindowSize(connection, -length);
      windows.incrementWindowSize(stream, -length);
    } catch (IOException | Http2Exception e) {
      throw new IllegalStateException("a message that fits its frame and window was refused", e);
    }
    int size = Http2CodecUtil.FRAME_HEADER_LENGTH + length;
    lastWrite =
        codec.writeAndFlush(codec.alloc().ioBuffer(size).writeBytes(frame.array(), 0, size));
    return true;
  }

  /**
   * Reads whole messages from the start of a frame for as long as the receiver takes them, and
   * returns how many bytes that was. The caller must give the rest to Armeria.
   */
  int take(ByteBuf data) {
    int start = data.readerIndex();
    while (undelivered == 0 && startsWithSmallMessage(data)) {
      int length = data.getInt(data.readerIndex() + 1);
      byte[] message = SCRATCH.get();
      data.getBytes(data.readerIndex() + PREFIX_BYTES, message, 0, length);
      if (!receiver.offer(message, length)) {
        break;
      }
      data.skipBytes(PREFIX_BYTES + length);
    }
    countMessagesIn(data);
    return data.readerIndex() - start;
  }

  void passedOn(boolean endOfStream) {
    inputEnded |= endOfStream;
    receiver.onPassedOn();
  }

  private static boolean startsWithSmallMessage(ByteBuf data) {
    int room = Math.min(data.readableBytes(), FRAME_BYTES) - PREFIX_BYTES;
    return room >= 0
        && data.getByte(data.readerIndex()) == 0
        && data.getUnsignedInt(data.readerIndex() + 1) <= room;
  }

  /** Follows gRPC's framing through the bytes that Armeria gets. */
  private void countMessagesIn(ByteBuf data) {
    for (int at = data.readerIndex(); at < data.writerIndex(); ) {
      if (prefixBytes == PREFIX_BYTES) {
        int skipped = (int) Math.min(bodyBytes, data.writerIndex() - at);
        bodyBytes -= skipped;
        at += skipped;
      } else if (prefixBytes++ == 0) {
        undelivered++;
        at++;
      } else {
        bodyBytes = bodyBytes << 8 | data.getUnsignedByte(at++);
      }
      if (prefixBytes == PREFIX_BYTES && bodyBytes == 0) {
        prefixBytes = 0;
      }
    }
  }
}
