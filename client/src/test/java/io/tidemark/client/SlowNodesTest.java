package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.client.ModelCluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A hundred clients in the east write 2,000 times a second in all, in simulated time. The leader n1
 * and two followers are beside them, and two more followers are 20 ms away.
 */
class SlowNodesTest {
  private final ModelCluster cluster = new ModelCluster();
  private final Node leader = cluster.add("n1", "east", 0);
  private final Node one = cluster.add("n2", "east", 0);
  private final Node other = cluster.add("n3", "east", 0);
  private final List<Node> far =
      List.of(cluster.add("n4", "central", 10), cluster.add("n5", "central", 10));
  private final List<Node> all = List.of(leader, one, other, far.getFirst(), far.getLast());
  private final List<TidemarkClient> clients =
      Stream.generate(() -> cluster.client().region("east").build()).limit(100).toList();
  private final List<Long> waitsMillis = new ArrayList<>();
  private final Random random = new Random(1);

  SlowNodesTest() {
    all.forEach(node -> node.timesWrites = true);
    far.forEach(node -> node.commitNanos = MILLISECONDS.toNanos(40));
    cluster.run(2000);
    write(2000);
  }

  /** Leaves this span's requests in the nodes' lists, and its waits in {@link #waitsMillis}. */
  private void write(int millis) {
    all.forEach(node -> node.requests.clear());
    waitsMillis.clear();
    for (int i = 0; i < 2 * millis; i++) {
      long start = cluster.nowMillis();
      var _ =
          clients
              .get(random.nextInt(clients.size()))
              .writeAsync(ClientFixture.put())
              .thenRun(() -> waitsMillis.add(cluster.nowMillis() - start));
      cluster.run(i % 2);
    }
  }

  private long waitMillisAt(int percent) {
    return waitsMillis.stream().sorted().toList().get(waitsMillis.size() * percent / 100);
  }

  private static void holdTo(Node node, int writesPerSecond) {
    node.serviceNanos = MICROSECONDS.toNanos(1_000_000 / writesPerSecond);
  }

  private int farRequests() {
    return far.stream().mapToInt(node -> node.requests.size()).sum();
  }

  @Test
  void aNodeThatAnswersSteadilyButTooSlowlyIsLeftThoughItGivesNoReason() {
    holdTo(one, 333);

    write(6000);

    assertThat(waitMillisAt(99)).isLessThan(150);
    assertThat(leader.requests.size() + farRequests()).isLessThan(200);
  }

  @Test
  void aNodeThatLagsIsLeftAtOnceAndItsClientsComeBackAFewAtATime() {
    other.kill();
    leader.reportLoad(90);
    write(1000);
    one.reportLag(200);
    cluster.run(50);
    write(3000);
    assertThat(one.requests).isEmpty();
    assertThat(leader.requests).isEmpty();

    one.reportLag(0);
    write(500);
    assertThat(one.requests).hasSizeBetween(1, 250);
    write(15_000);
    write(500);
    assertThat(one.requests).hasSizeGreaterThan(900);
  }

  @Test
  void equalNeighboursShareTheirClientsEvenlyAgainAfterOneHasStalled() {
    int before = one.requests.size();
    one.reportLag(200);
    write(1000);
    write(500);
    assertThat(one.requests).isEmpty();

    one.reportLag(0);
    write(20_000);
    write(2000);

    assertThat(one.requests).hasSizeBetween(before * 8 / 10, before * 12 / 10);
  }

  @Test
  void aClientThatSendsNothingHasLeftALaggingNodeBeforeItsNextRead() {
    one.requests.clear();
    one.reportLag(100);
    cluster.run(50);

    clients.forEach(client -> client.getAsync("t", Bytes.utf8("k"), View.COMMITTED).isDone());
    cluster.run(5);

    assertThat(one.requests).isEmpty();
  }

  @Test
  void whenEveryNodeSlowsDownAlikeNobodyLeavesTheNearFollowers() {
    int elsewhere = 0;
    for (int step = 0; step < 30; step++) {
      all.forEach(node -> node.commitNanos += MILLISECONDS.toNanos(10));
      far.forEach(node -> node.reportWait((int) (node.commitNanos / 1000)));
      write(100);
      elsewhere += leader.requests.size() + farRequests();
    }

    assertThat(elsewhere).isZero();
    write(2000);
    assertThat(one.requests).hasSizeBetween(1400, 2600);
  }

  @Test
  void aLoneClientTriesEachNodeOfAClusterThatIsSlowAsAWholeAndThenSettles() {
    cluster.run(1000);
    leader.reportLoad(90);
    List<Node> served = new ArrayList<>();
    for (int millis = 0; millis < 20_000; millis += 5) {
      if (millis == 1000) {
        all.forEach(node -> node.commitNanos += MILLISECONDS.toNanos(300));
      }
      all.forEach(node -> node.requests.clear());
      var _ = clients.getFirst().writeAsync(ClientFixture.put());
      cluster.run(5);
      if (millis >= 5000) {
        all.stream().filter(node -> !node.requests.isEmpty()).forEach(served::add);
      }
    }

    // A move from a far node to a near one shows as three, since their writes overtake each other.
    assertThat(
            IntStream.range(1, served.size()).filter(i -> !served.get(i).equals(served.get(i - 1))))
        .hasSizeLessThanOrEqualTo(3);
    assertThat(served.getLast()).isIn(one, other);
  }

  @Test
  void aSlowNodeIsLeftThoughItHasTooFewWritesToKnowIt() {
    one.timesWrites = false;
    one.reportWait(0);
    for (int step = 0; step < 60; step++) {
      one.commitNanos += MILLISECONDS.toNanos(1); // So gradually that no answer is overdue.
      write(100);
    }

    write(2000);
    assertThat(one.requests.size()).isLessThan(200);
  }

  @Test
  void theBacklogOfAHandOverIsNotSharedWithTheSickNodeThatGaveTheLeadUp() {
    other.kill();
    write(1000);
    leader.reportLag(80);
    all.forEach(node -> node.announce(2, one.name));
    cluster.run(100);
    all.forEach(node -> node.requests.clear());

    for (int i = 0; i < 500; i++) {
      var _ = clients.getFirst().writeAsync(ClientFixture.put());
    }
    cluster.run(5);

    assertThat(leader.requests.size()).isZero();
    assertThat(one.requests).hasSize(500);
  }

  @Test
  void theNextRegionHelpsToWorkOffTheBacklogOfAnElection() {
    List.of(one, other).forEach(node -> holdTo(node, 1100));
    far.forEach(node -> holdTo(node, 500));
    leader.kill();
    List.of(one, other, far.getFirst(), far.getLast()).forEach(node -> node.announce(2, one.name));
    cluster.run(20);
    for (int i = 0; i < 10; i++) {
      clients.forEach(client -> client.writeAsync(ClientFixture.put()).isDone());
    }

    write(2000);
    write(500);

    assertThat(waitMillisAt(99)).isLessThan(60);
    assertThat(farRequests()).as("the detours end with it").isZero();
  }

  @Test
  void aSmallDifferenceMovesClientsSlowly() {
    one.commitNanos = MILLISECONDS.toNanos(27);

    write(1000);
    assertThat(one.requests).hasSizeGreaterThan(700);
    write(30_000);
    write(1000);
    assertThat(one.requests).hasSizeLessThan(200);
  }

  @Test
  void aNodeThatIsSlowInBurstsLosesItsClientsUntilTheBurstsEnd() {
    int served = 0;
    for (int step = 0; step < 800; step++) {
      // Every half second the leader is late too, which makes each client's home overdue.
      long allMillis = step % 10 == 0 ? 38 : 20;
      other.commitNanos = MILLISECONDS.toNanos(allMillis);
      one.commitNanos = MILLISECONDS.toNanos(allMillis + (random.nextBoolean() ? 0 : 12));
      write(50);
      served += step < 400 ? 0 : one.requests.size();
    }
    assertThat(served).as("of 40,000").isLessThan(2000);

    one.commitNanos = other.commitNanos;
    write(30_000);
    write(2000);
    assertThat(one.requests).hasSizeGreaterThan(1400);
  }

  @Test
  void aLoneFollowerSharesItsRegionWithALeaderThatHasRoom() {
    other.kill();
    write(2000);
    assertThat(leader.requests).as("a prompt follower needs no help").isEmpty();

    holdTo(one, 1300);
    write(5000);
    write(10_000);

    assertThat(waitMillisAt(99)).isLessThan(60);
    assertThat(farRequests()).isLessThan(200);
  }

  @Test
  void whatALoneFollowerCannotTakeGoesToTheNextRegionIfTheLeaderIsBusy() {
    other.kill();
    leader.reportLoad(90);
    holdTo(one, 1300);
    write(25_000);

    write(20_000);

    assertThat(leader.requests).isEmpty();
    assertThat(waitMillisAt(99)).isLessThan(150);
    assertThat(one.requests).as("it is kept at work").hasSizeGreaterThan(20 * 800);
  }

  @Test
  void aModestClientOfAnOverloadedClusterWaitsNoLongerThanItsNodeMakesIt() {
    all.forEach(node -> node.commitNanos += MILLISECONDS.toNanos(150));
    all.forEach(node -> node.reportLoad(100));
    cluster.run(100);
    waitsMillis.clear();

    for (int i = 0; i < 500; i++) {
      long start = cluster.nowMillis();
      var _ =
          clients
              .getFirst()
              .writeAsync(ClientFixture.put())
              .thenRun(() -> waitsMillis.add(cluster.nowMillis() - start));
      cluster.run(10);
    }
    cluster.run(300);

    assertThat(waitsMillis).hasSize(500).allMatch(millis -> millis < 300);
  }

  @Test
  void aRegionThatFallsSilentIsLeftAsAWholeAndNotNodeByNode() {
    all.forEach(node -> node.commitNanos += MILLISECONDS.toNanos(80));
    write(3000);
    cluster.run(200);
    far.forEach(node -> node.requests.clear());

    List.of(leader, one, other).forEach(Node::freeze);
    long frozenAt = cluster.nowMillis();
    clients.forEach(client -> client.writeAsync(ClientFixture.put()).isDone());
    while (farRequests() < clients.size() && cluster.nowMillis() < frozenAt + 2000) {
      cluster.run(1);
    }

    assertThat(cluster.nowMillis() - frozenAt).isLessThan(400);
  }

  @Test
  void theFirstNodeOfARegionThatReturnsGetsItsClientsBackAFewAtATime() {
    List.of(leader, one, other).forEach(node -> node.announce(2, ""));
    far.forEach(node -> node.announce(2, "n4"));
    write(5000);

    one.announce(2, "n4");
    write(500);
    assertThat(one.requests).hasSizeBetween(1, 250);

    write(15_000);
    write(500);
    assertThat(one.requests).hasSizeGreaterThan(900);
  }

  @Test
  void aNodeThatComesBackColdGetsOnlyAFewClientsWhileItIsSlow() {
    one.reportLag(500);
    write(2000);
    holdTo(other, 2300);
    one.commitNanos = MILLISECONDS.toNanos(80);
    one.reportLag(0);

    write(10_000);

    assertThat(one.requests).hasSizeLessThan(400);
  }
}
