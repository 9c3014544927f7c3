package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tidemark.server.identity.Identity;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a new socket through TLS and the greetings on the set-up thread, then moves it to its
 * lane's thread. Nothing else is sent until both sides have checked each other.
 */
// Every failure closes the channel, and so reaches `result` through channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  record Established(Greeting greeting, Connection connection) {}

  private static final int TIMEOUT_SECONDS = 3;
  private static final int MAX_UNFLUSHED_MESSAGES = 64;

  private final Doorman doorman;
  private final SslHandler tls;
  private final @Nullable Greeting wanted;
  private final CompletableFuture<Established> result = new CompletableFuture<>();
  private @Nullable Identity identity;

  private Handshake(Doorman doorman, SslHandler tls, @Nullable Greeting wanted) {
    this.doorman = doorman;
    this.tls = tls;
    this.wanted = wanted;
  }

  /**
   * Begins on a connected channel, on its thread.
   *
   * @param wanted what to ask for, or null on the accepting side
   */
  static CompletableFuture<Established> begin(
      Channel channel, SslContext context, Doorman doorman, @Nullable Greeting wanted) {
    var handshake = new Handshake(doorman, context.newHandler(channel.alloc()), wanted);
    var result = handshake.result;
    var timeout =
        channel
            .eventLoop()
            .schedule(
                () -> result.completeExceptionally(new IOException("the handshake timed out")),
                TIMEOUT_SECONDS,
                SECONDS);
    result.whenComplete(
        (_, failure) -> {
          timeout.cancel(false);
          if (failure != null) {
            channel.close();
          }
        });
    channel.pipeline().addLast(handshake.tls, frames(Greeting.MAX_BYTES), handshake);
    return result;
  }

  private static LengthFieldBasedFrameDecoder frames(int maxBodyBytes) {
    int prefix = Connection.LENGTH_BYTES;
    return new LengthFieldBasedFrameDecoder(prefix + maxBodyBytes, 0, prefix);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent done) {
      if (!done.isSuccess()) {
        result.completeExceptionally(done.cause());
        return;
      }
      identity = doorman.identify(tls.engine().getSession());
      if (wanted != null) {
        context.writeAndFlush(wanted.toFrame(doorman.members()));
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    Greeting greeting = Greeting.parse(frame.skipBytes(Connection.LENGTH_BYTES), doorman.members());
    if (identity == null || result.isDone() || (wanted != null && !wanted.equals(greeting))) {
      throw new IOException("it greeted out of turn");
    }
    Lane lane = greeting.lane();
    OpenLane open = doorman.lane(lane);
    Channel channel = context.channel();
    var connection = new Connection(channel, identity, open, wanted != null);
    int limit = lane.maxQueuedBytes();
    Congestion.review(channel);
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(limit - 1, limit));

    EventLoop loop = open.loop();
    channel
        .deregister()
        .addListener(
            _ -> loop.register(channel).addListener(_ -> finish(channel, greeting, connection)));
  }

  private void finish(Channel channel, Greeting greeting, Connection connection) {
    if (!channel.isActive()) {
      result.completeExceptionally(new IOException("the connection was closed"));
      return;
    }
    channel
        .pipeline()
        .replace(
            LengthFieldBasedFrameDecoder.class, null, frames(greeting.lane().maxMessageBytes()));
    channel
        .pipeline()
        .replace(this, null, new FlushConsolidationHandler(MAX_UNFLUSHED_MESSAGES, true));
    channel.pipeline().addLast(connection);
    if (result.complete(new Established(greeting, connection)) && wanted == null) {
      channel.writeAndFlush(greeting.toFrame(doorman.members()));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    result.completeExceptionally(new IOException("the other side closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    result.completeExceptionally(cause);
  }
}
