package io.tidemark.client.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionEncoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.EOFException;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP/2 streams of one connection, each of which carries one call. Netty keeps the protocol:
 * the settings, the pings, the headers' compression and flow control. Belongs to the loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports a failed write to onError.
final class Http2Streams extends Http2ConnectionHandler {
  /** It is fixed, because tuning it would take a ping after every reply. */
  private static final int WINDOW_BYTES = 8 << 20;

  /** The trailers of a failed call hold its message twice. */
  private static final int HEADER_BYTES = 64 << 10;

  private static final Status GOING_AWAY =
      Status.UNAVAILABLE.withDescription("the node takes no more calls on this connection");

  final SSLSession tls;
  private final Runnable onBytes;
  private final Consumer<Throwable> onFailure;
  private final IntObjectMap<DirectCall<?, ?>> calls = new IntObjectHashMap<>();
  private @Nullable ChannelHandlerContext context;

  private Http2Streams(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      SSLSession tls,
      Runnable onBytes,
      Consumer<Throwable> onFailure) {
    super(
        decoder,
        encoder,
        new Http2Settings()
            .pushEnabled(false)
            .initialWindowSize(WINDOW_BYTES)
            .maxHeaderListSize(HEADER_BYTES),
        /* decoupleCloseAndGoAway= */ true);
    this.tls = tls;
    this.onBytes = onBytes;
    this.onFailure = onFailure;
    decoder.frameListener(new Frames());
  }

  static Http2Streams create(SSLSession tls, Runnable onBytes, Consumer<Throwable> onFailure) {
    var connection = new DefaultHttp2Connection(/* server= */ false);
    // The connection's window refills by itself, so a feed that nobody reads holds up no other
    // call.
    connection
        .local()
        .flowController(
            new DefaultHttp2LocalFlowController(
                connection,
                DefaultHttp2LocalFlowController.DEFAULT_WINDOW_UPDATE_RATIO,
                /* autoRefillConnectionWindow= */ true));
    connection
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                connection, new UniformStreamByteDistributor(connection)));
    var encoder = new DefaultHttp2ConnectionEncoder(connection, new WholeFrameWriter());
    var decoder =
        new DefaultHttp2ConnectionDecoder(connection, encoder, new DefaultHttp2FrameReader());
    return new Http2Streams(decoder, encoder, tls, onBytes, onFailure);
  }

  /** Opens a stream for the call, and returns its number. */
  int open(DirectCall<?, ?> call, Http2Headers headers) {
    int stream = connection().local().incrementAndGetNextStreamId();
    calls.put(stream, call);
    if (connection().goAwayReceived() || !connection().local().canOpenStream()) {
      end(stream, GOING_AWAY);
    } else {
      encoder().writeHeaders(context(), stream, headers, 0, false, context().newPromise());
      flush(context());
    }
    return stream;
  }

  /** Sends at once as much as the node's window allows. The result says when all has left. */
  ChannelFuture send(int stream, ByteBuf data, boolean last) {
    ChannelFuture sent =
        encoder().writeData(context(), stream, data, 0, last, context().newPromise());
    flush(context());
    return sent;
  }

  /** Lets the node send this much more on the stream. */
  void consume(int stream, int bytes) {
    try {
      if (decoder().flowController().consumeBytes(connection().stream(stream), bytes)) {
        flush(context());
      }
    } catch (Http2Exception e) {
      onError(context(), false, e);
    }
  }

  /** Forgets a call that has ended, and tells the node unless it knows. */
  void release(int stream) {
    if (calls.remove(stream) != null) {
      // Netty may be about to close it, on the frame that ended the call.
      context().executor().execute(() -> resetIfOpen(stream));
    }
  }

  private void resetIfOpen(int stream) {
    if (connection().stream(stream) != null && context().channel().isActive()) {
      resetStream(context(), stream, Http2Error.CANCEL.code(), context().newPromise());
      flush(context());
    }
  }

  void endAll(Status why) {
    List<DirectCall<?, ?>> ended = List.copyOf(calls.values());
    calls.clear();
    ended.forEach(call -> call.end(why));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) throws Exception {
    context = added;
    added.pipeline().addBefore(added.name(), null, new FlushFilter());
    super.handlerAdded(added);
    int more = WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    decoder().flowController().incrementWindowSize(connection().connectionStream(), more);
  }

  @Override
  public void channelInactive(ChannelHandlerContext inactive) throws Exception {
    onFailure.accept(new EOFException("the node closed the connection"));
    super.channelInactive(inactive);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext failed, Throwable cause) {
    onError(failed, false, cause);
  }

  @Override
  protected void onConnectionError(
      ChannelHandlerContext failed,
      boolean outbound,
      Throwable cause,
      @Nullable Http2Exception error) {
    onFailure.accept(cause);
  }

  @Override
  protected void onStreamError(
      ChannelHandlerContext failed,
      boolean outbound,
      Throwable cause,
      Http2Exception.StreamException error) {
    end(error.streamId(), Status.UNAVAILABLE.withCause(cause));
    super.onStreamError(failed, outbound, cause, error);
  }

  private void end(int stream, Status why) {
    DirectCall<?, ?> call = calls.remove(stream);
    if (call != null) {
      call.end(why);
    }
  }

  private ChannelHandlerContext context() {
    return requireNonNull(context);
  }

  /** Netty's HTTP/2 flushes after every read, and TLS does much work even on an empty flush. */
  private static final class FlushFilter extends ChannelOutboundHandlerAdapter {
    private boolean written;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      written = true;
      context.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      if (written) {
        written = false;
        context.flush();
      }
    }
  }

  /** Passes each frame to its call. */
  private final class Frames extends Http2FrameAdapter {
    @Override
    public int onDataRead(
        ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last) {
      onBytes.run();
      DirectCall<?, ?> call = calls.get(stream);
      int consumed = call == null ? data.readableBytes() : call.received(data);
      if (last) {
        end(stream, Status.UNAVAILABLE.withDescription("the call ended without a status"));
      }
      return consumed + padding;
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int stream,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean last) {
      DirectCall<?, ?> call = calls.get(stream);
      if (call != null) {
        call.received(headers, last);
      }
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int stream, long code) {
      end(stream, Status.UNAVAILABLE.withDescription("the node reset the call, code " + code));
    }

    @Override
    public void onGoAwayRead(
        ChannelHandlerContext context, int lastStream, long code, ByteBuf details) {
      for (int stream : List.copyOf(calls.keySet())) {
        if (stream > lastStream) {
          end(stream, GOING_AWAY);
        }
      }
    }
  }
}
