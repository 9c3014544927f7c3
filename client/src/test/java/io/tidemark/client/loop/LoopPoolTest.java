package io.tidemark.client.loop;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.netty.GrpcSslContexts;
import io.tidemark.client.grpc.DirectChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopPoolTest {
  @AutoClose private final LoopPool pool = new LoopPool("test", 4);

  @Test
  void eachLoopRunsItsTasksInOrderThoughSlowOnesSpreadTheLoopsOverThreads() throws Exception {
    List<PooledLoop> loops = IntStream.range(0, 8).mapToObj(_ -> pool.newLoop()).toList();
    List<List<Integer>> ran = loops.stream().<List<Integer>>map(_ -> new ArrayList<>()).toList();
    List<Integer> numbers = IntStream.range(0, 20_000).boxed().toList();

    for (int number : numbers) {
      for (int i = 0; i < loops.size(); i++) {
        PooledLoop loop = loops.get(i);
        List<Integer> own = ran.get(i);
        loop.execute(() -> own.add(loop.inEventLoop() ? number : -1));
        if (number % 1000 == 0) {
          loop.execute(() -> LockSupport.parkNanos(5_000_000));
        }
      }
    }

    for (PooledLoop loop : loops) {
      loop.submit(() -> {}).get();
      assertThat(loop.inEventLoop()).isFalse();
    }
    assertThat(ran).containsOnly(numbers);
  }

  @Test
  void aLoopThatHoldsItsThreadLeavesTheOthersToAnotherThread() throws Exception {
    var release = new CompletableFuture<Void>();
    var holding = new CountDownLatch(1);
    pool.newLoop()
        .execute(
            () -> {
              holding.countDown();
              release.join();
            });
    holding.await();

    var other = pool.newLoop().submit(() -> release.complete(null));
    while (!other.await(1)) {
      pool.newLoop().execute(() -> {});
    }

    assertThat(release).isCompleted();
  }

  @Test
  void aSlowLoopKeepsItsTurnsThoughTheSystemGivesNoFurtherThread() throws Exception {
    var asked = new AtomicInteger();
    ThreadFactory oneThread =
        work -> {
          if (asked.incrementAndGet() > 1) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return Thread.ofPlatform().daemon().unstarted(work);
        };
    try (var limited = new LoopPool(oneThread, 4)) {
      PooledLoop loop = limited.newLoop();

      while (asked.get() < 10) {
        loop.submit(() -> LockSupport.parkNanos(5_000_000)).get();
      }

      assertThat(loop.submit(limited::isOwnThread).get()).isTrue();
    }
  }

  @Test
  void noTimerIsMissedOrEarlyWhileManyLoopsSetThemBesideALateOne() throws Exception {
    var late = pool.newLoop().schedule(() -> {}, 1, HOURS);
    var done = new CountDownLatch(50);
    long startNanos = System.nanoTime();

    for (int i = 0; i < 50; i++) {
      ringAgain(pool.newLoop(), 100, done);
    }

    done.await();
    assertThat(System.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(50));
    assertThat(late.isDone()).isFalse();
  }

  private static void ringAgain(PooledLoop loop, int times, CountDownLatch done) {
    Runnable next = times == 1 ? done::countDown : () -> ringAgain(loop, times - 1, done);
    var _ = loop.schedule(() -> loop.execute(next), 500, MICROSECONDS);
  }

  @Test
  void closingThePoolClosesItsSocketsAndThenRefusesTasks() throws Exception {
    PooledLoop loop = pool.newLoop();
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var url = URI.create("https://127.0.0.1:" + server.getLocalPort());
      var _ = DirectChannel.open(url, GrpcSslContexts.forClient().build(), loop, () -> {});
      try (Socket accepted = server.accept()) {
        assertThat(accepted.getInputStream().read()).isNotNegative();

        pool.close();

        assertThat(accepted.getInputStream().readAllBytes()).isNotEmpty();
      }
    }
    assertThatThrownBy(
            () -> {
              while (loop.submit(pool::isOwnThread).get()) {}
            })
        .isInstanceOf(RejectedExecutionException.class);
  }

  @Test
  void aPoolRestsOnlyWhileWritesAreBothManyAndSlow() {
    assertThat(streamsAfterASecondOf(10_000, 20)).isTrue();
    assertThat(streamsAfterASecondOf(1_000, 20)).isFalse();
    assertThat(streamsAfterASecondOf(10_000, 1)).isFalse();
  }

  private static boolean streamsAfterASecondOf(int writes, int waitMillis) {
    var pacing = new Pacing();
    for (int i = 0; i < writes; i++) {
      pacing.writeAnswered(MILLISECONDS.toNanos(waitMillis));
    }
    return pacing.isStreaming(1_000_000_000);
  }
}
