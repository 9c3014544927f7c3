package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.LogOptions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What relays save the leader, and what their faults cost a commit, in simulated time. The east
 * leads, so an entry takes at least 10 ms to reach a majority. Disks are left out, as they stall at
 * random. Run with {@code -Dfigures=true} to see each case's figures.
 */
class RelayTest {
  private static final Profile SEVEN =
      Profile.reference(7)
          .withInFlightBytes(ConsensusSettings.DEFAULT_IN_FLIGHT_BYTES)
          .withLog(new LogOptions(1 << 20, 1 << 26, 1 << 30));

  /** One in each region, of which the nearer is 80 ms from the east. */
  private static final Profile THREE_FAR_APART =
      Profile.reference(3)
          .withInFlightBytes(ConsensusSettings.DEFAULT_IN_FLIGHT_BYTES)
          .withLog(new LogOptions(1 << 20, 1 << 26, 1 << 30))
          .withDistance(4);

  // Ticks between two writes.
  private static final int SPARSE = 8;
  private static final int DENSE = 2;

  /**
   * The leader's copies of each entry, and how many milliseconds entries took to reach a majority.
   */
  private record Figures(double copies, double median, double p99, double longest) {}

  private static Figures measure(String name, Profile profile, Consumer<Scenario> fault) {
    return measure(name, profile, Long.getLong("seed", 1), fault);
  }

  private static Figures measure(
      String name, Profile profile, long seed, Consumer<Scenario> fault) {
    return measure(name, profile, seed, SPARSE, fault);
  }

  /** Entries are then so close together that the leader splits its replication. */
  private static Figures measureDense(String name, Consumer<Scenario> fault) {
    return measure("dense, " + name, SEVEN, 1, DENSE, fault);
  }

  private static Figures measure(
      String name, Profile profile, long seed, int ticksPerWrite, Consumer<Scenario> fault) {
    var s = new Scenario(profile, seed);
    if (ticksPerWrite == DENSE) {
      s.cluster.machines().forEach(Machine::fitQuickDisk);
    }
    var moved = s.leader().running().service().transferLeadership("east-1");
    s.await("east leads", moved::isDone);
    Machine leader = s.leader();
    run(s, leader, ticksPerWrite, ofSeconds(1));
    fault.accept(s);
    Figures figures = run(s, leader, ticksPerWrite, ofSeconds(Long.getLong("seconds", 4)));
    if (Boolean.getBoolean("figures")) {
      System.out.println(name + ": " + figures);
    }
    return figures;
  }

  /** A tick is a quarter of a millisecond. */
  private static Figures run(Scenario s, Machine leader, int ticksPerWrite, Duration duration) {
    record Sent(long seqno, long at) {}
    var pending = new ArrayDeque<Sent>();
    long[] copies = {0};
    long[] newest = {leader.running().replicaStatus().applied().seqno()};
    s.cluster.setTap(
        (from, to, message) -> {
          if (from.equals(leader) && message instanceof Message.Append append) {
            for (var entry : append.entries()) {
              copies[0] += to.node() == null ? 0 : 1;
              if (entry.lastSeqno() > newest[0]) {
                newest[0] = entry.lastSeqno();
                pending.add(new Sent(newest[0], s.world.now()));
              }
            }
          }
          return true;
        });
    var waits = new ArrayList<Double>();
    long ticks = duration.toMillis() * 4;
    for (long tick = 0; tick < ticks || !pending.isEmpty(); tick++) {
      assertThat(tick).as("all arrive").isLessThan(4 * ticks);
      if (tick < ticks && tick % ticksPerWrite == 0) {
        s.clients.write(leader.running(), List.of(s.clients.newMove()));
      }
      s.run(ofMillis(1).dividedBy(4));
      long held =
          s.cluster.nodes().stream()
              .map(node -> node.replicaStatus().applied().seqno())
              .sorted(Comparator.reverseOrder())
              .toList()
              .get(s.cluster.quorum() - 1);
      while (!pending.isEmpty() && pending.getFirst().seqno() <= held) {
        waits.add((s.world.now() - pending.removeFirst().at()) / (double) World.MS);
      }
    }
    waits.sort(null);
    int n = waits.size();
    return new Figures(
        copies[0] / (double) n, waits.get(n / 2), waits.get(n * 99 / 100), waits.getLast());
  }

  private static Consumer<Scenario> onLongLinks(Consumer<Network.Link> fault) {
    return s -> {
      for (String region : List.of("east", "central", "west")) {
        List<Machine> senders = s.region(region);
        s.network.between(senders, s.cluster.allBut(senders), fault);
      }
    };
  }

  private static Consumer<Scenario> onLinks(String from, String to, Consumer<Network.Link> fault) {
    return s -> s.network.between(s.region(from), s.region(to), fault);
  }

  @Test
  void theLeaderSendsEachEntryOnceAtTheCostOfOneShortHop() {
    Figures hubs = measure("calm", SEVEN, _ -> {});
    Figures none = measure("calm, no hubs", SEVEN.withoutHubs(), _ -> {});

    assertThat(hubs.copies()).isEqualTo(1);
    assertThat(none.copies()).isEqualTo(3);
    assertThat(hubs.p99()).isLessThan(none.p99() + 2);
  }

  @Test
  void denseEntriesGoStraightToTheDecidingRegionAndInBatchesToTheRest() {
    Figures figures = measureDense("calm", _ -> {});

    assertThat(figures.copies()).isBetween(2.9, 3.1);
    assertThat(figures.p99()).isLessThan(13);
  }

  @Test
  void aRareLossDelaysNoCommitOfDenseEntries() {
    Figures figures =
        measureDense("0.05% of messages stall", onLongLinks(link -> link.losePackets(0.0005)));

    assertThat(figures.copies()).isBetween(2.9, 3.1);
    assertThat(figures.p99()).isLessThan(15);
  }

  @Test
  void hubsTakeDenseEntriesOverWhenTheLeadersOwnLongLinksAreSlow() {
    Figures figures =
        measureDense(
            "slow links from the leader", onLinks("east-1", "central", l -> l.throttle(10_000)));

    assertThat(figures.copies()).isLessThan(2);
    assertThat(figures.median()).isLessThan(15);
    assertThat(figures.longest()).isLessThan(150);
  }

  @Test
  void aRareLossDelaysNoCommit() {
    Figures figures =
        measure("0.2% of messages stall", SEVEN, onLongLinks(link -> link.losePackets(0.002)));

    assertThat(figures.copies()).isLessThan(1.05);
    assertThat(figures.p99()).isLessThan(15);
  }

  @Test
  void frequentLossesCostOneRoundTripAndFewCopies() {
    Figures figures =
        measure("10% of messages stall", SEVEN, onLongLinks(link -> link.losePackets(0.1)));

    assertThat(figures.copies()).isLessThan(1.2);
    assertThat(figures.p99()).isLessThan(40);
  }

  @Test
  void onVeryLongLinksNeighboursMendEachOthersLosses() {
    Figures figures =
        measure(
            "80 ms, and 0.5% of messages stall",
            SEVEN.withDistance(4), onLongLinks(link -> link.losePackets(0.005)));

    assertThat(figures.copies()).isLessThan(1.05);
    assertThat(figures.p99()).isLessThan(40 + 20);
  }

  @Test
  void aVoterWithNoNeighbourGetsOneCopyAndALostPacketCostsOneRoundTrip() {
    Figures lossy =
        measure("lone voters, 1% of messages stall", THREE_FAR_APART, afterLosses(0.01));

    assertThat(measure("lone voters, calm", THREE_FAR_APART, _ -> {}).copies()).isEqualTo(2);
    assertThat(lossy.copies()).isLessThan(2.05);
    assertThat(lossy.median()).isLessThan(40 + 5);
    assertThat(lossy.p99()).isLessThan(40 + 80 + 10);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.03})
  void aLossyLinkWithAQueueGetsFewCopies(double loss) {
    Figures figures =
        measure(
            "lone voters, lossy and then slow",
            THREE_FAR_APART,
            afterLosses(loss).andThen(onLongLinks(link -> link.throttle(130_000))));

    assertThat(figures.copies()).isLessThan(2.3);
  }

  @Test
  void aLossyLinkThatIsNearlyFullIsNotSlowedFurther() {
    Figures figures =
        measure(
            "lone voters, lossy and then slow",
            THREE_FAR_APART,
            afterLosses(0.01).andThen(onLongLinks(link -> link.throttle(130_000))));

    assertThat(figures.median()).as("the median wait").isLessThan(40 + 10);
  }

  /** The links go on losing packets, and the leader has had time to notice. */
  private static Consumer<Scenario> afterLosses(double share) {
    return onLongLinks(link -> link.losePackets(share))
        .andThen(s -> run(s, s.leader(), SPARSE, ofSeconds(2)));
  }

  @Test
  void aHubThatStopsIsPassedOverAfterOneTimeout() {
    Figures figures = measure("a hub pauses", SEVEN, s -> s.machine("east-2").running().pause());

    assertThat(figures.copies()).isLessThan(1.1);
    assertThat(figures.longest()).isLessThan(70);
  }

  @ParameterizedTest
  @ValueSource(strings = {"east-2", "central-1"})
  void commitsDoNotWaitForARelayThatIsShortOfTime(String relay) {
    Consumer<Scenario> fault =
        s -> {
          s.ration(s.machine(relay));
          run(s, s.leader(), DENSE, ofSeconds(1));
        };

    assertThat(measure(relay + " is rationed", SEVEN, fault).longest()).isLessThan(18);
    assertThat(measureDense(relay + " is rationed", fault).longest()).isLessThan(18);
  }

  @Test
  void withBothHubsLostTheLeaderServesTheRestItself() {
    Figures figures =
        measure(
            "both hubs die",
            SEVEN,
            s -> List.of("east-2", "east-3").forEach(name -> s.machine(name).kill()));

    assertThat(figures.median()).isLessThan(40);
    assertThat(figures.longest()).isLessThan(150);
  }

  @Test
  void aHubBehindASlowLinkIsTriedEverMoreRarely() {
    Figures figures =
        measure("slow link to a hub", SEVEN, onLinks("east-1", "east-2", l -> l.throttle(10_000)));

    assertThat(figures.median()).isLessThan(15);
    assertThat(figures.longest()).isLessThan(600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"east-2", "central-1"})
  void oneReplicaWhoseLinksAllLagSlowsNoCommit(String name) {
    assertThat(measure(name + " lags", SEVEN, s -> delay(s, name, 15)).median()).isLessThan(15);
  }

  /** With central-1 late too, each commit needs the neighbour that is late in bursts. */
  @Test
  void aNeighbourThatIsOftenLateIsNotLeftToAcknowledgeAtLeisure() {
    var s = new Scenario(SEVEN, 1);
    s.cluster.machines().forEach(Machine::fitQuickDisk);
    s.await("east leads", s.leader().running().service().transferLeadership("east-1")::isDone);
    Machine leader = s.leader();
    delay(s, "central-1", 15);
    var random = new Random(1);
    var seqnos = new ArrayList<Long>();
    long[] waitedMillis = new long[4000];
    for (int millis = 0; millis < waitedMillis.length; millis++) {
      if (millis % 10 == 0) {
        delay(s, "east-2", random.nextInt(4) == 0 ? 0 : 9);
      }
      s.clients.write(leader.running(), List.of(s.clients.newMove()));
      s.run(ofMillis(1));
      var status = leader.running().replicaStatus();
      seqnos.add(status.applied().seqno());
      waitedMillis[millis] = seqnos.stream().filter(n -> n > status.committed().seqno()).count();
    }

    double meanMillis = Arrays.stream(waitedMillis).skip(2000).average().orElseThrow();
    assertThat(meanMillis).as("the floor is 20").isLessThan(21);
  }

  private static void delay(Scenario s, String name, int millis) {
    List<Machine> one = List.of(s.machine(name));
    s.network.between(one, s.cluster.machines(), link -> link.delayBy(millis * World.MS));
    s.network.between(s.cluster.machines(), one, link -> link.delayBy(millis * World.MS));
  }

  @Test
  void hubsThatCannotReachTheOtherRegionsAreBypassed() {
    Consumer<Scenario> cut =
        onLinks("east-2", "central", Network.Link::cut)
            .andThen(onLinks("east-3", "central", Network.Link::cut));
    Figures figures = measure("hubs cut from central", SEVEN, cut);

    assertThat(figures.median()).isLessThan(15);
    assertThat(figures.longest()).isLessThan(150);
  }

  @Test
  void aHubWhoseOwnLinksAreSlowIsBypassed() {
    Figures figures =
        measure(
            "slow links from a hub", SEVEN, onLinks("east-2", "central", l -> l.throttle(10_000)));

    assertThat(figures.median()).isLessThan(15);
    assertThat(figures.longest()).isLessThan(600);
  }

  @Test
  void longLinksThatAreAllTooSlowAreNotChokedByRepeats() {
    Figures figures =
        measure(
            "all long links too slow",
            SEVEN.withInFlightBytes(1 << 16),
            onLongLinks(link -> link.throttle(40_000)));

    assertThat(figures.longest()).isLessThan(400);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLeaderWhoseOwnLinksAreFullSendsFewCopies(long seed) {
    Figures figures =
        measure(
            "the leader's links are too slow",
            SEVEN,
            seed,
            s ->
                s.network.between(
                    s.region("east-1"), s.cluster.machines(), link -> link.throttle(30_000)));

    assertThat(figures.copies()).isLessThan(2);
  }

  @Test
  void aFullWindowDoesNotMultiplyTheLeadersCopies() {
    Figures figures =
        measure(
            "the window is full",
            SEVEN.withInFlightBytes(1 << 14),
            onLinks("east", "central", link -> link.throttle(40_000)));

    assertThat(figures.copies()).isLessThan(2);
  }

  @Test
  void aSlowDiskCausesNoRepeats() {
    Figures figures =
        measure("a hub's disk stalls", SEVEN, s -> s.machine("east-2").stallDisk(true));

    assertThat(figures.copies()).isEqualTo(1);
    assertThat(figures.p99()).isLessThan(15);
  }
}
