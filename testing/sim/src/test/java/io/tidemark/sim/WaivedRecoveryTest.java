package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TxId;
import io.tidemark.consensus.history.Missing;
import io.tidemark.server.archive.ArchiveRestore;
import io.tidemark.server.archive.NewArchive;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two disks of three are lost while the archive is away, and the third is recovered. */
class WaivedRecoveryTest {
  private final Scenario s = new Scenario(3);
  private final ClusterArchive archiving = new ClusterArchive(s.cluster, new TreeMap<>(), 0);
  private final List<Machine> all = s.cluster.machines();
  private final Machine survivor = all.getFirst();

  @BeforeEach
  void archive() {
    s.allowForks();
    new NewArchive(survivor.folder().disk()).grant();
    all.forEach(Machine::kill);
    all.forEach(Machine::start); // They have an archive from now on.
    s.commit(s.leader());
    s.run(ofSeconds(3));
  }

  @Test
  void archivedCommitsThatItDroppedStopTheClusterUntilTheyAreNamed() throws IOException {
    survivor.kill();
    TxId dropped = commitAndArchive();
    loseTheOthers(true);
    recoverUnderAWaiver();

    archiving.heal();
    assertAllStopFor(dropped);
    all.forEach(Machine::kill);
    s.cluster.heal(all);
    assertAllStopFor(dropped);
    assertThatThrownBy(() -> s.recover(survivor, all)).hasMessageContaining("--give-up " + dropped);

    all.forEach(machine -> s.recover(machine, all, dropped));
    commitAndArchive();
    assertThat(archiveEnd().term()).isEqualTo(s.term());
  }

  @Test
  void theStopOutlastsAnotherOutageOfTheArchiveAndARestart() throws IOException {
    survivor.kill();
    TxId dropped = commitAndArchive();
    loseTheOthers(true);
    recoverUnderAWaiver();
    archiving.heal();
    assertAllStopFor(dropped);

    archiving.mounts().forEach(mount -> mount.setFaults(1));
    assertAllStopFor(dropped);
    all.forEach(Machine::kill);
    all.forEach(Machine::start);
    assertAllStopFor(dropped);

    archiving.heal();
    assertAllStopFor(dropped);
    all.forEach(machine -> s.recover(machine, all, dropped));
    commitAndArchive();
    assertThat(archiveEnd().term()).isEqualTo(s.term());
  }

  @Test
  void aRecoveryThatDroppedNothingGoesOn() throws IOException {
    commitAndArchive();
    loseTheOthers(true);
    recoverUnderAWaiver();

    archiving.heal();

    assertThat(commitAndArchive()).isEqualTo(archiveEnd());
  }

  @Test
  void aCommitThatOnlyALogbookProvesMustBeNamed() {
    survivor.kill();
    TxId dropped = commitAndArchive();
    loseTheOthers(false);

    assertThatThrownBy(() -> s.recover(survivor, all)).hasMessageContaining("--give-up " + dropped);
  }

  @CanIgnoreReturnValue
  private TxId commitAndArchive() {
    TxId id = s.commit(s.leader());
    s.await(
        "it is archived",
        () -> archiving.of(s.leader().running()).cycle().logNeededAfter() >= id.seqno());
    s.run(ofSeconds(3));
    return id;
  }

  private void loseTheOthers(boolean withLogbooks) {
    all.forEach(Machine::kill);
    s.run(ofSeconds(1)); // Their last messages are lost too.
    archiving.mounts().forEach(mount -> mount.setFaults(1));
    for (Machine lost : s.allBut(survivor)) {
      if (withLogbooks) {
        lost.wipe();
      } else {
        lost.toTheDataOnly(Machine::wipe);
      }
    }
    all.forEach(Machine::start);
    s.run(ofSeconds(5));
  }

  private void recoverUnderAWaiver() {
    assertThat(all).allMatch(machine -> archiving.of(machine.running()).cycle().waive());
    s.run(ofSeconds(1));
    all.forEach(machine -> s.recover(machine, all));
    s.commit(s.leader());
  }

  private void assertAllStopFor(TxId dropped) {
    s.run(ofSeconds(10));
    for (Machine machine : all) {
      assertThat(machine.running().replicaStatus().serving()).isFalse();
      assertThat(s.stopOf(machine).missing()).map(Missing::id).containsExactly(dropped);
    }
  }

  private TxId archiveEnd() throws IOException {
    return ArchiveRestore.to(archiving.archive(), Long.MAX_VALUE).end();
  }
}
