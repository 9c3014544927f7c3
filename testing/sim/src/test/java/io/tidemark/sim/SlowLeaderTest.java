package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxStatus;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that works, but slowly, hands over to a member that is not slow, and loses no write. */
class SlowLeaderTest {
  private static Scenario settled(int voters) {
    var s = new Scenario(voters);
    s.run(ofSeconds(10)); // A new leader is excused for this long.
    s.clients.start(10 * World.MS);
    return s;
  }

  private static void narrowLinks(Scenario s, Machine from) {
    s.network.between(List.of(from), s.allBut(from), link -> link.throttle(8_000));
  }

  private static void writeSteadily(Scenario s, Machine at) {
    writeSteadily(s, at, 1);
  }

  private static void writeSteadily(Scenario s, Machine at, int gapMillis) {
    var move = s.clients.newMove().as(false, 0, Bank.Kind.PLAIN);
    var _ = s.clients.write(at.running(), List.of(move));
    s.world.after(gapMillis * World.MS, () -> writeSteadily(s, at, gapMillis));
  }

  /** From now on its process runs for 20 ms in every 100. */
  private static void starve(Scenario s, Machine machine) {
    machine.running().pause();
    s.world.after(80 * World.MS, machine.running()::resume);
    s.world.after(100 * World.MS, () -> starve(s, machine));
  }

  private static Duration timeToHandOver(int voters, BiConsumer<Scenario, Machine> fault) {
    Scenario s = settled(voters);
    Machine slow = s.leader();
    fault.accept(s, slow);

    Duration took =
        s.await("another leader", () -> s.allBut(slow).stream().anyMatch(Scenario::inOffice));

    long term = s.term();
    s.run(ofSeconds(20));
    assertThat(s.term()).isEqualTo(term);
    assertThat(s.clients.attempts()).extracting(Attempt::status).doesNotContain(TxStatus.INVALID);
    return took;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderOnANarrowLinkHandsOver(int voters) {
    assertThat(timeToHandOver(voters, SlowLeaderTest::narrowLinks)).isLessThan(ofSeconds(12));
  }

  @Test
  void aLeaderWhoseLinkCollapsesHandsOverBeforeItHasABacklog() {
    assertHandsOver(1, 10_000, 2);
  }

  @ParameterizedTest
  @CsvSource({"2000, 2", "8000, 3"})
  void aLeaderWhoseLinkCollapsesUnderLightTrafficHandsOver(int bytesPerSecond, int limitSeconds) {
    assertHandsOver(5, bytesPerSecond, limitSeconds);
  }

  private static void assertHandsOver(int writeGapMillis, int bytesPerSecond, int limitSeconds) {
    var s = new Scenario(7);
    s.run(ofSeconds(5));
    Machine old = s.leader();
    writeSteadily(s, s.allBut(old).getFirst(), writeGapMillis);
    s.run(ofSeconds(5));

    s.network.between(List.of(old), s.allBut(old), link -> link.throttle(bytesPerSecond));
    Duration took =
        s.await("another leader", () -> s.allBut(old).stream().anyMatch(Scenario::inOffice));

    assertThat(took).as("the time to the hand-over").isLessThan(ofSeconds(limitSeconds));
    s.run(ofSeconds(2));
    assertThat(s.clients.attempts()).extracting(Attempt::status).doesNotContain(TxStatus.INVALID);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLeaderHandsOverIfTheProposalsOfAllItsNeighboursQueue(int narrowNeighbours) {
    var s = new Scenario(7);
    s.run(ofSeconds(7));
    Machine old = s.leader();
    List<Machine> neighbours = s.region("east").stream().filter(m -> !m.equals(old)).toList();
    neighbours.forEach(neighbour -> writeSteadily(s, neighbour));
    s.run(ofSeconds(2));

    s.network.between(
        neighbours.subList(0, narrowNeighbours), List.of(old), l -> l.throttleProposals(20_000));
    s.run(ofSeconds(1));

    assertThat(Scenario.inOffice(old)).isEqualTo(narrowNeighbours < neighbours.size());
  }

  @Test
  void aLeaderStaysIfOnlyTheLinksOutOfItsRegionCollapse() {
    Scenario s = settled(7);
    long term = s.term();
    List<Machine> home = s.region(s.leader().name().replaceAll("-.*", ""));
    s.network.between(home, s.cluster.allBut(home), link -> link.throttle(1_000));

    s.run(ofSeconds(3));

    assertThat(s.term()).isEqualTo(term);
    assertThat(s.leader().running().replica().report().writable()).isTrue();
  }

  @Test
  void aLeaderWithASlowDiskHandsOver() {
    assertThat(timeToHandOver(5, (_, leader) -> leader.slowSyncs(200 * World.MS)))
        .isLessThan(ofSeconds(8));
  }

  @Test
  void aLeaderThatIsShortOfAProcessorHandsOver() {
    assertThat(timeToHandOver(5, SlowLeaderTest::starve)).isLessThan(ofSeconds(5));
  }

  @Test
  void aLeaderThatIsPausedOftenButBrieflyHandsOverOnceWithinASecond() {
    assertThat(timeToHandOver(7, Scenario::ration)).isLessThan(ofSeconds(1));
  }

  @Test
  void aLeaderStaysAfterOneLongPause() {
    Scenario s = settled(5);
    long term = s.term();
    Node leader = s.leader().running();
    leader.pause();
    s.world.after(200 * World.MS, leader::resume);

    s.run(ofSeconds(5));

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void aLeaderStaysIfMostOfItsFollowersAreAsShortOfTime() {
    Scenario s = settled(5);
    long term = s.term();
    Machine spared = s.allBut(s.leader()).getLast();
    s.allBut(spared).forEach(machine -> s.ration(machine));

    s.run(ofSeconds(10));

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void aFollowerWithColdCachesWarnsItsClientsOffUntilTheyAreFilled() {
    Scenario s = settled(3);
    Machine cold = s.allBut(s.leader()).getFirst();

    cold.folder().engine().setWarmingUp(true);
    assertThat(cold.running().service().lagNanos()).isGreaterThan(40 * World.MS);

    cold.folder().engine().setWarmingUp(false);
    assertThat(cold.running().service().lagNanos()).isLessThan(20 * World.MS);
  }

  @Test
  void aFollowerThatIsShortOfTimeTellsItsClientsAndIsPassedOverInAnElection() {
    Scenario s = settled(7);
    Machine old = s.leader();
    for (Machine rationed : s.region("east").stream().filter(m -> !m.equals(old)).toList()) {
      assertThat(rationed.running().service().lagNanos()).isLessThan(20 * World.MS);
      s.ration(rationed);
      s.run(ofSeconds(1));
      assertThat(rationed.running().service().lagNanos()).isGreaterThan(50 * World.MS);
    }

    old.kill();
    s.await("another leader", () -> s.allBut(old).stream().anyMatch(Scenario::inOffice));

    assertThat(s.leader()).isNotIn(s.region("east"));
  }

  @Test
  void aLeaderStaysAndNamesItsDiskIfEveryDiskIsSlow() {
    Scenario s = settled(3);
    long term = s.term();
    s.cluster.machines().forEach(machine -> machine.slowSyncs(200 * World.MS));

    s.run(ofSeconds(20));

    assertThat(s.term()).isEqualTo(term);
    assertThat(s.limitedBy(s.leader())).contains("its own disk");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLeaderWhoseEngineFallsBehindHandsOverUnlessAFollowersDoesToo(int slowFollowers) {
    var s = new Scenario(Profile.reference(5).withWindow(new WindowLimits(1000, 1 << 30, 64)), 1);
    s.run(ofSeconds(10));
    Machine old = s.leader();
    old.stallEngine(true);
    s.allBut(old).subList(0, slowFollowers).forEach(machine -> machine.stallEngine(true));
    for (int i = 0; i < 700; i++) {
      s.write(old, s.clients.newMove().as(false, 0, Bank.Kind.PLAIN));
    }

    s.run(ofSeconds(5));

    assertThat(s.leader().equals(old)).isEqualTo(slowFollowers > 0);
    assertThat(s.limitedBy(old).contains("its own storage engine")).isEqualTo(slowFollowers > 0);
  }

  @Test
  void anOperatorsHandOverWorksThoughNoFollowerCanCatchUp() {
    var s = new Scenario(3);
    Machine old = s.leader();
    Machine next = s.allBut(old).getLast();
    s.clients.start(10 * World.MS);
    narrowLinks(s, old);
    s.run(ofSeconds(4));

    var transfer = old.running().service().transferLeadership(next.name());
    s.await("an answer", transfer::isDone);

    assertThat(transfer).isCompletedWithValue(next.name());
  }
}
