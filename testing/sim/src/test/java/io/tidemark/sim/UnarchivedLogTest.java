package io.tidemark.sim;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.api.TxId;
import io.tidemark.log.LogOptions;
import io.tidemark.server.archive.ArchiveRestore;
import io.tidemark.server.archive.NewArchive;
import io.tidemark.store.engine.MemoryEngine;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Disks are replaced in turn while the archive is down, and the logs' starts have been trimmed. */
class UnarchivedLogTest {
  private final Scenario s =
      new Scenario(Profile.reference(3).withLog(new LogOptions(1000, 0, 4000)), 1);
  private final ClusterArchive archiving = new ClusterArchive(s.cluster, new TreeMap<>(), 0);
  private final List<Machine> machines = s.cluster.machines();

  @Test
  void oneDiskThatIsLeftGivesTheArchiveWhatItMissed() {
    assertThatTheArchiveLacksNothingAfterReplacing(machines.subList(0, 2));
  }

  @Test
  void theArchiveGetsWhatItMissedThoughEveryDiskWasReplaced() {
    assertThatTheArchiveLacksNothingAfterReplacing(machines);
  }

  private void assertThatTheArchiveLacksNothingAfterReplacing(List<Machine> replaced) {
    new NewArchive(machines.getFirst().folder().disk()).grant();
    machines.forEach(this::restart); // They have an archive from now on.
    commit(100);
    s.await(
        "trimmed logs",
        () -> s.cluster.nodes().stream().allMatch(node -> node.storage().log().base().seqno() > 0));
    archiving.mounts().forEach(mount -> mount.setFaults(1));
    TxId missed = commit(10);
    commit(10);

    for (Machine machine : replaced) {
      machine.kill();
      machine.wipe();
      restart(machine);
    }
    archiving.heal();
    commit(1);
    s.run(ofMinutes(1));

    var engine = new MemoryEngine();
    assertThatCode(
            () -> {
              var _ =
                  ArchiveRestore.to(archiving.archive(), missed)
                      .into(engine, NodeArchive.NO_SCRATCH, NodeArchive.IN_TURN, _ -> {});
            })
        .as("a restore to a commit of the outage")
        .doesNotThrowAnyException();
    assertThat(engine.position()).isEqualTo(missed);
  }

  private void restart(Machine machine) {
    machine.kill();
    machine.start();
    s.await("it serves", () -> machine.running().replicaStatus().serving());
    s.healAndSettle();
  }

  private TxId commit(int writes) {
    for (int i = 1; i < writes; i++) {
      s.commit(s.leader());
    }
    return s.commit(s.leader());
  }
}
