package io.tidemark.server.front.loop;

import com.google.common.collect.Streams;
import com.linecorp.armeria.common.util.ThreadFactories;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.tidemark.store.os.Scheduler;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The event loops of the client port. While there is a {@link Beat}, they run in {@link Turns}. The
 * first loop's thread then borrows the others, for as long as it keeps up.
 */
public final class Loops extends MultiThreadIoEventLoopGroup {
  /** Enough for a node whose clients send every request in a call of its own. */
  public static final int COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 8, 1, 4);

  /** The first loop looks at the traffic this often even if it has none of its own. */
  private static final long IDLE_REVIEW_MILLIS = 500;

  private final List<LendableLoop> all;
  private final LendableLoop first;
  private final Beat beat;
  private final Consumer<Boolean> onShared;

  /** Only the first loop's thread changes it. */
  private volatile Tempo tempo = Tempo.NONE;

  /** {@code onShared} is told whenever one thread begins or ceases to run all loops. */
  public Loops(int count, Beat beat, Consumer<Boolean> onShared) {
    super(
        count,
        ThreadFactories.newEventLoopThreadFactory("front", true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    this.beat = beat;
    this.onShared = onShared;
    all = Streams.stream(this).map(LendableLoop.class::cast).toList();
    first = all.getFirst();
    all.forEach(loop -> loop.execute(Scheduler::takeShortTurns));
    all.forEach(loop -> loop.execute(Scheduler::wakeOnTime));
    var _ = first.scheduleWithFixedDelay(() -> {}, 0, IDLE_REVIEW_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  protected IoEventLoop newChild(Executor threads, IoHandlerFactory io, Object... unused) {
    return new LendableLoop(this, threads, io);
  }

  Tempo tempo() {
    return tempo;
  }

  /** Those of the thread that borrows. */
  Turns sharedTurns() {
    return first.turns;
  }

  /** Does one turn on the beat, or returns false if the calling loop is to wait for its sockets. */
  boolean turnOnTheBeat(LendableLoop caller) {
    boolean isFirst = caller.equals(first);
    if (isFirst) {
      setTempo(first.isShuttingDown() ? Tempo.NONE : beat.tempo(System.nanoTime()));
    }
    Tempo now = tempo;
    if (!now.beats() || caller.isShuttingDown()) {
      caller.turns.stop();
      return false;
    }
    long restedNanos = caller.turns.take(now, isFirst ? all : List.of(caller));
    if (isFirst) {
      beat.rested(restedNanos);
    }
    return true;
  }

  /** A loop's own thread calls this after its last turn. Each loop must stop on its own thread. */
  void stopped(LendableLoop caller) {
    if (caller.equals(first)) {
      setTempo(Tempo.NONE);
    }
  }

  private void setTempo(Tempo next) {
    boolean shared = next.isShared();
    if (tempo.isShared() != shared) {
      first.turns.stop();
      all.subList(1, all.size()).forEach(shared ? LendableLoop::borrow : LendableLoop::giveBack);
      onShared.accept(shared);
    }
    tempo = next;
  }
}
