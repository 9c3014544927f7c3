package io.tidemark.lab.link;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.store.os.Scheduler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Runs proxies on loopback, each of which carries its connections over a pair of links. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome comes back as a channel event.
public final class LinkEmulator implements AutoCloseable {
  /** Only epoll has timers finer than a millisecond. */
  private static final boolean EPOLL = Epoll.isAvailable();

  private static final WriteBufferWaterMark WRITE_BUFFER =
      new WriteBufferWaterMark(256 << 10, 1 << 20);

  private final EventLoopGroup loops;
  private final SplittableRandom seeds;
  private final List<StallWatch> watches = new ArrayList<>();
  private volatile boolean polls;

  /** Starts the event loops. Jitter and loss are drawn from {@code seed}. */
  public LinkEmulator(int threads, long seed) {
    seeds = new SplittableRandom(seed);
    SelectStrategy sleep =
        (ready, hasTasks) -> hasTasks || polls ? ready.get() : SelectStrategy.SELECT;
    loops =
        new MultiThreadIoEventLoopGroup(
            threads,
            new DefaultThreadFactory("link", true),
            EPOLL ? EpollIoHandler.newFactory(0, () -> sleep) : NioIoHandler.newFactory());
    loops.forEach(loop -> loop.execute(Scheduler::takeShortTurns));
    loops.forEach(loop -> loop.execute(Scheduler::wakeOnTime));
    loops.forEach(loop -> watches.add(new StallWatch(loop)));
  }

  /**
   * Runs a task on each thread, which from then on never sleeps. On a virtual machine, waking it
   * twice for each message makes a link a few tenths of a millisecond longer than was asked for.
   */
  public void keepAwake(Runnable first) {
    polls = true;
    loops.forEach(loop -> loop.submit(first).syncUninterruptibly());
  }

  /** The longest that any links stood still since the last call, for want of a running thread. */
  public Duration takeLongestStall() {
    return Collections.max(watches.stream().map(StallWatch::takeLongest).toList());
  }

  /**
   * Opens a proxy, and returns where it listens.
   *
   * @param out carries what the dialling side sends
   * @param back carries the answers
   */
  public InetSocketAddress proxy(InetSocketAddress target, Link out, Link back) {
    return (InetSocketAddress)
        new ServerBootstrap()
            .group(loops)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel near) {
                    join(near, target, out, back);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();
  }

  /** Closes every proxy and connection. */
  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void join(Channel near, InetSocketAddress target, Link out, Link back) {
    Channel far = EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    SplittableRandom random = nextRandom();
    var outbound = new Pipe(out, near, far, random);
    var inbound = new Pipe(back, far, near, random);
    attach(near, outbound, inbound);
    attach(far, inbound, outbound);
    near.eventLoop().register(far);
    // A refused connection closes the channel, and the dialler hears of it over the link back.
    far.connect(target);
  }

  private synchronized SplittableRandom nextRandom() {
    return seeds.split();
  }

  private static void attach(Channel channel, Pipe fromHere, Pipe toHere) {
    channel.config().setWriteBufferWaterMark(WRITE_BUFFER);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 4096, 128 << 10));
    channel.pipeline().addLast(new End(fromHere, toHere));
  }

  /** Turns one socket's events into calls on the two pipes that meet there. */
  private static final class End extends ChannelInboundHandlerAdapter {
    private final Pipe fromHere;
    private final Pipe toHere;

    End(Pipe fromHere, Pipe toHere) {
      this.fromHere = fromHere;
      this.toHere = toHere;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      toHere.deliver();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      fromHere.accept((ByteBuf) bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      fromHere.deliver();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        // Later, because this event can fire from inside the pipe's own flush.
        context.executor().execute(toHere::deliver);
      }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
      toHere.discard();
      if (!context.executor().isShuttingDown()) {
        fromHere.end();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
      context.close();
    }
  }
}
