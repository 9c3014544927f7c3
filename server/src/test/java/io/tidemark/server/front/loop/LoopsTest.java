package io.tidemark.server.front.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.Server;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.replica.flow.Gathering;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loops on real threads, as the beat begins and ends. */
@Timeout(60)
class LoopsTest {
  private static final int COUNT = 3;

  private final AtomicLong allowedNanos = new AtomicLong();
  private final AtomicLong stretchNanos = new AtomicLong();

  /** It sees a write in every nanosecond, so only {@link #allowedNanos} decides. */
  private final Beat beat =
      new Beat(System::nanoTime, () -> 0, () -> gathering(allowedNanos.get()), System.nanoTime());

  private final Loops loops = new Loops(COUNT, beat, _ -> {});

  @AfterEach
  void allLoopsStopWhetherOrNotTheyAreLent() throws InterruptedException {
    assertThat(loops.shutdownGracefully(0, 1, SECONDS).await(30, SECONDS)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4_000_000})
  void oneThreadServesTheSocketsAndTimersOfAllLoopsOnTheBeat(long stretch) throws Exception {
    stretchNanos.set(stretch);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Server server =
        Server.builder()
            .http(address)
            .workerGroup(loops, false)
            .service("/", (_, _) -> HttpResponse.of(Thread.currentThread().getName() + "\n"))
            .build()) {
      server.start().join();
      allowedNanos.set(1_000_000);
      String thread = awaitThreads(1).iterator().next().getName();

      // Connections go to the loops in turn. A stall of this machine ends the beat for a while.
      for (int inARow = 0; inARow < 2 * COUNT; ) {
        inARow = get(server.activeLocalPort()).equals(thread) ? inARow + 1 : 0;
      }
      for (EventExecutor loop : loops) {
        assertThat(loop.schedule(() -> loop.inEventLoop(), 5, MILLISECONDS).get()).isTrue();
      }
    }
  }

  @Test
  void aLoopsTasksRunOnceAndInOrderWhileItChangesThreads() {
    EventExecutor loop = Streams.stream(loops).toList().getLast();
    List<Integer> ran = new ArrayList<>();
    int given = 0;
    for (int change = 0; change < 6; change++) {
      boolean beats = change % 2 == 0;
      allowedNanos.set(beats ? 1_000_000 : 0);
      do {
        for (int i = 0; i < 10; i++) {
          int number = given++;
          loop.execute(() -> ran.add(loop.inEventLoop() ? number : -1));
        }
      } while (threads().size() != (beats ? 1 : COUNT));
    }
    assertThat(ran).isEqualTo(IntStream.range(0, given).boxed().toList());
  }

  @Test
  void aGatheredTaskRunsOnItsLoopAlsoIfTheBeatEndsFirst() throws Exception {
    EventExecutor loop = Streams.stream(loops).toList().getLast();
    for (int change = 0; change < 6; change++) {
      boolean beats = change % 2 == 0;
      allowedNanos.set(beats ? 30_000_000 : 0);
      boolean taken;
      do {
        var ran = new CompletableFuture<Boolean>();
        Runnable task = () -> ran.complete(loop.inEventLoop());
        taken = loop.submit(() -> ((Gatherer) loop).gather(task)).get();
        assertThat(!taken || ran.get()).isTrue();
      } while (taken != beats);
    }
  }

  @Test
  void eachLoopKeepsTheBeatOnItsOwnThreadOnceOneThreadIsFull() throws Exception {
    List<EventExecutor> each = Streams.stream(loops).toList();
    allowedNanos.set(1_000_000);
    stretchNanos.set(3_000_000);
    Thread first = awaitThreads(1).iterator().next();
    Thread last;
    do {
      each.getFirst().execute(() -> LockSupport.parkNanos(2 * Beat.REVIEW_NANOS));
      var ranOn = new CompletableFuture<Thread>();
      Runnable task = () -> ranOn.complete(Thread.currentThread());
      boolean taken = each.getLast().submit(() -> ((Gatherer) each.getLast()).gather(task)).get();
      last = taken ? ranOn.get() : first;
    } while (last.equals(first));
    assertThat(awaitThreads(1)).containsExactly(first);
  }

  private Gathering gathering(long nanos) {
    return new Gathering(nanos, stretchNanos.get(), 0);
  }

  private Set<Thread> awaitThreads(int count) throws InterruptedException {
    Set<Thread> threads = threads();
    while (threads.size() != count) {
      Thread.sleep(5);
      threads = threads();
    }
    return threads;
  }

  /** Those that run the loops' tasks now. */
  private Set<Thread> threads() {
    return Streams.stream(loops)
        .map(loop -> loop.submit(Thread::currentThread).syncUninterruptibly().getNow())
        .collect(Collectors.toSet());
  }

  /** The body's one line. The server would take three seconds to close the connection. */
  private static String get(int port) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String request = "GET / HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      var reply =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
      return reply.lines().dropWhile(line -> !line.isEmpty()).skip(1).findFirst().orElseThrow();
    }
  }
}
