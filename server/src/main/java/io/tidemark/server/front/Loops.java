package io.tidemark.server.front;

import com.linecorp.armeria.common.util.ThreadFactories;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.tidemark.store.os.Scheduler;

/** The event loops of the client port. */
final class Loops {
  /** Few loops are cheaper than many: each turn then finds more to do. */
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 8, 1, 4);

  private Loops() {}

  static EventLoopGroup start() {
    IoHandlerFactory io =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    var loops =
        new MultiThreadIoEventLoopGroup(
            THREADS, ThreadFactories.newEventLoopThreadFactory("front", true), io);
    loops.forEach(loop -> loop.execute(Scheduler::takeShortTurns));
    return loops;
  }
}
