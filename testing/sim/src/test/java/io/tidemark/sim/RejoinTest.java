package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.Log;
import io.tidemark.log.LogOptions;
import io.tidemark.replica.read.ReadView;
import io.tidemark.store.window.WindowLimits;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that come back with their disk as it was, behind, empty or full. */
class RejoinTest {
  @Test
  void aHolderWithAnEmptyDiskCannotHelpElectALeaderThatLacksACommit() {
    holderForgets(Machine::wipe);
  }

  @Test
  void aHolderWithARestoredDiskCannotEither() {
    holderForgets(Machine::restoreBackup);
  }

  @Test
  void aRestartedFollowerServesNothingOlderThanItDidBefore() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine follower = s.allBut(leader).getFirst();
    follower.stallDisk(true);
    TxId id = s.commit(leader);
    assertThat(s.read(follower, ReadView.COMMITTED, id).version()).isEqualTo(id);

    follower.kill();
    follower.stallDisk(false);
    s.cluster.setTap((_, to, message) -> !(to.equals(follower) && message instanceof Message.Bulk));
    follower.start();
    s.run(ofSeconds(1));

    assertThat(follower.running().replicaStatus().committed()).isLessThan(id);
    assertThat(s.read(follower, ReadView.COMMITTED, null).error()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(s.status(follower, id).error()).isEqualTo(ErrorCode.UNAVAILABLE);
    s.healAndSettle();
  }

  private static void holderForgets(Consumer<Machine> loss) {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine holder = s.allBut(leader).getFirst();
    Machine behind = s.allBut(leader).getLast();
    holder.backUp();
    s.isolate(behind);
    TxId id = s.commit(leader);

    loss.accept(holder);
    s.isolate(leader);
    s.cluster.heal(List.of(holder, behind));
    s.run(ofSeconds(10));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(holder)).contains("roll call from " + leader);
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void aMajorityOfProcessesRestartsWithoutWaitingForAMemberThatIsGone() {
    var s = new Scenario(5);
    TxId id = s.commit(s.leader());
    s.cluster.machines().forEach(Machine::kill);

    s.cluster.heal(s.allBut(s.machine("west-1")));

    assertThat(s.status(s.leader(), id).answer()).isEqualTo(TxStatus.COMMITTED);
    assertThat(s.count("resumes")).isEqualTo(4);
  }

  @Test
  void whatWasSyncedJustBeforeAKillIsWitnessedBeforeItIsAcknowledged() {
    var s = new Scenario(3);
    Machine follower = s.machine("west-1");
    Log log = follower.running().storage().log();
    TxId id = s.write(s.leader()).id();
    s.await("the sync", () -> log.durable().equals(id));
    follower.kill();
    assertThat(follower.witness().durable()).isLessThan(id);

    follower.start();

    assertThat(follower.witness().durable()).isEqualTo(id);
  }

  @Test
  void powerLostEverywhereUnderLoadLosesNoCommit() {
    for (long seed = 1; seed <= 10; seed++) {
      var s = new Scenario(Profile.reference(7), seed);
      s.clients.start(2 * World.MS);
      s.run(ofMillis(300));
      TxId id = s.commit(s.leader());

      s.cluster.machines().forEach(Machine::powerOff);
      s.healAndSettle();

      s.assertEverywhere(id, TxStatus.COMMITTED);
    }
  }

  @Test
  void afterAPowerCutTheClusterWaitsForAMissingMemberUntilAnOperatorVouches() {
    var s = new Scenario(5);
    TxId id = s.commit(s.leader());
    s.cluster.machines().forEach(Machine::powerOff);
    List<Machine> rest = s.allBut(s.machine("west-1"));
    s.cluster.heal(rest);
    s.run(ofSeconds(10));
    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(rest.getFirst())).contains("roll call from west-1");

    for (Machine machine : rest) {
      assertThat(s.recover(machine, rest)).isPresent();
    }

    assertThat(s.commit(s.leader()).term()).isGreaterThan(id.term() + 1000);
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void aRebootedNodeWaitsForAMemberThatIsGoneAndSaysWhatARecoveryRisks() {
    var s = new Scenario(3);
    TxId last = s.commit(s.machine("central-1"));
    s.machine("west-1").powerOff();
    s.machine("central-1").powerOff();
    s.run(ofSeconds(1));

    s.machine("central-1").start();
    s.run(ofSeconds(30));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(s.machine("central-1")))
        .contains(
            "roll call from west-1", "'tidemark recover' would lose any commit after " + last);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollCallIsNotFooledByACommitThatMovesWhileItIsCalled(boolean disksLookIntact) {
    var s = new Scenario(5);
    Machine caller = s.leader();
    List<Machine> holders = s.allBut(caller).subList(0, 2);
    List<Machine> behind = s.allBut(caller).subList(2, 4);
    holders.forEach(Machine::backUp);
    s.cluster.isolate(behind);
    // The holders never learn of the commit, or their heads would tell the caller of it.
    TxId before = s.cluster.history().watermark();
    s.cluster.setTap(
        (from, _, _) -> from.running().replicaStatus().committed().compareTo(before) <= 0);
    TxId id = s.commit(caller);
    caller.wipe();
    // Nobody is elected, and the caller hears each holder only just after that has lost its disk.
    var audible = new HashSet<>(behind);
    s.cluster.setTap(
        (from, to, message) ->
            !(message instanceof Message.VoteRequest)
                && !(message instanceof Message.Report
                    && to.equals(caller)
                    && !audible.contains(from))
                && !(message instanceof Message.CopyReply && audible.contains(to)));
    s.cluster.heal(s.cluster.machines());
    for (Machine holder : holders) {
      s.run(ofSeconds(1));
      if (disksLookIntact) {
        holder.powerOff();
        holder.restoreBackup();
      } else {
        holder.wipe();
      }
      holder.start();
      audible.add(holder);
      s.run(ofMillis(200));
      audible.remove(holder);
      s.await("it is confirmed again", () -> !holder.forgetful());
    }

    s.cluster.isolate(holders);
    s.cluster.setTap((_, _, _) -> true);
    s.run(ofSeconds(5));

    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void whatARollCallCopiesLeavesMemory() {
    var s = new Scenario(Profile.reference(3).withLog(new LogOptions(4000, 2000, 1 << 30)), 1);
    Machine source = s.leader();
    Machine empty = s.allBut(source).getFirst();
    s.clients.start(5 * World.MS);
    s.run(ofSeconds(3));
    s.clients.stop();
    TxId id = s.commit(source);
    empty.wipe();
    s.cluster.setTap(
        (_, _, message) ->
            !(message instanceof Message.VoteRequest || message instanceof Message.Heartbeat));
    s.run(ofSeconds(2));

    empty.start();
    s.await("the roll call", () -> !empty.forgetful());

    Log log = empty.running().storage().log();
    assertThat(log.released()).isGreaterThanOrEqualTo(id.seqno());
    assertThat(log.memoryBase()).isGreaterThan(id.seqno() / 2);
  }

  @Test
  void anUnconfirmedNodeDoesNotCountTowardACommit() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine returning = s.allBut(leader).getFirst();
    s.allBut(leader).getLast().kill();
    returning.powerOff();
    returning.start();

    Attempt attempt = s.write(leader);
    s.run(ofSeconds(5));

    assertThat(returning.running().storage().log().durable()).isGreaterThan(attempt.id());
    assertThat(attempt.status()).isEqualTo(TxStatus.PENDING);
  }

  @Test
  void aNodeCatchesUpFromOneCheckpointUnderLoad() {
    var aboutTwoSeconds = new LogOptions(4000, 2000, 36_000);
    var s = new Scenario(Profile.reference(3).withLog(aboutTwoSeconds), 1);
    Machine empty = s.machine("west-1");
    empty.wipe();
    s.clients.start(10 * World.MS);
    s.run(ofSeconds(20));

    empty.start();
    s.await("it serves", () -> empty.running().replicaStatus().serving());
    s.run(ofSeconds(3));

    assertThat(s.count("checkpoint installed")).isEqualTo(1);
    s.healAndSettle();
  }

  @Test
  void fullDisksAcknowledgeNothingAndRecoverWhenSpaceReturns() {
    var s = new Scenario(3);
    s.cluster.machines().forEach(machine -> machine.fillDisk(true));
    Attempt attempt = s.write(s.leader());
    s.run(ofSeconds(3));
    assertThat(attempt.status()).isEqualTo(TxStatus.PENDING);

    s.healAndSettle();

    assertThat(attempt.status()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aFollowerThatCannotApplySaysThatItIsNotWritable() {
    var s = new Scenario(Profile.reference(3).withWindow(new WindowLimits(20, 1 << 30, 4)), 1);
    Machine stuck = s.machine("west-1");
    assertThat(stuck.running().replica().report().writable()).isTrue();

    stuck.stallDisk(true);
    for (int i = 0; i < 30; i++) {
      s.commit(s.leader());
      s.run(ofMillis(100));
    }
    var report = stuck.running().replica().report();
    assertThat(report.hasLease()).isTrue();
    assertThat(report.writable()).isFalse();
    assertThat(report.limitedBy()).contains("the window is full");

    stuck.stallDisk(false);
    s.await("room in its window", () -> stuck.running().replica().report().writable());
  }

  @Test
  void aFollowerWhoseLogDiffersFromTheLeadersStops() {
    var s = new Scenario(3);
    Machine victim = s.machine("west-1");
    s.cluster.setTap(
        (_, to, message) -> {
          if (to.equals(victim)
              && message instanceof Message.Heartbeat beat
              && beat.grant() != null) {
            victim.deliver(replica -> replica.receive(withAnotherHash(beat)));
            return false;
          }
          return true;
        });

    assertThatThrownBy(() -> s.run(ofSeconds(1))).hasMessageContaining("hash");
  }

  private static Message withAnotherHash(Message.Heartbeat beat) {
    Message.Grant g = beat.grant();
    return new Message.Heartbeat(
        beat.from(),
        beat.term(),
        beat.round(),
        beat.committed(),
        beat.anchor(),
        beat.base(),
        beat.rank(),
        new Message.Grant(
            g.boot(),
            g.bootEntry(),
            g.stamp(),
            g.leaseNanos(),
            g.hashSeqno(),
            g.hash() + 1,
            g.decisive()),
        beat.sightings(),
        beat.proofs());
  }

  @Test
  void aSurvivorThatIsRestartedWithoutAMajorityGivesFinalStatusesAndNamedVersions() {
    var s = new Scenario(3);
    Machine survivor = s.leader();
    TxId id = commitAndRestartAlone(s, survivor);

    assertThat(s.status(survivor, id).answer()).isEqualTo(TxStatus.COMMITTED);
    assertThat(survivor.running().service().vouch(id)).isTrue();
  }

  /** Its member may have served a later version from another machine. */
  @Test
  void aSurvivorThatIsRestartedWithoutAMajorityRefusesAReadThatNamesNoVersion() {
    var s = new Scenario(3);
    Machine survivor = s.leader();
    var _ = commitAndRestartAlone(s, survivor);

    Question read = s.read(survivor, ReadView.COMMITTED, null);

    assertThat(read.error()).as("the refusal of the read").isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /** The twin of the known issue: the first machine has and hears what that survivor does. */
  @Test
  void aMachineThatReturnsAloneDoesNotStepBackFromWhatItsSpareServed() {
    var s = new Scenario(3);
    Machine moved = s.allBut(s.leader()).getFirst();
    Machine.Image first = moved.moveToSpare(false);
    s.healAndSettle();
    TxId id = s.commit(s.leader());
    s.await("the spare to show it", () -> moved.running().replicaStatus().committed().equals(id));
    s.cluster.machines().forEach(Machine::kill);
    s.run(ofSeconds(1));

    moved.goBackTo(first);
    moved.start();
    s.run(ofSeconds(10));

    assertThat(moved.running().replicaStatus().committed()).isLessThan(id);
    assertThat(moved.running().replicaStatus().serving()).isFalse();
  }

  private static TxId commitAndRestartAlone(Scenario s, Machine survivor) {
    survivor.stallEngine(true); // So the engine cannot tell it the watermark.
    TxId id = s.commit(survivor);
    s.run(ofMillis(100));
    s.cluster.machines().forEach(Machine::kill);
    survivor.start();
    s.run(ofSeconds(10));
    return id;
  }
}
