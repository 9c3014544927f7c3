package io.tidemark.client;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.concurrent.TimeUnit;

/** Network threads, which any number of clients can share. Close the clients first. */
public final class Transport implements AutoCloseable {
  /** Fixed, because gRPC tunes its window with a ping after every reply. */
  private static final int WINDOW_BYTES = 8 << 20;

  private static final int REPLY_BYTES = 64 << 20;

  private final EventLoopGroup loops;

  public Transport(int threads) {
    loops =
        new MultiThreadIoEventLoopGroup(
            threads,
            new DefaultThreadFactory("tidemark-client", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  EventLoop nextLoop() {
    return loops.next();
  }

  /** A channel whose I/O and callbacks all run on the loop. */
  static ManagedChannel dial(URI url, SslContext tls, EventLoop loop) {
    return NettyChannelBuilder.forAddress(url.getHost(), url.getPort())
        .eventLoopGroup(loop)
        .channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .executor(loop)
        .sslContext(tls)
        .flowControlWindow(WINDOW_BYTES)
        .maxInboundMessageSize(REPLY_BYTES)
        .disableRetry()
        .disableServiceConfigLookUp()
        .build();
  }

  @Override
  public void close() {
    // The quiet period lets channels that are closing deliver their last callbacks.
    loops.shutdownGracefully(50, 2000, TimeUnit.MILLISECONDS).addListener(done -> {});
  }
}
