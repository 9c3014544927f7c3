package io.tidemark.server.front;

import com.linecorp.armeria.common.util.ThreadFactories;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import io.tidemark.store.os.Scheduler;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The event loops of the client port.
 *
 * <p>Waking a thread for one message costs more than the message. So while a node has many writes
 * under way, its loops wake on a common beat instead, and each turn takes all that has arrived.
 * That adds half a beat each way to writes that wait for a round trip between regions anyway. A
 * node with few writes under way answers at once.
 */
final class Loops {
  /** Few loops are cheaper than many: each turn then finds more to do. */
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 8, 1, 4);

  private static final long BEAT_NANOS = 1_000_000;

  private Loops() {}

  static EventLoopGroup start(BooleanSupplier busy) {
    SelectStrategyFactory strategy = () -> new OnTheBeat(busy);
    IoHandlerFactory io =
        Epoll.isAvailable()
            ? EpollIoHandler.newFactory(0, strategy)
            : NioIoHandler.newFactory(SelectorProvider.provider(), strategy);
    var loops =
        new MultiThreadIoEventLoopGroup(
            THREADS, ThreadFactories.newEventLoopThreadFactory("front", true), io);
    loops.forEach(loop -> loop.execute(Scheduler::takeShortTurns));
    return loops;
  }

  private static final class OnTheBeat implements SelectStrategy {
    private final BooleanSupplier busy;
    private long lastBeat;

    OnTheBeat(BooleanSupplier busy) {
      this.busy = busy;
    }

    @Override
    public int calculateStrategy(IntSupplier pollNow, boolean hasTasks) throws Exception {
      if (hasTasks) {
        return pollNow.get();
      }
      if (!busy.getAsBoolean()) {
        return SELECT;
      }
      // A turn that ran into the next beat goes straight on, so a loop that is needed never rests.
      long nowNanos = System.nanoTime();
      long beat = Math.floorDiv(nowNanos, BEAT_NANOS);
      if (beat == lastBeat) {
        beat++;
        LockSupport.parkNanos(beat * BEAT_NANOS - nowNanos);
      }
      lastBeat = beat;
      return pollNow.get();
    }
  }
}
