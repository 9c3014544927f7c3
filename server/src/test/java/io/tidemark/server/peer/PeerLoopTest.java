package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.nio.NioIoHandler;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerLoopTest {
  private final AtomicBoolean busy = new AtomicBoolean();
  private final PeerLoop loop =
      new PeerLoop(NioIoHandler.newFactory(), () -> OptionalInt.of(busy.get() ? 100 : 0));
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger inTurn = new AtomicInteger();
  private final AtomicInteger mostInTurn = new AtomicInteger();

  /** The duty sleeps for an hour, so a wake-up that is lost fails the test. */
  @BeforeEach
  void assignDuty() {
    loop.assign(
        () -> {
          mostInTurn.accumulateAndGet(inTurn.incrementAndGet(), Math::max);
          // A task that is posted during a turn must show who has the next one.
          for (int posted = tasks.size(); posted > 0; posted--) {
            tasks.remove().run();
          }
          inTurn.decrementAndGet();
          return Duration.ofHours(1).toNanos();
        });
  }

  @AfterEach
  void close() {
    loop.close();
  }

  @Test
  void aBusyLoopServesItsSocketsDuringATurnAndLaterTakesTheDutyBack() throws Exception {
    setBusy(true);
    assertThat(threadOfTheDuty()).isEqualTo("core-relief");

    Runnable awaitSockets = () -> CompletableFuture.runAsync(() -> {}, loop.eventLoop()).join();
    CompletableFuture.runAsync(awaitSockets, this::post).get(60, SECONDS);

    setBusy(false);
    assertThat(threadOfTheDuty()).isEqualTo("core");
  }

  @Test
  void aNewLeaderIsRelievedBeforeItIsBusyAndGoesBackIfNoBacklogComes() throws Exception {
    var next = new CompletableFuture<Boolean>();
    post(
        () -> {
          loop.setLeading(true);
          next.complete(loop.isRelieved());
        });
    assertThat(next.get(60, SECONDS)).isTrue();

    setBusy(false);
    assertThat(threadOfTheDuty()).isEqualTo("core");
  }

  @Test
  void aDutyThatChangesThreadMissesNoWakeUpAndNeverRunsTwiceAtOnce() throws Exception {
    for (int i = 0; i < 2000; i++) {
      busy.set(i % 2 == 0);
      loop.eventLoop().execute(() -> {});
      assertThat(threadOfTheDuty()).startsWith("core");
    }

    assertThat(mostInTurn).hasValue(1);
  }

  /** Returns once the duty runs where it should. */
  private void setBusy(boolean isBusy) throws Exception {
    busy.set(isBusy);
    for (int i = 0; i < 10_000 && threadOfTheDuty().equals("core") == isBusy; i++) {
      loop.eventLoop().submit(() -> {}).get();
    }
  }

  private String threadOfTheDuty() throws Exception {
    return CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), this::post)
        .get(60, SECONDS);
  }

  private void post(Runnable task) {
    tasks.add(task);
    loop.wake();
  }
}
