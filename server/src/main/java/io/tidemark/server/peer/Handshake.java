package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.log.NodeId;
import io.tidemark.server.identity.Identity;
import io.tidemark.wire.v1.Peer.Greeting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLPeerUnverifiedException;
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

    final transient Identity peer;

    private RefusedException(Identity peer, IOException reason) {
      super(reason.getMessage(), reason);
      this.peer = peer;
    }
  }

  /**
   * Decodes the greeting and no more. The accepting side may send as soon as it has greeted, so
   * whatever follows stays in this decoder, which passes it on when it is removed.
   */
  private static final class OneFrame extends LengthFieldBasedFrameDecoder {
    private boolean decoded;

    OneFrame() {
      super(PeerFrames.LENGTH_BYTES + MAX_GREETING_BYTES, 0, PeerFrames.LENGTH_BYTES);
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
        new Handshake(
            authenticator, new SslHandler(context.newEngine(channel.alloc())), request, check);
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

  private static ChannelFuture send(Channel channel, Greeting greeting) {
    byte[] frame = PeerFrames.fill(PeerFrames.allocate(greeting.getSerializedSize()), greeting);
    return channel.writeAndFlush(Unpooled.wrappedBuffer(frame));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent done) {
      if (!done.isSuccess()) {
        result.completeExceptionally(done.cause());
        return;
      }
      Identity node = authenticator.identify(tls.engine().getSession());
      // A restore revokes its parent's nodes, and must still learn whether they have stopped.
      if (!authenticator.isInGoodStanding(node) && !onlyGreets()) {
        send(context.channel(), authenticator.dismissals().toRevokedNode());
        throw new SSLPeerUnverifiedException(
            "the certificate of " + node.principal() + " is revoked or has expired");
      }
      identity = node;
      if (request != null) {
        send(context.channel(), request);
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    frame.skipBytes(PeerFrames.LENGTH_BYTES);
    if (identity == null || result.isDone()) {
      throw new IOException("it greeted out of turn");
    }
    Channel channel = context.channel();
    String peer = identity.principal().name();
    Greeting theirs = Greeting.getDefaultInstance();
    try {
      theirs = Greeting.parseFrom(frame.nioBuffer());
      if (onlyGreets()) {
        throw new ProtocolException("this node has only come to greet");
      }
      authenticator.dismissals().hear(theirs, identity);
      int version = authenticator.agreeWith(theirs);
      var machine = new NodeId(peer, identity.generation());
      authenticator.introductions().hear(machine, theirs.getIntroduction());
      check.require(machine, theirs.getProcess());
      OpenLane open = authenticator.lane(request == null ? theirs : request);
      var connection =
          new Connection(
              (EpollSocketChannel) channel,
              tls.engine(),
              identity,
              theirs,
              version,
              open,
              request != null);
      ChannelFuture greeted =
          request == null
              ? send(channel, authenticator.greeting(open.lane().name(), connection.stream()))
              : channel.newSucceededFuture();
      greeted.addListener(
          _ ->
              channel
                  .deregister()
                  .addListener(_ -> handOver(channel, connection, greeted.isSuccess())));
    } catch (IOException e) {
      if (request == null) {
        send(
            channel,
            authenticator
                .dismissals()
                .toAnyNode()
                .setRefusal(String.valueOf(e.getMessage()))
                .build());
      }
      throw new RefusedException(identity, e);
    }
  }

  private boolean onlyGreets() {
    return request != null && !request.getRefusal().isEmpty();
  }

  /** Gives the connection the socket, the TLS engine, and whatever was read beyond the greeting. */
  private void handOver(Channel channel, Connection connection, boolean greeted) {
    if (!greeted || !channel.isActive() || result.isDone()) {
      result.completeExceptionally(new IOException("the connection was closed"));
      return;
    }
    ReferenceCountUtil.retain(tls.engine());
    ChannelPipeline pipeline = channel.pipeline().remove(this);
    byte[] decrypted = removeLastDecoder(pipeline);
    byte[] received = removeLastDecoder(pipeline);
    connection.start(decrypted, received);
    result.complete(connection);
  }

  /** Returns the bytes that the decoder still held. */
  private static byte[] removeLastDecoder(ChannelPipeline pipeline) {
    var held = new ByteArrayOutputStream();
    var collector =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            held.writeBytes(ByteBufUtil.getBytes(bytes));
          }
        };
    ChannelHandler decoder = pipeline.last();
    pipeline.addLast(collector).remove(decoder).remove(collector);
    return held.toByteArray();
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
