package io.tidemark.server.front.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;
import org.jspecify.annotations.Nullable;

/**
 * Sees one HTTP/2 connection's frames before Armeria does, and offers their data to its {@link
 * DirectStream}s. Belongs to the connection's loop.
 */
public final class DirectStreams extends Http2FrameListenerDecorator {
  private static final AttributeKey<DirectStreams> KEY =
      AttributeKey.valueOf(DirectStreams.class, "streams");

  private final ChannelHandlerContext codec;
  private final Http2Connection connection;
  private final Http2Connection.PropertyKey property;

  /** The stream whose first headers Armeria is handling at this moment. */
  private @Nullable Http2Stream opening;

  private DirectStreams(ChannelHandlerContext codec, Http2ConnectionHandler handler) {
    super(handler.decoder().frameListener());
    this.codec = codec;
    connection = handler.connection();
    property = connection.newKey();
  }

  /** Call it before the first frame is read. It does nothing unless the channel speaks HTTP/2. */
  static void install(Channel channel) {
    ChannelHandlerContext codec = channel.pipeline().context(Http2ConnectionHandler.class);
    if (codec != null) {
      var handler = (Http2ConnectionHandler) codec.handler();
      var streams = new DirectStreams(codec, handler);
      handler.decoder().frameListener(streams);
      channel.attr(KEY).set(streams);
    }
  }

  /**
   * The direct way for the call that is being opened on this channel. It is null if the call's
   * headers were read earlier, since Armeria may then have some of its data already.
   */
  public static @Nullable DirectStream open(Channel channel, DirectStream.Receiver receiver) {
    DirectStreams streams = channel.attr(KEY).get();
    Http2Stream stream = streams == null ? null : streams.opening;
    if (streams == null || stream == null) {
      return null;
    }
    var direct = new DirectStream(streams.codec, streams.connection, stream, receiver);
    stream.setProperty(streams.property, direct);
    return direct;
  }

  /** Netty's decoder passes all headers to this one of the two methods. */
  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean endOfStream)
      throws Http2Exception {
    DirectStream trailed = find(streamId);
    opening = endOfStream ? null : connection.stream(streamId);
    try {
      super.onHeadersRead(
          context, streamId, headers, dependency, weight, exclusive, padding, endOfStream);
    } finally {
      opening = null;
    }
    if (trailed != null) {
      trailed.passedOn(true);
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
      throws Http2Exception {
    DirectStream direct = find(streamId);
    if (direct == null) {
      return super.onDataRead(context, streamId, data, padding, endOfStream);
    }
    int taken = direct.take(data);
    if (!data.isReadable() && !endOfStream) {
      return taken + padding;
    }
    int rest = super.onDataRead(context, streamId, data, padding, endOfStream);
    direct.passedOn(endOfStream);
    return taken + rest;
  }

  private @Nullable DirectStream find(int streamId) {
    Http2Stream stream = connection.stream(streamId);
    return stream == null ? null : stream.getProperty(property);
  }
}
