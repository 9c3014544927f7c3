package io.tidemark.lab.drill;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.link.Conditions;
import io.tidemark.wire.v1.TransferLeaderRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;

/**
 * Rounds of one to three overlapping faults, half of them aimed at the leader, each round undone
 * after a few seconds. Faults are dealt from a shuffled deck, so a long enough run has every kind.
 */
final class Chaos {
  private enum Fault {
    KILL,
    POWER_OFF,
    PAUSE,
    PARTITION,
    DEAF,
    MUTE,
    PARTIAL_CUT,
    FLAP,
    LOSS,
    THROTTLE,
    HAND_OVER,
    WIPE,
    KILL_ALL,
    POWER_OFF_ALL,
    SLOW_DISK,
    STALLED_DISK,
    FULL_DISK,
    FULL_DISKS
  }

  private static final List<Fault> DISK_FAULTS =
      List.of(Fault.SLOW_DISK, Fault.STALLED_DISK, Fault.FULL_DISK, Fault.FULL_DISKS);

  private final Stage stage;
  private final Deque<Fault> deck = new ArrayDeque<>();
  private final boolean faultyDisks;
  private String leader;
  private boolean wiped;

  Chaos(Stage stage) {
    this.stage = stage;
    leader = stage.all.getFirst();
    faultyDisks = stage.cluster.process(leader).disk().isPresent();
  }

  void play() throws IOException {
    if (!faultyDisks) {
      stage.trial.figures().put("left_out", "slow and full disks, which need a C compiler");
    }
    long endNanos = stage.trial.now() + stage.settings.length().toNanos();
    while (stage.trial.now() < endNanos) {
      leader = stage.nodes.leader(stage.all).orElse(leader);
      wiped = false;
      for (int faults = 1 + stage.random.nextInt(3); faults > 0; faults--) {
        inject(draw());
        pause(0, 800);
      }
      pause(500, 3000);
      if (stage.random.nextInt(3) == 0) {
        linger();
      }
      stage.mend();
      // Usually the next round finds the cluster still recovering. A second lost disk must not.
      if (wiped || stage.random.nextInt(3) == 0) {
        stage.awaitHealthy();
      } else {
        stage.nodes.awaitLeader();
      }
      pause(0, 2000);
    }
  }

  /**
   * The dead return while the other faults last, and those last beyond the nodes' longest timers.
   */
  private void linger() throws IOException {
    stage.trial.note("starting the dead amid the faults");
    for (String node : stage.all) {
      stage.cluster.process(node).launch();
    }
    pause(4000, 12_000);
  }

  private Fault draw() {
    if (deck.isEmpty()) {
      var faults = new ArrayList<>(List.of(Fault.values()));
      faults.removeIf(fault -> !faultyDisks && DISK_FAULTS.contains(fault));
      Collections.shuffle(faults, stage.random);
      deck.addAll(faults);
    }
    return deck.removeFirst();
  }

  private void inject(Fault fault) throws IOException {
    String node = stage.random.nextBoolean() ? leader : stage.pickOne(stage.all);
    List<String> one = List.of(node);
    List<String> rest = stage.network.others(one);
    List<String> some = stage.pick(1 + stage.random.nextInt(rest.size() - 1), rest);
    String name = fault.name().toLowerCase(Locale.ROOT);
    stage.trial.note(
        name + ": " + node + (node.equals(leader) ? " (leader)" : "") + ", with " + some);
    var counts = stage.trial.figures().withObjectProperty("faults");
    counts.put(name, counts.path(name).asInt() + 1);
    switch (fault) {
      case KILL -> stage.cluster.process(node).kill();
      case POWER_OFF -> stage.cluster.powerOff(node);
      case PAUSE ->
          one.stream().map(stage.cluster::process).filter(p -> p.isAlive()).forEach(p -> p.pause());
      case PARTITION -> stage.network.partition(some);
      case DEAF -> stage.network.change(rest, one, Conditions::withCut);
      case MUTE -> stage.network.change(one, rest, Conditions::withCut);
      case PARTIAL_CUT -> {
        stage.network.change(one, some, Conditions::withCut);
        stage.network.change(some, one, Conditions::withCut);
      }
      case FLAP -> flap(one, rest);
      case LOSS -> stage.network.change(stage.all, stage.all, link -> link.withLoss(0.05));
      case THROTTLE -> stage.network.change(one, rest, link -> link.withBandwidth(100_000));
      case HAND_OVER -> handOver(some.getFirst());
      case WIPE -> wipe(node);
      case KILL_ALL ->
          stage.all.parallelStream().forEach(each -> stage.cluster.process(each).kill());
      case POWER_OFF_ALL -> {
        for (String each : stage.all) {
          stage.cluster.powerOff(each);
        }
      }
      case SLOW_DISK -> disk(node).slow(Duration.ofMillis(100));
      case STALLED_DISK -> disk(node).slow(Duration.ofMinutes(1));
      case FULL_DISK -> disk(node).fill();
      case FULL_DISKS -> {
        for (String each : stage.all) {
          disk(each).fill();
        }
      }
    }
  }

  private void flap(List<String> one, List<String> rest) {
    for (int i = 0; i < 4; i++) {
      stage.network.partition(one);
      pause(100, 600);
      stage.network.change(one, rest, Conditions::withoutCut);
      stage.network.change(rest, one, Conditions::withoutCut);
      pause(20, 200);
    }
  }

  private void handOver(String to) {
    try {
      stage
          .nodes
          .stub(leader, Duration.ofSeconds(1))
          .transferLeader(TransferLeaderRequest.newBuilder().setTo(to).build());
    } catch (StatusRuntimeException e) {
      stage.trial.note("no hand-over: " + e.getMessage());
    }
  }

  private void wipe(String node) throws IOException {
    wiped = true;
    stage.cluster.powerOff(node);
    Damage.EMPTY.applyTo(Path.of(stage.cluster.file().node(node).data()), stage.random);
    stage.trial.history.add(new Event.OldDisk(stage.trial.history.instant(node)));
  }

  private FaultyDisk disk(String node) {
    return stage.cluster.process(node).disk().orElseThrow();
  }

  private void pause(int leastMillis, int mostMillis) {
    Await.sleep(Duration.ofMillis(stage.random.nextInt(leastMillis, mostMillis)));
  }
}
