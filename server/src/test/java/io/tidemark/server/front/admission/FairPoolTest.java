package io.tidemark.server.front.admission;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class FairPoolTest {
  private static final Duration MAX_WAIT = Duration.ofMinutes(1);

  private final CountDownLatch release = new CountDownLatch(1);
  private FairPool pool;

  private void start(int threads) {
    pool = new FairPool("test", threads, 0, MAX_WAIT);
  }

  @AfterEach
  void stop() {
    release.countDown();
    pool.close();
  }

  private void block() {
    Uninterruptibles.awaitUninterruptibly(release);
  }

  @Test
  void onlyALineThatHasStoodForLongCountsAsALimit() throws Exception {
    start(1);
    var taken = new CountDownLatch(1);
    var lane = pool.newLane();
    lane.offer(
        () -> {
          taken.countDown();
          block();
        },
        0);
    taken.await();
    IntStream.range(0, 3).forEach(_ -> lane.offer(() -> {}, 0));

    assertThat(pool.queuedBehind(Duration.ofNanos(10), 10)).isZero();
    assertThat(pool.queuedBehind(Duration.ofNanos(10), 11)).isEqualTo(3);
  }

  @Test
  void everyOtherTurnGoesToTheLowestRankAndOneBelowZeroNeedsNone() throws Exception {
    start(1);
    var taken = new CountDownLatch(1);
    pool.newLane()
        .offer(
            () -> {
              taken.countDown();
              block();
            },
            0);
    taken.await();
    var served = new LinkedBlockingQueue<Long>();
    for (long rank : List.of(60L, 50L, 40L, -1L, 30L, 20L, -2L, 10L)) {
      pool.newLane().offer(() -> served.add(rank), 0, () -> rank);
    }

    release.countDown();

    for (long rank : List.of(-1L, -2L, 60L, 10L, 50L, 20L, 40L, 30L)) {
      assertThat(served.take()).isEqualTo(rank);
    }
  }

  @Test
  void itemsThatNeedNoTurnStarveNobody() throws Exception {
    start(1);
    var greedy = pool.newLane();
    var served = new CountDownLatch(1);
    var other = pool.newLane();
    greedy.offer(
        new Runnable() {
          @Override
          public void run() {
            block();
            greedy.offer(this, 0, () -> -1);
          }
        },
        0,
        () -> -1);
    other.offer(served::countDown, 0, () -> 7);

    release.countDown();

    assertThat(served.await(20, SECONDS)).isTrue();
  }

  @Test
  void anIdentityWhoseWorkNeverEndsHoldsFewThreadsAndOthersGoOn() throws Exception {
    start(8);
    var stuck = new AtomicInteger();
    var someTaken = new CountDownLatch(4);
    var hog = pool.newLane();
    for (int i = 0; i < 100; i++) {
      hog.offer(
          () -> {
            stuck.incrementAndGet();
            someTaken.countDown();
            block();
          },
          0);
    }
    someTaken.await();

    var served = new CountDownLatch(50);
    var other = pool.newLane();
    IntStream.range(0, 50).forEach(_ -> other.offer(served::countDown, 0));
    served.await();

    assertThat(stuck).hasValue(4);
  }

  @Test
  void moreThreadsWorkOnceItemsAreSeenToWaitRatherThanCompute() throws Exception {
    pool = new FairPool("test", new ThreadLimit(2, 8), 0, MAX_WAIT);
    var audit = pool.newLane();
    var fourAtOnce = new CountDownLatch(1);
    var working = new AtomicInteger();
    for (int page = 0; page < 10_000; page++) {
      audit.offer(
          () -> {
            if (working.incrementAndGet() == 4) {
              fourAtOnce.countDown();
            }
            var _ = Uninterruptibles.awaitUninterruptibly(release, Duration.ofMillis(50));
            working.decrementAndGet();
          },
          0);
    }

    assertThat(Uninterruptibles.awaitUninterruptibly(fourAtOnce, Duration.ofSeconds(20))).isTrue();
  }

  @Test
  void aNewcomerDoesNotWaitBehindAFlood() throws Exception {
    start(1);
    List<String> order = new CopyOnWriteArrayList<>();
    var done = new CountDownLatch(1001);
    var flood = pool.newLane();
    flood.offer(this::block, 0);
    for (int i = 0; i < 1000; i++) {
      flood.offer(() -> finish(order, "flood", done), 0);
    }
    pool.newLane().offer(() -> finish(order, "newcomer", done), 0);

    release.countDown();
    done.await();

    assertThat(order.indexOf("newcomer")).isLessThanOrEqualTo(1);
  }

  private static void finish(List<String> order, String who, CountDownLatch done) {
    order.add(who);
    done.countDown();
  }

  @Test
  void onlyTheLaneThatIsBehindIsRefused() {
    start(1);
    var behind = pool.newLane();
    for (int i = 0; i <= FairPool.ALWAYS_QUEUED; i++) {
      behind.offer(this::block, 0);
    }
    long later = MAX_WAIT.toNanos() + 1;

    assertThat(behind.offer(() -> {}, later)).isFalse();
    assertThat(pool.newLane().offer(() -> {}, later)).isTrue();
  }

  @Test
  void anAuditWithAFewSlowPagesInFlightIsNeverRefused() {
    start(1);
    var audit = pool.newLane();

    for (int page = 0; page < FairPool.ALWAYS_QUEUED; page++) {
      assertThat(audit.offer(this::block, page * 2L * MAX_WAIT.toNanos())).isTrue();
    }
  }

  @Test
  void everyItemRunsExactlyOnceWhateverTheInterleaving() throws Exception {
    start(6);
    int items = 200_000;
    var runs = new AtomicIntegerArray(items);
    var done = new CountDownLatch(items);
    var lanes = IntStream.range(0, 7).mapToObj(_ -> pool.newLane()).toList();

    IntStream.range(0, items)
        .parallel()
        .forEach(
            i ->
                lanes
                    .get(i % lanes.size())
                    .offer(
                        () -> {
                          runs.incrementAndGet(i);
                          done.countDown();
                        },
                        0));
    done.await();

    assertThat(IntStream.range(0, items).map(runs::get).distinct()).containsExactly(1);
    assertThat(pool.queued()).isZero();
  }
}
