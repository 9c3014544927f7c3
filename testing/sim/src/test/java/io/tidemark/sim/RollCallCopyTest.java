package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.history.Stop;
import io.tidemark.log.LogOptions;
import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The source of a roll call's copy cannot send what it is asked for, and must say so. */
class RollCallCopyTest {
  @Test
  void aSourceThatHasSkippedDamagedEntriesOffersACheckpoint() {
    var s = new Scenario(Profile.reference(3).withLog(new LogOptions(1 << 20, 0, 1 << 30)), 1);
    Machine behind = s.allBut(s.leader()).getLast();
    behind.powerOff();
    for (int write = 0; write < 40; write++) {
      s.commit(s.leader());
    }
    TxId last = s.commit(s.leader());
    s.run(ofSeconds(10)); // The engines flush it all.
    for (Machine source : s.allBut(behind)) {
      source.powerOff();
      Disk disk = source.folder().disk();
      String newest = disk.list().stream().filter(name -> name.endsWith(".seg")).toList().getLast();
      try (Disk.File segment = disk.open(newest)) {
        segment.write(segment.size() / 2, ByteBuffer.allocate(64));
      }
    }

    s.cluster.heal(s.cluster.machines());

    assertThat(s.await("a checkpoint", () -> s.count("checkpoint installed") == 1))
        .isLessThan(ofSeconds(2));
    s.healAndSettle();
    s.assertEverywhere(last, TxStatus.COMMITTED);
  }

  @Test
  void theOtherSideOfAForkIsAnsweredThoughItsLastIdFallsInsideAnEntryHere() {
    var s = new Scenario(3);
    s.outrunTheDate();
    List<Machine> all = s.cluster.machines();
    Machine holder = s.leader();
    List<Machine> pair = s.allBut(holder);
    s.allowForks();
    List<Machine.Image> snapshots = pair.stream().map(Machine::image).toList();
    for (int terms = 0; terms < 3; terms++) {
      all.forEach(Machine::kill);
      s.cluster.heal(all);
      for (int write = 0; write < 20; write++) {
        var _ = UnjudgedWrite.commit(s.leader().running(), s.clients.newMove().request());
      }
      s.headOf(holder, s.commit(s.leader()));
    }
    all.forEach(Machine::kill);
    s.run(ofSeconds(1));
    pair.forEach(machine -> machine.goBackTo(snapshots.get(pair.indexOf(machine))));
    s.cluster.heal(pair);
    TxId givenUp = s.commitAndSign(s.leaderAmong(pair)).id();
    holder.start();
    s.run(ofSeconds(2));

    pair.forEach(machine -> s.recover(machine, all, givenUp));
    s.recover(holder, all, givenUp);
    s.run(ofSeconds(5));

    assertThat(pair).allMatch(machine -> s.stopOf(machine).kind() == Stop.Kind.GIVEN_UP);
  }
}
