package io.tidemark.cli.slowness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidemark.wire.v1.Vitals;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** Each test spoils the vitals of a healthy cluster of five, which e1 leads. */
class DiagnosisTest {
  private static final Map<String, String> REGIONS =
      Map.of("e1", "east", "e2", "east", "c1", "central", "w1", "west", "w2", "west");
  private static final Diagnosis.HotKey KEY = new Diagnosis.HotKey("t", "k", List.of("p"));

  private final Map<String, Vitals.Builder> nodes =
      new TreeMap<>(Maps.toMap(REGIONS.keySet(), DiagnosisTest::healthy));

  @Test
  void aHealthyClusterHasNoCauseEvenIfItIsBusyAndLosesSomeRaces() {
    assertThat(causes()).isEmpty();

    node("e1").setBusyPercent(99).setCrowdedPercent(50).setLostRacesPerS(100);
    hold("e1", "execution", 40);
    node("e1").addSendersBuilder().setName("largest").setWaiting(290);
    assertThat(causes()).isEmpty();
    assertThat(Diagnosis.of(Map.of(), REGIONS, null)).isEmpty();
  }

  @Test
  void aNodeThatStandsStillIsNotAlsoBlamedOnItsDiskItsLinksOrItsLargestBank() {
    node("w1").setPausedPercent(60).setSyncMicros(90_000);
    slow((a, _) -> a.equals("w1"));
    flood("w1");

    assertThat(causes()).containsExactly("processor w1");
  }

  @Test
  void aNodeWhoseCoresOthersTakeIsNamed() {
    node("c1").setCrowdedPercent(60);
    hold("c1", "execution", 5000);
    slow((a, _) -> a.equals("c1"));

    assertThat(causes()).containsExactly("processor c1");
  }

  @Test
  void aDiskIsSlowBesideQuickerOnesOrByAnyStandard() {
    nodes.values().forEach(node -> node.setSyncMicros(12_000));
    assertThat(causes()).isEmpty();

    nodes.values().forEach(node -> node.setSyncMicros(60_000));
    assertThat(causes()).hasSize(5);

    nodes.values().forEach(node -> node.setSyncMicros(1000));
    node("e2").setSyncMicros(12_000);
    node("w2").setSyncMicros(0).setDiskStalled(true);
    assertThat(causes()).containsExactly("disk e2", "disk w2");
  }

  @Test
  void queuesBehindASlowLeaderAreNoFurtherCause() {
    node("e1").setSyncMicros(400_000);
    flood("w1");
    hold("c1", "credit", 5000);

    assertThat(causes()).containsExactly("disk e1");
  }

  @Test
  void slowLinksAreNamedByWhatTheyShare() {
    slow((a, _) -> a.equals("w1"));
    assertThat(causes()).containsExactly("link w1");

    slow((a, b) -> a.startsWith("e") && b.startsWith("w"));
    assertThat(causes()).containsExactly("link east west");

    slow((a, b) -> a.equals("c1") && b.equals("w2"));
    assertThat(causes()).containsExactly("link c1 w2");
  }

  @Test
  void aNodeOfAnEarlierReleaseIsJudgedByItsPeersRoundTrips() {
    slow((a, _) -> a.equals("w1"));
    nodes.remove("w1");

    assertThat(judge())
        .extracting(Cause::text)
        .singleElement()
        .asString()
        .startsWith("w1's link or processor");

    slow((a, b) -> a.equals("w1") && b.equals("c1"));
    assertThat(judge().getFirst().text())
        .startsWith("the link between c1 and w1, or w1's processor");
  }

  @Test
  void aHotKeyIsNamedWhenItsLosersWaitHoweverLargeTheOtherTraffic() {
    node("e1").setLostRacesPerS(100);
    hold("w1", "reruns", 500);

    assertThat(causes()).containsExactly("hot_key t k");
  }

  @Test
  void aHotKeyIsNamedWhenItsTransactionsTakeTurnsAndLoseNoRaces() {
    hold("e1", "conflicts", 2);
    assertThat(causes()).isEmpty();

    hold("w1", "conflicts", 13);
    assertThat(causes()).containsExactly("hot_key t k");
  }

  @Test
  void aHotKeyThatHoldsFewOfANodesWritesHidesNoFloodThere() {
    flood("w1");
    hold("w1", "conflicts", 13);
    assertThat(causes()).containsExactly("hot_key t k", "flood alder");

    node("e1").setLostRacesPerS(100);
    hold("w1", "reruns", 20);
    assertThat(causes()).containsExactly("hot_key t k", "flood alder");
  }

  @Test
  void aBankWhoseQueueComesFromAHotKeyIsNoFlood() {
    flood("w1");
    hold("w1", "conflicts", 1500);
    flood("w2");
    hold("w2", "reruns", 20);
    node("e1").setLostRacesPerS(9000);

    assertThat(causes()).containsExactly("hot_key t k");
  }

  @Test
  void aFloodIsOneSendersQueueAndAFullNodeIsEverybodys() {
    flood("w1");
    flood("w2");
    assertThat(causes()).containsExactly("flood alder");

    nodes.put("w2", healthy("w2"));
    nodes.put("w1", healthy("w1").setBusyPercent(97).setWaiting(2000));
    node("w1").addSendersBuilder().setName("alder").setWaiting(700);
    hold("w1", "execution", 1900);
    assertThat(causes()).containsExactly("processor w1");

    node("w1").setBusyPercent(30);
    assertThat(causes()).containsExactly("gate w1");
  }

  @Test
  void theLargestBankIsNoFloodWhileAllWaitAsLong() {
    nodes.values().forEach(node -> node.setWaiting(2000));
    flood("w1");

    assertThat(causes()).containsExactly("gate w1");
  }

  @Test
  void aSenderWhoIsShedFloodsButOneWhoSendsNonsenseDoesNot() {
    node("c1").addSendersBuilder().setName("alder").setRefusalsPerS(3000);
    assertThat(causes()).isEmpty();

    node("c1").addGatesBuilder().setGate("memory").setRefusalsPerS(3000);
    assertThat(causes()).containsExactly("flood alder");
  }

  private static Vitals.Builder healthy(String name) {
    Vitals.Builder node =
        Vitals.newBuilder()
            .setLeads(name.equals("e1"))
            .setBusyPercent(50)
            .setPausedPercent(2)
            .setCrowdedPercent(10)
            .setSyncMicros(1000)
            .setCommitsPerS(10_000)
            .setWaiting(300);
    for (String peer : REGIONS.keySet()) {
      long usual = peer.charAt(0) == name.charAt(0) ? 300 : 60_000;
      if (!peer.equals(name)) {
        node.addLinksBuilder().setPeer(peer).setUsualMicros(usual).setRoundTripMicros(usual + 4000);
      }
    }
    return node;
  }

  /** Slows these links both ways, and mends all others. */
  private void slow(BiPredicate<String, String> which) {
    nodes.forEach(
        (name, node) -> {
          for (Vitals.Link.Builder link : node.getLinksBuilderList()) {
            boolean isSlow = which.test(name, link.getPeer()) || which.test(link.getPeer(), name);
            link.setRoundTripMicros(link.getUsualMicros() + (isSlow ? 100_000 : 0));
          }
        });
  }

  private void flood(String name) {
    node(name)
        .setWaiting(2000)
        .addSendersBuilder()
        .setName("alder")
        .setWaiting(1900)
        .setCommitsPerS(9000);
    hold(name, "flood", 1000);
  }

  private void hold(String name, String gate, double writes) {
    node(name).addGatesBuilder().setGate(gate).setHeld(writes);
  }

  private Vitals.Builder node(String name) {
    return Objects.requireNonNull(nodes.get(name));
  }

  private List<Cause> judge() {
    return Diagnosis.of(Maps.transformValues(nodes, Vitals.Builder::build), REGIONS, KEY);
  }

  private List<String> causes() {
    return judge().stream()
        .map(cause -> cause.kind().label() + " " + String.join(" ", cause.subjects()))
        .toList();
  }
}
