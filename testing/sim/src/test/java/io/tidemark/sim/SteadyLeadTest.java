package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.known.KnownIssue;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move costs a pause and a cold leader, so the lead stays unless another place is better. */
class SteadyLeadTest {
  private static Scenario settled(Profile profile) {
    var s = new Scenario(profile, 1);
    s.run(ofSeconds(10)); // A new leader is excused for this long.
    return s;
  }

  /** Every few seconds, its host withholds two thirds of the time for 0.3 s. */
  private static void withholdInBursts(Scenario s, Machine machine) {
    s.world.after(
        s.world.millis(1500, 3500),
        () -> {
          for (int i = 0; i < 10; i++) {
            pauseAt(s, machine, 30 * i, 20);
          }
          withholdInBursts(s, machine);
        });
  }

  private static void pauseAt(Scenario s, Machine machine, int afterMillis, int forMillis) {
    s.world.after(afterMillis * World.MS, machine.running()::pause);
    s.world.after((afterMillis + forMillis) * World.MS, machine.running()::resume);
  }

  private static void write(Scenario s, Machine at, int count) {
    for (int i = 0; i < count; i++) {
      var move = s.clients.newMove().as(false, 0, Bank.Kind.PLAIN);
      var _ = s.clients.write(at.running(), List.of(move));
    }
  }

  @Test
  void theLeadStaysWhereEveryHostWithholdsTimeInBursts() {
    Scenario s = settled(Profile.reference(7));
    s.allBut(s.leader()).forEach(machine -> withholdInBursts(s, machine));
    s.run(ofSeconds(4));
    long term = s.term();

    withholdInBursts(s, s.leader());
    s.run(ofSeconds(20));

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void aLeaderThatIsStarvedForGoodStillLeavesForSuchAHost() {
    Scenario s = settled(Profile.reference(7));
    Machine old = s.leader();
    s.allBut(old).forEach(machine -> withholdInBursts(s, machine));
    s.run(ofSeconds(3));

    s.ration(old);

    assertThat(s.leaderAmong(s.allBut(old))).isIn(s.region("east"));
  }

  @Test
  void aStarvedLeaderLeavesWithinASecondThoughEveryHostIsShaky() {
    Scenario s = settled(Profile.reference(7));
    Machine old = s.leader();
    for (int i = 0; i < 150; i++) {
      for (Machine shaky : s.allBut(old)) {
        pauseAt(s, shaky, 100 * i, 12);
      }
    }
    s.run(ofSeconds(8));

    s.ration(old);

    assertThat(s.await("a successor", () -> s.allBut(old).stream().anyMatch(Scenario::inOffice)))
        .isLessThan(ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderOnAShakyHostLeavesOnlyForASteadyNeighbour(boolean neighboursAreShaky) {
    Scenario s = settled(Profile.reference(7));
    Machine old = s.leader();
    long term = s.term();

    for (Machine shaky : neighboursAreShaky ? s.region("east") : List.of(old)) {
      for (int i = 0; i < 200; i++) {
        pauseAt(s, shaky, 100 * i, 12);
      }
    }
    s.run(ofSeconds(20));

    assertThat(s.leader()).isIn(s.region("east"));
    assertThat(s.term()).isEqualTo(neighboursAreShaky ? term : term + 1);
  }

  @Test
  void underLoadALeaderLeavesAHostThatWithholdsAThirdOnceAndForTheCalmNeighbour() {
    Scenario s = settled(Profile.reference(7));
    var _ = new Traffic(s, 100);
    long terms = s.count("leads");
    Machine old = s.leader();
    List<Machine> neighbours = s.region("east").stream().filter(m -> !m.equals(old)).toList();

    for (int i = 0; i < 1000; i++) {
      pauseAt(s, old, 60 * i, 20);
      pauseAt(s, neighbours.getFirst(), 60 * i, 10);
    }
    s.run(ofSeconds(10));
    assertThat(s.leader()).isEqualTo(neighbours.getLast());

    s.run(ofMinutes(2));
    assertThat(s.count("leads")).isEqualTo(terms + 1);
  }

  @Test
  void aStarvedLeaderWhoseNeighboursAreSlowTooLeavesItsRegionForGood() {
    Scenario s = settled(Profile.reference(7));
    var _ = new Traffic(s, 100);
    long terms = s.count("leads");

    for (Machine starved : s.region("east")) {
      for (int i = 0; i < 500; i++) {
        pauseAt(s, starved, 30 * i, 20);
      }
    }
    s.run(ofMinutes(2));

    assertThat(s.leader()).isIn(s.region("central"));
    assertThat(s.count("leads")).isEqualTo(terms + 1);
  }

  @ParameterizedTest
  @CsvSource({"central-1, central", "west-1, east"})
  void underLoadTheLeadReturnsToTheLargestRegionOnlyFromAfar(String chosen, String region) {
    Scenario s = settled(Profile.reference(7));
    var _ = s.leader().running().service().transferLeadership(chosen);
    s.run(ofSeconds(290)); // That transfer holds the lead there for 300.
    var _ = new Traffic(s, 100);

    s.run(ofSeconds(40));

    assertThat(s.leader()).isIn(s.region(region));
  }

  @Test
  void theLeadStaysWhileItsEngineIsBehindButMoves() {
    Scenario s = settled(Profile.reference(3).withWindow(new WindowLimits(1000, 1 << 30, 64)));
    long term = s.term();
    Machine leader = s.leader();
    leader.stallEngine(true);

    for (int turn = 0; turn < 12; turn++) {
      var _ = leader.running().storage().store().drain();
      write(s, leader, 700);
      for (int i = 0; i < 80; i++) {
        s.run(ofMillis(10));
        for (Machine follower : s.allBut(leader)) {
          var _ = follower.running().storage().store().drain();
        }
      }
    }

    assertThat(s.term()).isEqualTo(term);
    assertThat(s.limitedBy(leader)).contains("its own storage engine");
  }

  @Test
  void theLeadDoesNotGoRoundWhileALoadFillsEveryLinkBetweenRegions() {
    assertThat(movesWhileALoadFillsTheLinks(ofMinutes(1))).isLessThanOrEqualTo(1);
  }

  @Test
  @KnownIssue(
      value = "A leader with no neighbour takes a load that fills its links for a fault",
      failsWith = "needless moves")
  void theLeadStaysWhileALoadFillsEveryLinkBetweenRegions() {
    assertThat(movesWhileALoadFillsTheLinks(ofSeconds(10))).as("needless moves").isZero();
  }

  private static long movesWhileALoadFillsTheLinks(Duration duration) {
    Scenario s = settled(Profile.reference(3).withInFlightBytes(1 << 16));
    long terms = s.count("leads");
    s.network.between(s.allBut(), s.allBut(), link -> link.throttle(20_000));

    s.clients.start(3 * World.MS);
    s.run(duration);
    return s.count("leads") - terms;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ofTwoNeighboursTheSteadierSucceedsALostLeader(int shaky) {
    Scenario s = settled(Profile.reference(7));
    Machine old = s.leader();
    List<Machine> neighbours = s.region("east").stream().filter(m -> !m.equals(old)).toList();
    for (int i = 0; i < 30; i++) {
      pauseAt(s, neighbours.get(shaky), 100 * i, 12);
    }
    s.run(ofSeconds(3));

    old.kill();

    assertThat(s.leaderAmong(s.allBut(old))).isEqualTo(neighbours.get(1 - shaky));
  }

  @Test
  void theLeadStaysThroughAnImportInWhichTheEnginesFallBehindByTurns() {
    Scenario s = settled(Profile.reference(3).withWindow(new WindowLimits(1000, 1 << 30, 64)));
    long term = s.term();
    Machine leader = s.leader();
    List<Machine> turns = List.of(s.allBut(leader).getFirst(), leader);

    for (int turn = 0; turn < 4; turn++) {
      Machine behind = turns.get(turn % 2);
      behind.stallEngine(true);
      write(s, leader, 700);
      s.run(ofSeconds(4));
      behind.stallEngine(false);
      s.run(ofSeconds(2));
    }

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void theLeadStaysWhileEveryNodeIsOfferedMoreThanItCanRun() {
    Scenario s = settled(Profile.reference(3));
    long term = s.term();
    s.cluster.machines().forEach(machine -> machine.slowRuns(20 * World.MS));

    for (int second = 0; second < 10; second++) {
      s.cluster.machines().forEach(machine -> write(s, machine, 200));
      s.run(ofSeconds(1));
    }

    assertThat(s.clients.attempts()).filteredOn(Attempt::over).hasSizeBetween(100, 5000);
    assertThat(s.term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16})
  void theLeadStaysInOneOfTwoEquallyNearRegionsThoughItsLoadDelaysItsMessages(int delayMillis) {
    Scenario s = settled(Profile.reference(3)); // East and central are each other's majority.
    long term = s.term();
    Machine leader = s.leader();

    s.network.between(List.of(leader), s.allBut(leader), l -> l.delayBy(delayMillis * World.MS));
    s.run(ofSeconds(20));

    assertThat(s.term()).isEqualTo(term);
  }
}
