package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.server.config.Address;
import io.tidemark.store.os.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Event loops and socket options. */
final class Sockets implements AutoCloseable {

  /** Shorter than the kernel's first SYN retry, so a healed link is noticed sooner. */
  private static final int CONNECT_TIMEOUT_MILLIS = 500;

  /** Ends one stuck stream on a link that otherwise works. */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 5_000;

  /** Keeps a backlog out of the kernel, where it could not be seen when choosing a stream. */
  private static final long MAX_UNSENT_IN_KERNEL_BYTES = 256 << 10;

  private final List<EventLoopGroup> groups = new CopyOnWriteArrayList<>();
  private final EventLoop setUpLoop = newLoop("setup");
  private final PeerLoop core = new PeerLoop(EpollIoHandler.newFactory());

  PeerLoop core() {
    return core;
  }

  EventLoop setUpLoop() {
    return setUpLoop;
  }

  IoEventLoop newLoop(String name) {
    var group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("peer-" + name, true), EpollIoHandler.newFactory());
    groups.add(group);
    group.execute(Scheduler::takeShortTurns);
    return group.next();
  }

  /** Listens, and hands each accepted channel over on the set-up thread. */
  Channel listen(Address address, Consumer<Channel> accepted) throws IOException {
    var bootstrap = new ServerBootstrap();
    Congestion.begin(bootstrap::option);
    ChannelFuture bound =
        bootstrap
            .group(setUpLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(tuneThen(accepted))
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return bound.channel();
  }

  /** Connects, and completes on the set-up thread. A slow name server holds up only this dial. */
  CompletableFuture<Channel> connect(Address address) {
    var bootstrap =
        new Bootstrap()
            .group(setUpLoop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .disableResolver()
            .handler(tuneThen(_ -> {}));
    Congestion.begin(bootstrap::option);
    return CompletableFuture.supplyAsync(address::resolve, Thread::startVirtualThread)
        .thenComposeAsync(resolved -> toFuture(bootstrap.connect(resolved)), setUpLoop);
  }

  private static CompletableFuture<Channel> toFuture(ChannelFuture connecting) {
    var connected = new CompletableFuture<Channel>();
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            connected.complete(connecting.channel());
          } else {
            connected.completeExceptionally(connecting.cause());
          }
        });
    return connected;
  }

  // Socket buffers are left alone: setting one turns off the kernel's tuning, and caps it lower.
  private static ChannelInitializer<Channel> tuneThen(Consumer<Channel> next) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        var config = channel.config();
        config.setOption(ChannelOption.TCP_NODELAY, true);

        config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        config.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_IN_KERNEL_BYTES);
        next.accept(channel);
      }
    };
  }

  /** Stops every thread, which closes its connections. */
  @Override
  public void close() {
    for (EventLoopGroup group : groups) {
      group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(5, SECONDS);
    }
    core.close();
  }
}
