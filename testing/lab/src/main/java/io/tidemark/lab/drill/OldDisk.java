package io.tidemark.lab.drill;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.link.Conditions;
import io.tidemark.wire.v1.DigestRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A node returns with each kind of bad disk, in the worst company. First a bare majority commits
 * without the rest. Then one of that majority loses its disk, and returns to meet only the rest.
 * Together they are a majority that lacks those commits, and if it elects a leader they are lost.
 */
final class OldDisk {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Several times what an election takes. */
  private static final Duration TEMPTATION = Duration.ofSeconds(3);

  private OldDisk() {}

  static void play(Stage stage) throws IOException {
    for (Damage damage : Damage.values()) {
      stage
          .trial
          .figures()
          .withObjectProperty("healed_to_healthy_s")
          .put(damage.toString(), round(stage, damage));
    }
  }

  private static double round(Stage stage, Damage damage) throws IOException {
    String victim = stage.pickOne(stage.network.others(List.of(stage.nodes.awaitLeader())));
    Path data = Path.of(stage.cluster.file().node(victim).data());
    if (damage == Damage.RESTORED) {
      stage.cluster.process(victim).kill();
      Damage.backUp(data);
      stage.mend();
      stage.awaitHealthy();
    }
    List<String> behind =
        stage.pick(
            stage.all.size() - stage.majority(),
            stage.network.others(List.of(victim, stage.nodes.awaitLeader())));
    List<String> holders = stage.network.others(behind);
    stage.trial.note("only " + holders + " take the next commits");
    stage.network.partition(behind);
    stage.hold(0.03);
    commitOne(stage, holders);

    var witnesses = new ArrayList<>(holders);
    witnesses.remove(victim);
    stage.network.partition(witnesses);
    stage.trial.note(victim + " returns with its disk " + damage + ", and meets only " + behind);
    if (damage == Damage.RESTORED) {
      // No reboot: what the node left in memory must not vouch for the older disk.
      stage.cluster.process(victim).kill();
    } else {
      stage.cluster.powerOff(victim);
    }
    damage.applyTo(data, stage.random);
    stage.trial.history.add(new Event.OldDisk(stage.trial.history.instant(victim)));
    stage.network.change(List.of(victim), behind, Conditions::withoutCut);
    stage.network.change(behind, List.of(victim), Conditions::withoutCut);
    stage.cluster.process(victim).launch();
    Await.until(victim + " to answer", PATIENCE, () -> stage.nodes.status(victim).isPresent());
    Await.sleep(TEMPTATION);

    stage.mend();
    double seconds = stage.secondsUntilHealthy();
    if (damage == Damage.FLIPPED) {
      Await.until(victim + " to repair its store", PATIENCE, () -> readsAllItHas(stage, victim));
      stage.awaitHealthy();
    }
    return seconds;
  }

  private static void commitOne(Stage stage, List<String> holders) {
    var line = stage.trial.probes.line(stage.nodes.awaitLeader(holders));
    Await.until(
        "a commit among " + holders,
        PATIENCE,
        () -> line.write(stage.trial.probes.newWrite(), true) instanceof Event.Issued);
  }

  /** A wrong bit in the store stays unnoticed until it is read, and a digest reads everything. */
  private static boolean readsAllItHas(Stage stage, String node) {
    try {
      return stage.nodes.stub(node, PATIENCE).digest(DigestRequest.getDefaultInstance()).getKeys()
          > 0;
    } catch (StatusRuntimeException e) {
      return false;
    }
  }
}
