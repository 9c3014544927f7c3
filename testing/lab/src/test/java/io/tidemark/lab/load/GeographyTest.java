package io.tidemark.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.RoundTrips;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.wire.v1.NodeStatus;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeographyTest {
  private static final URI URL = URI.create("https://localhost:1");

  /** Seven nodes on real links. */
  private static final ClusterFile CLUSTER =
      new ClusterFile(
          new Inventory(
              new Inventory.Fields(
                  1,
                  "test",
                  null,
                  "ca",
                  "key",
                  new Inventory.KeyFiles("cert", "key"),
                  Stream.of(
                          "east-1",
                          "east-2",
                          "east-3",
                          "central-1",
                          "central-2",
                          "west-1",
                          "west-2")
                      .map(
                          name ->
                              new Inventory.Node(
                                  name, name.split("-", 2)[0], URL, URL, "", Map.of()))
                      .toList(),
                  RoundTrips.REFERENCE)));

  @ParameterizedTest
  @CsvSource({
    "east-1, east, 20",
    "east-1, central, 40",
    "east-1, west, 84",
    "central-2, east, 40",
    "west-1, west, 48",
    "west-1, east, 112"
  })
  void theFloorIsTheTripToTheLeaderPlusItsTripToAMajority(String leader, String bank, int millis) {
    assertThat(Watch.floor(CLUSTER, statusOf(leader, "", ""), Set.of(), bank)).hasMillis(millis);
  }

  @ParameterizedTest
  @CsvSource({"east-.*, '', 48", "'', east-.*, 48", "east-1, '', 20", "(east|west)-.*, '', 20"})
  void onlyVotersThatAreUpMakeThatMajority(String down, String nonVoters, int millis) {
    NodeStatus leader = statusOf("central-1", down, nonVoters);

    assertThat(Watch.floor(CLUSTER, leader, Set.copyOf(CLUSTER.names()), "central"))
        .hasMillis(millis);
  }

  @Test
  void votersThatAreUnheardButAnswerTheDriverDoNotRaiseTheFloor() {
    NodeStatus leader = statusOf("central-1", "east-.*", "");

    assertThat(Watch.floor(CLUSTER, leader, Set.of(), "central")).hasMillis(20);
  }

  @Test
  void theDriverFindsOutForItselfWhichVotersAreDownAndWhenTheyAreBack() {
    NodeStatus leader =
        statusOf("central-1", "east-.*", "").toBuilder().setNode("central-1").build();
    var isEastAway = new AtomicBoolean(true);
    Function<String, Optional<NodeStatus>> ask =
        node ->
            node.startsWith("east") && isEastAway.get()
                ? Optional.empty()
                : Optional.of(leader.toBuilder().setNode(node).build());

    try (var watch = new Watch(CLUSTER, leader, ask)) {
      awaitFloor(watch, 48);
      isEastAway.set(false);
      awaitFloor(watch, 20);
    }
  }

  private static void awaitFloor(Watch watch, int millis) {
    Await.until(
        "a floor of " + millis + " ms",
        Duration.ofMinutes(1),
        () -> watch.floorNanos("central") == Duration.ofMillis(millis).toNanos());
  }

  private static NodeStatus statusOf(String leader, String down, String nonVoters) {
    NodeStatus.Builder status = NodeStatus.newBuilder().setLeader(leader);
    for (Inventory.Node node : CLUSTER.nodes()) {
      status
          .addReplicasBuilder()
          .setName(node.name())
          .setRegion(node.region())
          .setReachable(!node.name().matches(down))
          .setNonVoter(node.name().matches(nonVoters));
    }
    return status.build();
  }

  @Test
  void onRealLinksNoBankGetsTheFloorOfARegionThatHasNoDriver() {
    assertThat(Placement.ALONE.bankRegions(CLUSTER)).containsExactly("east");
    assertThat(new Placement(List.of("west", "central"), 0).bankRegions(CLUSTER))
        .containsExactly("central", "west");
  }

  @Test
  void everyBankHasOneDriverAndThatIsInItsRegion() {
    List<String> drivers = List.of("east", "central", "east", "west");
    var population = new Population(new Traffic(), CLUSTER.regions());
    List<List<Integer>> banks =
        IntStream.range(0, 4).mapToObj(i -> new Placement(drivers, i).banks(population)).toList();

    assertThat(banks.stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(population.allBanks());
    for (int i = 0; i < 4; i++) {
      assertThat(banks.get(i))
          .hasSize(45)
          .extracting(population::region)
          .containsOnly(drivers.get(i));
    }
  }
}
