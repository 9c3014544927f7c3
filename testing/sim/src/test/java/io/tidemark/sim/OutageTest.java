package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.read.ReadView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How long planned steps and overlapping faults keep clients waiting, in simulated time. */
class OutageTest {
  private static final Duration ROUND = ofMillis(10);

  /** Writes at one node in each round, and keeps the longest time without a Committed answer. */
  private static final class Traffic {
    private final Scenario s;
    private final Machine at;
    private final Write.Wait wait;
    private final List<Attempt> open = new ArrayList<>();
    private long committedAtNanos;
    private long longestGapNanos;

    Traffic(Scenario s, Machine at, Write.Wait wait) {
      this.s = s;
      this.at = at;
      this.wait = wait;
      committedAtNanos = s.world.now();
    }

    void run(Duration duration) {
      for (long round = duration.dividedBy(ROUND); round > 0; round--) {
        List<Bank.Move> moves = Stream.generate(s.clients::newMove).limit(10).toList();
        open.addAll(s.clients.write(at.running(), moves, wait));
        s.run(ROUND);
        longestGapNanos = Math.max(longestGapNanos, s.world.now() - committedAtNanos);
        if (open.stream().anyMatch(each -> each.status() == TxStatus.COMMITTED)) {
          committedAtNanos = s.world.now();
        }
        open.removeIf(Attempt::over);
      }
    }

    Duration longestGap() {
      return Duration.ofNanos(longestGapNanos);
    }
  }

  @Test
  void aLeaderThatDiesWhileAFollowerCatchesUpStopsCommitsForUnderASecond() {
    var s = new Scenario(7);
    Machine leader = s.leader();
    Machine behind = s.allBut(leader).getFirst();
    var traffic = new Traffic(s, s.allBut(leader).getLast(), Write.Wait.FINAL);
    behind.kill();
    traffic.run(ofSeconds(4));
    TxId missed = leader.running().replicaStatus().committed();
    behind.start();
    traffic.run(ofMillis(50));
    assertThat(behind.running().replicaStatus().applied()).isLessThan(missed);

    leader.kill();
    traffic.run(ofSeconds(3));

    assertThat(traffic.longestGap()).isLessThan(ofSeconds(1));
  }

  @Test
  void commitsResumeSoonAfterEveryNodeIsBackFromAPowerCut() {
    var s = new Scenario(7);
    Machine writer = s.allBut(s.leader()).getLast();
    new Traffic(s, writer, Write.Wait.FINAL).run(ofSeconds(1));
    s.cluster.machines().forEach(Machine::powerOff);
    s.cluster.machines().forEach(Machine::start);

    var traffic = new Traffic(s, writer, Write.Wait.FINAL);
    traffic.run(ofSeconds(4));

    assertThat(traffic.longestGap()).isLessThan(ofSeconds(2));
  }

  @Test
  void handOversStopCommitsOnlyForMoments() {
    var s = new Scenario(7);
    Machine writer = s.allBut(s.leader()).getLast();
    var traffic = new Traffic(s, writer, Write.Wait.FINAL);

    for (Machine next : s.allBut(s.leader())) {
      var transfer = s.leader().running().service().transferLeadership(next.name());
      traffic.run(ofSeconds(1));
      assertThat(transfer).isCompletedWithValue(next.name());
    }

    assertThat(traffic.longestGap()).isLessThan(ofMillis(500));
  }

  @Test
  void starvedNodesGoOnCommitting() {
    assertGapsWhileStarvedAreUnder(ofSeconds(2), _ -> {});
  }

  @Test
  void starvedNodesGoOnCommittingThroughAHandOver() {
    assertGapsWhileStarvedAreUnder(
        ofSeconds(2),
        s -> {
          Machine leader = leaderWithOrWithoutLease(s);
          String next = s.allBut(leader).getFirst().name();
          var _ = leader.running().service().transferLeadership(next);
        });
  }

  /** They cannot tell a dead peer from one that waits for a processor. */
  @Test
  void starvedNodesCommitAgainWithinSecondsOfTheLeadersRestart() {
    Consumer<Scenario> restart =
        s -> {
          Machine leader = leaderWithOrWithoutLease(s);
          leader.kill();
          leader.start();
        };
    List<Duration> gaps =
        LongStream.rangeClosed(1, 30)
            .mapToObj(seed -> longestGapWhileStarved(seed, restart))
            .sorted()
            .toList();

    assertThat(gaps.get(gaps.size() / 2)).as("the median gap").isLessThan(ofMillis(3500));
    assertThat(gaps.getLast()).as("the longest gap").isLessThan(ofSeconds(8));
  }

  /** Such a leader gives IDs without a lease. Here those IDs are Invalid before they are given. */
  @Test
  void aStarvedLeaderThatHasBeenDeposedTellsNoOutcome() {
    var s = new Scenario(3);
    Machine old = s.leader();
    Node node = old.running();
    node.pause();
    s.run(ofMillis(200));
    node.resume();
    s.run(ofMillis(50));
    node.pause();
    s.isolate(old);
    s.commit(s.leaderAmong(s.allBut(old)));
    TxId before = node.replicaStatus().applied();

    node.resume();
    s.run(ofMillis(5));
    Attempt late = s.clients.write(node);
    s.await("it gives an ID", () -> node.replicaStatus().applied().compareTo(before) > 0);
    s.healAndSettle();

    assertThat(late.status()).isEqualTo(TxStatus.COMMITTED);
    assertThat(late.id().term()).isGreaterThan(before.term());
  }

  @Test
  void starvedNodesKeepTheContractWhileLeadersAreCutOffAndHandOver() {
    for (long seed = 1; seed <= 10; seed++) {
      var s = new Scenario(Profile.reference(seed % 2 == 0 ? 3 : 5), seed);
      s.cluster.machines().forEach(machine -> starve(s, machine, 500));
      s.clients.startAllKinds(20 * World.MS);

      for (int round = 0; round < 6; round++) {
        s.await("a leader", () -> s.cluster.nodes().stream().anyMatch(OutageTest::leads));
        Machine leader = leaderWithOrWithoutLease(s);
        if (s.world.chance(0.5)) {
          String next = s.world.pick(s.allBut(leader)).name();
          var _ = leader.running().service().transferLeadership(next);
        }
        s.run(Duration.ofNanos(s.world.millis(0, 1000)));
        s.isolate(leader);
        s.run(Duration.ofNanos(s.world.millis(300, 4000)));
        s.cluster.heal(s.cluster.machines());
        s.run(ofSeconds(2));
      }

      assertThat(s.clients.attempts()).anyMatch(each -> each.status() == TxStatus.COMMITTED);
    }
  }

  @Test
  void nodesThatAreAllStarvedAlikeKeepTheirLeader() {
    var s = new Scenario(3);
    long term = s.term();
    s.cluster.machines().forEach(machine -> starve(s, machine, 700));

    s.run(ofSeconds(60));

    assertThat(s.cluster.nodes())
        .extracting(node -> node.replicaStatus().term())
        .containsOnly(term);
  }

  private static void assertGapsWhileStarvedAreUnder(Duration limit, Consumer<Scenario> step) {
    for (long seed = 1; seed <= 30; seed++) {
      assertThat(longestGapWhileStarved(seed, step))
          .as("the longest gap of seed %d", seed)
          .isLessThan(limit);
    }
  }

  /** A wait for a lease would stop the traffic, and put the step at a kind moment. */
  private static Machine leaderWithOrWithoutLease(Scenario s) {
    return s.cluster.nodes().stream().filter(OutageTest::leads).findFirst().orElseThrow().machine();
  }

  private static boolean leads(Node node) {
    return node.replicaStatus().leading();
  }

  private static Duration longestGapWhileStarved(long seed, Consumer<Scenario> step) {
    var s = new Scenario(Profile.reference(3), seed);
    Machine writer = s.allBut(s.leader()).getLast();
    s.cluster.machines().forEach(machine -> starve(s, machine, 500));
    var traffic = new Traffic(s, writer, Write.Wait.FINAL);
    traffic.run(ofSeconds(1));
    step.accept(s);
    traffic.run(ofSeconds(10));
    return traffic.longestGap();
  }

  /** From now on its process runs for 50 ms at a time, and waits at least half of this between. */
  private static void starve(Scenario s, Machine machine, double longestWaitMillis) {
    Node node = machine.running();
    node.pause();
    s.world.after(
        s.world.millis(longestWaitMillis / 2, longestWaitMillis),
        () -> {
          node.resume();
          s.world.after(50 * World.MS, () -> starve(s, machine, longestWaitMillis));
        });
  }

  @Test
  void aRestartedFollowerServesAsSoonAsItHasCaughtUp() {
    var s = new Scenario(3);
    Machine follower = s.allBut(s.leader()).getLast();
    var traffic = new Traffic(s, s.leader(), Write.Wait.FINAL);
    traffic.run(ofSeconds(1));
    follower.kill();
    traffic.run(ofSeconds(2));
    TxId missed = s.leader().running().replicaStatus().committed();

    follower.start();
    traffic.run(ofSeconds(1));

    assertThat(s.read(follower, ReadView.COMMITTED, null).version()).isGreaterThanOrEqualTo(missed);
  }

  @Test
  void everyWriteThatWasToldPendingAmidGreyFaultsIsToldItsEnd() {
    var s = new Scenario(7);
    Machine writer = s.allBut(s.leader()).getLast();
    var traffic = new Traffic(s, writer, Write.Wait.PENDING);
    List<Consumer<Machine>> faults =
        List.of(
            leader -> leader.slowSyncs(100 * World.MS),
            leader -> leader.fillDisk(true),
            _ -> s.network.setWeather(new Network.Weather(0.02, 0, 0, World.MS)),
            _ -> s.network.between(s.allBut(writer), List.of(writer), Network.Link::cut),
            leader -> s.network.link(leader, writer).cut());

    for (Consumer<Machine> fault : faults) {
      traffic.run(ofMillis(500));
      fault.accept(s.leader());
      traffic.run(ofMillis(2500));
      s.network.setWeather(Network.Weather.CALM);
      s.cluster.heal(s.cluster.machines());
    }

    s.await("every answer", () -> traffic.open.stream().allMatch(Attempt::over));
    assertThat(s.clients.attempts())
        .filteredOn(each -> each.status() != null)
        .isNotEmpty()
        .allMatch(each -> each.status() != TxStatus.PENDING);
  }
}
