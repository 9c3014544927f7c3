package io.tidemark.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Network threads, which any number of clients can share. Close the clients first. */
public final class Transport implements AutoCloseable {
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

  @Override
  public void close() {
    // The quiet period lets channels that are closing deliver their last callbacks.
    loops.shutdownGracefully(50, 2000, TimeUnit.MILLISECONDS).addListener(done -> {});
  }
}
