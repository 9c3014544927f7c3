package io.tidemark.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Channel;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.ServerMessage;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Real threads and sockets, under a clock that stands still until the test lets time pass. It then
 * goes from timer to timer, and only while no message is on its way. So however busy the machine
 * is, a client finds a {@link FakeNode} late or silent only if the test has made it so.
 */
final class SteppedClock implements Environment {
  /** A ping that the client never sees. Its pong shows that all earlier messages have arrived. */
  static final long FENCE = -1;

  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private record Timer(long atNanos, long number, Runnable task) {}

  private final Environment network;
  private final NavigableSet<Timer> timers =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(Timer::atNanos).thenComparingLong(Timer::number));
  private final AtomicLong scheduled = new AtomicLong();
  private volatile long nowNanos;

  // These belong to the loop.
  private final List<FencedSession> sessions = new ArrayList<>();
  private long events;

  SteppedClock(Environment network) {
    this.network = network;
  }

  void pass(Duration duration) {
    var isOver = new AtomicBoolean();
    schedule(() -> isOver.set(true), duration.toNanos());
    passUntil(isOver::get);
  }

  /** Only the client's timers and the nodes' sessions may stand between now and the condition. */
  void passUntil(BooleanSupplier condition) {
    long endNanos = nowNanos + PATIENCE.toNanos();
    for (settle(); !condition.getAsBoolean(); settle()) {
      Timer next = requireNonNull(timers.pollFirst(), "the client has nothing to wait for");
      assertThat(next.atNanos()).as("the time of the next timer").isLessThan(endNanos);
      execute(
          () -> {
            nowNanos = Math.max(nowNanos, next.atNanos());
            next.task().run();
          });
    }
  }

  /** Runs the task with the loop held up, so that the client finds all its calls at once. */
  <T> T onLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this).join();
  }

  private void settle() {
    long before;
    do {
      before = onLoop(() -> events);
      onLoop(() -> sessions.stream().map(FencedSession::fence).toList())
          .forEach(CompletableFuture::join);
    } while (onLoop(() -> events) != before);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public Runnable schedule(Runnable task, long delayNanos) {
    var timer = new Timer(nowNanos + delayNanos, scheduled.incrementAndGet(), task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public RandomGenerator random() {
    return network.random();
  }

  @Override
  public boolean inLoop() {
    return network.inLoop();
  }

  @Override
  public void execute(Runnable task) {
    network.execute(task);
  }

  @Override
  public Connection connect(URI url, Listener listener) {
    var session = new FencedSession(url, listener);
    sessions.add(session);
    events++;
    return session;
  }

  private final class FencedSession implements Connection, Listener {
    private final Listener listener;
    private final Connection connection;
    private CompletableFuture<Void> fence = new CompletableFuture<>();

    FencedSession(URI url, Listener listener) {
      this.listener = listener;
      connection = network.connect(url, this);
    }

    CompletableFuture<Void> fence() {
      fence = new CompletableFuture<>();
      connection.send(ClientMessage.newBuilder().setPing(FENCE).build());
      return fence;
    }

    @Override
    public void send(ClientMessage message) {
      events++;
      connection.send(message);
    }

    @Override
    public void received(ServerMessage message) {
      if (message.getPong() == FENCE) {
        fence.complete(null);
      } else {
        events++;
        listener.received(message);
      }
    }

    /** The bytes may be those of a fence, which a silent node answers too. */
    @Override
    public void receiving() {}

    @Override
    public void ready() {
      listener.ready();
    }

    @Override
    public void closed(TidemarkException why) {
      listener.closed(why);
    }

    @Override
    public void close() {
      events++;
      sessions.remove(this);
      fence.complete(null);
      connection.close();
    }

    @Override
    public boolean isReady() {
      return connection.isReady();
    }

    @Override
    public String serial() {
      return connection.serial();
    }

    @Override
    public Channel channel() {
      return connection.channel();
    }
  }
}
