package io.tidemark.client.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_ENABLE_PUSH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_HEADER_TABLE_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_MAX_HEADER_LIST_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;
import static io.netty.handler.codec.http2.Http2Flags.ACK;
import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.CONTINUATION;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.GO_AWAY;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.PUSH_PROMISE;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;

import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of one HTTP/2 connection (RFC 9113), each of whose streams carries one call.
 * Netty compresses the headers. Any breach of the protocol ends the connection. Belongs to the
 * loop.
 */
final class Http2Streams implements Http2Frames.Listener {
  /** It is fixed, because tuning it would take a ping after every reply. */
  private static final int WINDOW_BYTES = 8 << 20;

  /** The trailers of a failed call hold its message twice. */
  private static final int HEADER_BYTES = 64 << 10;

  private static final int CONNECTION = 0;
  private static final Status GOING_AWAY =
      Status.UNAVAILABLE.withDescription("the node takes no more calls on this connection");

  /** Compressed headers, which may take several frames. */
  private record HeaderBlock(int stream, boolean last, ByteBuf bytes) {}

  final SSLSession tls;
  private final TlsSocket socket;
  private final Runnable onBytes;
  private final Http2Frames frames = new Http2Frames();
  private final IntObjectMap<Http2Stream> streams = new IntObjectHashMap<>();
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final DefaultHttp2HeadersDecoder decoder =
      new DefaultHttp2HeadersDecoder(/* validateHeaders= */ true, HEADER_BYTES);
  private @Nullable HeaderBlock headers;
  private int nextStream = 1;
  private long mostStreams = Long.MAX_VALUE;
  private boolean goingAway;
  private long firstSendWindow = DEFAULT_WINDOW_SIZE;
  private long sendWindow = DEFAULT_WINDOW_SIZE;
  private int receivedBytes;

  /** Sends the preface. Calls may follow at once. */
  Http2Streams(TlsSocket socket, SSLSession tls, Runnable onBytes) {
    this.socket = socket;
    this.tls = tls;
    this.onBytes = onBytes;
    ByteBuffer out = TlsSocket.newBuffer().put(Http2CodecUtil.connectionPrefaceBuf().nioBuffer());
    Http2Frames.begin(out, SETTINGS, 0, CONNECTION, 3 * SETTING_ENTRY_LENGTH);
    out.putChar(SETTINGS_ENABLE_PUSH).putInt(0);
    out.putChar(SETTINGS_INITIAL_WINDOW_SIZE).putInt(WINDOW_BYTES);
    out.putChar(SETTINGS_MAX_HEADER_LIST_SIZE).putInt(HEADER_BYTES);
    Http2Frames.begin(out, WINDOW_UPDATE, 0, CONNECTION, Integer.BYTES);
    socket.send(out.putInt(WINDOW_BYTES - DEFAULT_WINDOW_SIZE));
  }

  boolean isUsedUp() {
    return goingAway || nextStream < 0;
  }

  /** Opens a stream for the call and returns its number, or ends the call and returns zero. */
  int open(DirectCall<?, ?> call, Http2Headers request) {
    if (isUsedUp() || streams.size() >= mostStreams) {
      call.end(GOING_AWAY);
      return 0;
    }
    int number = nextStream;
    nextStream += 2;
    ByteBuf block = Unpooled.wrappedBuffer(new byte[1024]).clear();
    try {
      encoder.encodeHeaders(number, request, block);
    } catch (Http2Exception e) {
      throw new IllegalStateException("a host's and a method's name take over 1 KiB", e);
    }
    streams.put(number, new Http2Stream(number, call, firstSendWindow));
    socket.send(
        newFrame(HEADERS, END_HEADERS, number, block.readableBytes()).put(block.nioBuffer()));
    return number;
  }

  /** Sends at once as much as the node allows. No message stands for the end of the call's. */
  void send(int number, @Nullable ByteBuffer message) {
    Http2Stream stream = streams.get(number);
    if (stream == null) {
      return;
    }
    if (message == null) {
      stream.halfClose();
    } else {
      stream.add(message);
    }
    sendWaiting(stream);
  }

  /** Lets the node send this much more on the stream. */
  void consume(int number, int bytes) {
    Http2Stream stream = streams.get(number);
    if (stream != null) {
      stream.consumedBytes += bytes;
      if (stream.consumedBytes >= WINDOW_BYTES / 2) {
        sendNumber(WINDOW_UPDATE, number, stream.consumedBytes);
        stream.receivedBytes -= stream.consumedBytes;
        stream.consumedBytes = 0;
      }
    }
  }

  /** Forgets a call that has ended, and tells the node unless it knows. */
  void release(int number) {
    if (streams.remove(number) != null) {
      sendNumber(RST_STREAM, number, (int) Http2Error.CANCEL.code());
    }
  }

  void endAll(Status why) {
    List.copyOf(streams.keySet()).forEach(number -> end(number, why));
  }

  /** The socket or a window has room again. */
  void sendWaiting() {
    List.copyOf(streams.values()).forEach(this::sendWaiting);
  }

  private void sendWaiting(Http2Stream stream) {
    for (boolean more = true; more && socket.isWritable(); ) {
      ByteBuffer out = TlsSocket.newBuffer();
      sendWindow -= stream.putFrames(out, sendWindow);
      more = out.remaining() <= Http2CodecUtil.FRAME_HEADER_LENGTH;
      socket.send(out);
    }
    stream.call.unsent(stream.unsentBytes());
  }

  void received(ByteBuffer piece) throws IOException {
    try {
      frames.read(piece, this);
    } catch (BufferUnderflowException e) {
      throw new ProtocolException("an HTTP/2 frame is too short");
    }
  }

  @Override
  public void frame(byte type, int flags, int stream, ByteBuffer payload) throws IOException {
    require(
        headers == null ? type != CONTINUATION : type == CONTINUATION && stream == headers.stream(),
        "headers are interrupted, or continued without a start");
    try {
      switch (type) {
        case DATA -> data(flags, stream, payload);
        case HEADERS, CONTINUATION -> headers(flags, stream, payload);
        case WINDOW_UPDATE -> widen(stream, payload.getInt() & Integer.MAX_VALUE);
        case SETTINGS -> settings(flags, payload);
        case PING -> ping(flags, payload.getLong());
        case RST_STREAM ->
            end(stream, unavailable("the node reset the call, code " + payload.getInt()));
        case GO_AWAY -> goAway(payload.getInt() & Integer.MAX_VALUE);
        default -> require(type != PUSH_PROMISE, "a push was not asked for");
      }
    } catch (Http2Exception e) {
      throw new IOException(e);
    }
  }

  private void data(int flags, int number, ByteBuffer payload) throws ProtocolException {
    onBytes.run();
    int bytes = payload.remaining();
    // The connection's window refills by itself, so a feed that nobody reads holds up no call.
    receivedBytes += bytes;
    if (receivedBytes >= WINDOW_BYTES / 2) {
      sendNumber(WINDOW_UPDATE, CONNECTION, receivedBytes);
      receivedBytes = 0;
    }
    Http2Stream stream = streams.get(number);
    if (stream != null) {
      stream.receivedBytes += bytes;
      require(stream.receivedBytes <= WINDOW_BYTES, "a stream exceeds its window");
      dropPadding(flags, payload);
      int paddingBytes = bytes - payload.remaining();
      consume(number, paddingBytes + stream.call.received(payload));
    }
    if ((flags & END_STREAM) != 0) {
      end(number, unavailable("the call ended without a status"));
    }
  }

  private void headers(int flags, int number, ByteBuffer payload)
      throws ProtocolException, Http2Exception {
    HeaderBlock block = headers;
    if (block == null) {
      dropPadding(flags, payload);
      if ((flags & Http2Flags.PRIORITY) != 0) {
        payload.get(new byte[Http2CodecUtil.PRIORITY_ENTRY_LENGTH]);
      }
      block = new HeaderBlock(number, (flags & END_STREAM) != 0, Unpooled.buffer());
    }
    require(block.bytes().writeBytes(payload).readableBytes() <= HEADER_BYTES, "headers are long");
    headers = (flags & END_HEADERS) == 0 ? block : null;
    if (headers == null) {
      // Even those of a forgotten call, as later headers may refer to them.
      Http2Headers decoded = decoder.decodeHeaders(number, block.bytes());
      Http2Stream stream = streams.get(number);
      if (stream != null) {
        if (block.last() && stream.hasSentEnd()) {
          streams.remove(number);
        }
        stream.call.received(decoded, block.last());
      }
    }
  }

  private void widen(int number, int bytes) {
    Http2Stream stream = streams.get(number);
    if (number == CONNECTION) {
      sendWindow += bytes;
      sendWaiting();
    } else if (stream != null) {
      stream.sendWindow += bytes;
      sendWaiting(stream);
    }
  }

  private void settings(int flags, ByteBuffer payload) throws Http2Exception {
    if ((flags & ACK) != 0) {
      return;
    }
    while (payload.hasRemaining()) {
      char setting = payload.getChar();
      long value = Integer.toUnsignedLong(payload.getInt());
      switch (setting) {
        case SETTINGS_HEADER_TABLE_SIZE -> encoder.maxHeaderTableSize(value);
        case SETTINGS_MAX_CONCURRENT_STREAMS -> mostStreams = value;
        case SETTINGS_INITIAL_WINDOW_SIZE -> {
          streams.values().forEach(stream -> stream.sendWindow += value - firstSendWindow);
          firstSendWindow = value;
        }
        default -> {} // The others only allow more than this client sends.
      }
    }
    socket.send(newFrame(SETTINGS, ACK, CONNECTION, 0));
    sendWaiting();
  }

  private void ping(int flags, long content) {
    if ((flags & ACK) == 0) {
      socket.send(newFrame(PING, ACK, CONNECTION, Long.BYTES).putLong(content));
    }
  }

  private void goAway(int lastStream) {
    goingAway = true;
    for (int number : List.copyOf(streams.keySet())) {
      if (number > lastStream) {
        end(number, GOING_AWAY);
      }
    }
  }

  private void end(int number, Status why) {
    Http2Stream stream = streams.remove(number);
    if (stream != null) {
      stream.call.end(why);
    }
  }

  private void sendNumber(byte type, int stream, int number) {
    socket.send(newFrame(type, 0, stream, Integer.BYTES).putInt(number));
  }

  private static ByteBuffer newFrame(byte type, int flags, int stream, int payloadBytes) {
    return Http2Frames.begin(TlsSocket.newBuffer(), type, flags, stream, payloadBytes);
  }

  private static void dropPadding(int flags, ByteBuffer payload) throws ProtocolException {
    if ((flags & Http2Flags.PADDED) != 0) {
      int paddingBytes = Byte.toUnsignedInt(payload.get());
      require(paddingBytes <= payload.remaining(), "padding is longer than its frame");
      payload.limit(payload.limit() - paddingBytes);
    }
  }

  private static Status unavailable(String why) {
    return Status.UNAVAILABLE.withDescription(why);
  }

  private static void require(boolean holds, String otherwise) throws ProtocolException {
    if (!holds) {
      throw new ProtocolException("the server breaks HTTP/2: " + otherwise);
    }
  }
}
