package io.tidemark.lab.drill;

import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.link.Conditions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** A fault that leaves a node or a link half working. {@link Stage#mend} ends each. */
enum GreyFault {
  SLOW_FOLLOWER_DISK,
  SLOW_LEADER_DISK,
  FULL_DISK,
  STEPPED_CLOCK,
  LOSSY_LINK,
  NARROW_LEADER_LINK,
  DEAF_FOLLOWER,
  /** The leader loses as many links as it can spare, and everyone else still reaches both sides. */
  HALF_BROKEN_MESH,
  EMPTIED_FOLLOWER,
  /** No fault, which shows what the others' figures should be compared with. */
  NONE,
  STARVED_FOLLOWER,
  STARVED_LEADER;

  private static final Duration SLOW_SYNC = Duration.ofMillis(400);
  private static final Duration CLOCK_STEP = Duration.ofMinutes(10);

  /** What a narrow link carries for each write that is offered: about a tenth of its bytes. */
  private static final long NARROW_BYTES_PER_WRITE = 60;

  /** Whether it takes a {@link FaultyDisk}, and so a C compiler. */
  boolean needsFaultyDisk() {
    return compareTo(STEPPED_CLOCK) <= 0;
  }

  void begin(Stage stage) throws IOException {
    String leader = stage.nodes.awaitLeader();
    List<String> followers = stage.network.others(List.of(leader));
    switch (this) {
      case SLOW_FOLLOWER_DISK -> disk(stage, stage.pickOne(followers)).slow(SLOW_SYNC);
      case SLOW_LEADER_DISK -> disk(stage, leader).slow(SLOW_SYNC);
      case FULL_DISK -> disk(stage, stage.pickOne(followers)).fill();
      case STEPPED_CLOCK -> disk(stage, leader).stepClock(CLOCK_STEP);
      case LOSSY_LINK -> {
        List<String> home = stage.regionOf(leader);
        List<String> away = stage.regionOf(stage.pickOne(stage.network.others(home)));
        bothWays(stage, home, away, link -> link.withLoss(0.02));
      }
      case NARROW_LEADER_LINK -> {
        long bytesPerSecond = NARROW_BYTES_PER_WRITE * stage.settings.rate();
        bothWays(stage, List.of(leader), followers, link -> link.withBandwidth(bytesPerSecond));
      }
      case DEAF_FOLLOWER -> {
        List<String> deaf = List.of(stage.pickOne(followers));
        stage.network.change(stage.network.others(deaf), deaf, Conditions::withCut);
      }
      case HALF_BROKEN_MESH -> {
        List<String> spared = stage.pick(stage.all.size() - stage.majority(), followers);
        bothWays(stage, List.of(leader), spared, Conditions::withCut);
      }
      case EMPTIED_FOLLOWER -> stage.empty(stage.pickOne(followers));
      case NONE -> {}
      case STARVED_FOLLOWER -> stage.starve(stage.trial.nearestToLargestBank(followers));
      case STARVED_LEADER -> stage.starve(leader);
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static void bothWays(
      Stage stage, List<String> one, List<String> other, UnaryOperator<Conditions> how) {
    stage.network.change(one, other, how);
    stage.network.change(other, one, how);
  }

  private static FaultyDisk disk(Stage stage, String node) {
    return stage.cluster.process(node).disk().orElseThrow();
  }
}
