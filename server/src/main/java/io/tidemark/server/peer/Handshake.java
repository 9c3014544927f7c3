package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tidemark.log.NodeId;
import io.tidemark.server.identity.Identity;
import io.tidemark.wire.v1.Peer.Greeting;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a new socket through TLS and the greetings on the set-up thread, then moves it to its
 * lane's thread. Nothing else is sent until both sides have checked each other.
 */
// Every failure closes the channel, and so reaches `result` through channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  /** The last word on whether to talk to this process of a node. */
  interface Check {
    void require(NodeId peer, long process) throws ProtocolException;
  }

  /** A node has proved its name, and is not talked to for the reason in the message. */
  static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    final String peer;

    private RefusedException(String peer, IOException reason) {
      super(reason.getMessage(), reason);
      this.peer = peer;
    }
  }

  /**
   * Decodes the greeting and no more. The accepting side may send as soon as it has greeted, so
   * whatever follows stays in this decoder, which passes it on when it is replaced.
   */
  private static final class OneFrame extends LengthFieldBasedFrameDecoder {
    private boolean decoded;

    OneFrame() {
      super(Connection.LENGTH_BYTES + MAX_GREETING_BYTES, 0, Connection.LENGTH_BYTES);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
      Object frame = decoded ? null : super.decode(context, in);
      decoded |= frame != null;
      return frame;
    }
  }

  private static final int TIMEOUT_SECONDS = 3;
  private static final int MAX_GREETING_BYTES = 1024;
  private static final int MAX_UNFLUSHED_MESSAGES = 64;

  private final PeerAuthenticator authenticator;
  private final SslHandler tls;
  private final @Nullable Greeting request;
  private final Check check;
  private final CompletableFuture<Connection> result = new CompletableFuture<>();
  private @Nullable Identity identity;

  private Handshake(
      PeerAuthenticator authenticator, SslHandler tls, @Nullable Greeting request, Check check) {
    this.authenticator = authenticator;
    this.tls = tls;
    this.request = request;
    this.check = check;
  }

  /**
   * Begins on a connected channel, on its thread.
   *
   * @param request what to ask for, or null on the accepting side
   */
  static CompletableFuture<Connection> begin(
      Channel channel,
      SslContext context,
      PeerAuthenticator authenticator,
      @Nullable Greeting request,
      Check check) {
    var handshake =
        new Handshake(authenticator, context.newHandler(channel.alloc()), request, check);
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
    channel.pipeline().addLast(handshake.tls, new OneFrame(), handshake);
    return result;
  }

  private static LengthFieldBasedFrameDecoder frames(int maxBodyBytes) {
    int prefix = Connection.LENGTH_BYTES;
    return new LengthFieldBasedFrameDecoder(prefix + maxBodyBytes, 0, prefix);
  }

  private static void send(Channel channel, Greeting greeting) {
    byte[] body = greeting.toByteArray();
    channel.writeAndFlush(Connection.newFrame(body.length).writeBytes(body));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent done) {
      if (!done.isSuccess()) {
        result.completeExceptionally(done.cause());
        return;
      }
      identity = authenticator.identify(tls.engine().getSession());
      if (request != null) {
        send(context.channel(), request);
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    frame.skipBytes(Connection.LENGTH_BYTES);
    if (identity == null || result.isDone()) {
      throw new IOException("it greeted out of turn");
    }
    Channel channel = context.channel();
    String peer = identity.principal().name();
    try {
      Greeting theirs = Greeting.parseFrom(frame.nioBuffer());
      int version = authenticator.agreeWith(theirs);
      check.require(new NodeId(peer, identity.generation()), theirs.getProcess());
      OpenLane open = authenticator.lane(request == null ? theirs : request);
      moveToLane(
          channel, open, new Connection(channel, identity, theirs, version, open, request != null));
    } catch (IOException e) {
      if (request == null) {
        send(channel, Greeting.newBuilder().setRefusal(String.valueOf(e.getMessage())).build());
      }
      throw new RefusedException(peer, e);
    }
  }

  private void moveToLane(Channel channel, OpenLane open, Connection connection) {
    int limit = open.lane().maxQueuedBytes();
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(limit - 1, limit));
    channel
        .deregister()
        .addListener(
            _ -> open.loop().register(channel).addListener(_ -> finish(channel, connection)));
  }

  private void finish(Channel channel, Connection connection) {
    if (!channel.isActive()) {
      result.completeExceptionally(new IOException("the connection was closed"));
      return;
    }
    Lane lane = connection.lane();
    channel.pipeline().remove(this);
    // The write path's messages are batches already, and must not wait for the end of a step.
    if (lane == Lane.CALLS) {
      channel.pipeline().addLast(new FlushConsolidationHandler(MAX_UNFLUSHED_MESSAGES, true));
    }
    channel.pipeline().addLast(connection);
    if (request == null) {
      send(channel, authenticator.greeting(lane.name(), connection.stream()));
    }
    channel.pipeline().replace(OneFrame.class, null, frames(lane.maxMessageBytes()));
    result.complete(connection);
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
