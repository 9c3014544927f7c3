package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.Missing;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.log.LogPosition;
import io.tidemark.log.disk.Disk;
import io.tidemark.replica.status.ReplicaStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is said of old IDs once {@code recover} has gone on from one disk of three. */
class LossyRecoverTest {
  private final Scenario s = new Scenario(3);
  private final Machine first = s.leader();
  private final List<Machine> followers = s.allBut(first);
  private final List<RecoveryPlan> plans = new ArrayList<>();

  @Test
  void aCommitIsLostAndNotInvalidThoughTheDiskThatIsLeftEndsInALaterTerm() {
    TxId id = strand();
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Append));
    s.cluster.heal(followers);
    s.await("an election", () -> !s.cluster.leaders().isEmpty());
    Machine survivor = s.cluster.leaders().getFirst().machine();
    s.await("its entry", () -> survivor.running().storage().log().durable().term() > id.term());
    survivor.kill();
    loseWhatIsOnItsWay();
    s.cluster.setTap((_, _, _) -> true);
    s.cluster.heal(s.allBut(survivor));
    s.leader();
    assertThat(s.status(first, id).answer()).isEqualTo(TxStatus.COMMITTED);

    ReplicaStatus after = recoverFrom(survivor);

    assertThatThrownBy(() -> after.status(id)).hasMessageContaining("was lost");
  }

  @Test
  void aCommitMustBeNamedIfTheOnlyDiskThatMayBeIntactIsMerelySilent() {
    s.allowForks();
    followers.forEach(Machine::backUp);
    Head paid = s.commitAndSign(first);
    s.run(ofSeconds(2));
    s.cluster.machines().forEach(Machine::kill);
    followers.forEach(machine -> machine.toTheDataOnly(Machine::restoreBackup));
    s.cluster.heal(followers);
    s.reconnect(followers.getFirst(), paid, first);
    s.run(ofSeconds(5));

    assertThatThrownBy(() -> s.recover(followers.getFirst(), followers))
        .hasMessageContaining("--give-up " + paid.id());

    followers.forEach(machine -> s.recover(machine, followers, paid.id()));
    s.commit(s.leader());
  }

  @Test
  void anIdThatTheDiskKnowsToBeInvalidStaysSo() {
    TxId id = strand();
    s.cluster.heal(followers);
    s.commit(s.leader());

    assertThat(recoverFrom(s.leader()).status(id)).isEqualTo(TxStatus.INVALID);
  }

  @Test
  void aSecondRecoveryFromADiskThatMissedTheFirstIssuesNoneOfItsIds() {
    Machine away = followers.getLast();
    s.cluster.machines().forEach(Machine::powerOff);
    s.cluster.heal(s.allBut(away));
    recover(s.allBut(away));
    TxId id = s.commit(s.leader());
    s.run(ofSeconds(30));

    ReplicaStatus after = recoverFrom(away);

    assertThatThrownBy(() -> after.status(id)).hasMessageContaining("was lost");
  }

  @Test
  void anInvalidWriteStaysGoneThoughTheDiskThatIsLeftHoldsIt() {
    TxId id = strand();
    s.cluster.heal(followers);
    assertThat(s.status(s.leader(), id).answer()).isEqualTo(TxStatus.INVALID);

    Machine signer = s.leader();
    Head head = s.commitAndSign(signer);
    s.reconnect(first, head, signer);
    assertThat(recoverFrom(first, head.id()).finalStatus(id)).isNotEqualTo(TxStatus.COMMITTED);
    assertThat(plans.getFirst().tail().keptSeqno()).isEqualTo(id.seqno() - 1);
  }

  @Test
  void withNoHeadAnInvalidWriteOnTheLastDiskIsCommittedAndListedAsInDoubt() {
    TxId id = strand();
    s.cluster.heal(followers);
    assertThat(s.status(s.leader(), id).answer()).isEqualTo(TxStatus.INVALID);

    assertThat(recoverFrom(first).finalStatus(id))
        .as("the Invalid write")
        .isEqualTo(TxStatus.COMMITTED);
    RecoveryPlan.Tail tail = plans.getFirst().tail();
    assertThat(id.seqno()).isBetween(tail.proved().seqno() + 1, tail.keptSeqno());
    assertThat(tail.refusal(tail.proved()).orElseThrow()).endsWith("--keep " + tail.last());
    assertThat(tail.refusal(tail.last())).isEmpty();
    assertThat(tail.refusal(new TxId(tail.last().term() + 1, tail.last().seqno())))
        .as("the consent to another log")
        .isPresent();
  }

  @Test
  void whatWasProvedIsNotInDoubtWhenAHalfDoneRecoveryIsRepeated() {
    Head paid = s.commitAndSign(first);
    s.cluster.machines().forEach(Machine::powerOff);
    followers.forEach(Machine::wipe);
    loseWhatIsOnItsWay();
    s.cluster.heal(s.cluster.machines());
    s.reconnect(first, paid, first);
    s.run(ofSeconds(2));
    assertThat(first.running().replicaStatus().committed()).isLessThan(paid.id());

    recover(s.cluster.machines());

    assertThat(plans)
        .hasSizeGreaterThan(1)
        .allSatisfy(plan -> assertThat(plan.tail().refusal(TxId.ZERO)).isEmpty());
  }

  /**
   * Old disks elect a rival in the head's term or a later one, which takes the undone write over.
   * Its disk is the same whether or not a successor has committed that, so the head cannot have it
   * dropped.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoneWriteThatARivalLeaderTookOverIsListedAsInDoubt(boolean itsSideCommitsIt) {
    List<Machine.Image> snapshots = followers.stream().map(Machine::image).toList();
    TxId id = strand();
    s.cluster.heal(followers);
    Machine signer = s.leader();
    assertThat(s.status(signer, id).answer()).isEqualTo(TxStatus.INVALID);
    Head head = s.commitAndSign(signer);
    s.allowForks();
    followers.forEach(machine -> machine.goBackTo(snapshots.get(followers.indexOf(machine))));
    s.cluster.machines().forEach(Machine::powerOff);
    loseWhatIsOnItsWay();
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Ack));
    s.cluster.heal(s.cluster.machines());
    long term = head.id().term();
    s.await(
        "an election",
        () -> s.cluster.leaders().stream().anyMatch(n -> n.replicaStatus().term() >= term));
    Machine rival = s.cluster.leaders().getFirst().machine();
    s.await("its entry", () -> rival.running().storage().log().durable().term() >= term);
    rival.kill();
    s.cluster.setTap((_, _, _) -> true);
    if (itsSideCommitsIt) {
      assertThat(s.leader().running().replicaStatus().finalStatus(id))
          .isEqualTo(TxStatus.COMMITTED);
    }
    s.reconnect(rival, head, signer);

    assertThat(recoverFrom(rival, head.id()).finalStatus(id)).isNotEqualTo(TxStatus.INVALID);

    RecoveryPlan.Tail tail = plans.getFirst().tail();
    assertThat(plans.getFirst().lost()).extracting(Missing::id).contains(head.id());
    assertThat(id.seqno()).isBetween(tail.proved().seqno() + 1, tail.keptSeqno());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNonVoterThatAloneHoldsACommitSavesItThoughItIsSlowToAnswer(boolean named) {
    Machine auditor = s.add("west-9");
    Machine away = s.machine("east-1");
    away.kill();
    TxId id = s.commit(s.leader());
    s.run(ofSeconds(1));
    List<Machine> voters = s.allBut(auditor);
    s.cluster.machines().forEach(s.cluster.contract()::ignore);
    s.allBut(away, auditor).forEach(Machine::wipe);
    loseWhatIsOnItsWay();
    s.cluster.configure(Cluster.Files.CURRENT);
    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(2));
    s.cluster.setTap((from, _, _) -> !from.equals(auditor));
    s.run(ofMillis(300));

    voters.forEach(voter -> s.recover(voter, named ? s.cluster.machines() : voters));
    s.run(ofSeconds(2));
    s.cluster.setTap((_, _, _) -> true);

    assertThat(s.leader().running().replicaStatus().status(id)).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aMemberThatReturnsWithCommitsThatWereGivenUpNeitherCountsNorServes() {
    Machine away = followers.getFirst();
    away.kill();
    TxId id = s.commit(first);
    s.commit(first);
    s.isolate(first);
    s.cluster.machines().forEach(s.cluster.contract()::ignore);
    followers.getLast().wipe();
    loseWhatIsOnItsWay();
    s.cluster.heal(followers);
    recover(followers);
    long term = s.leaderAmong(followers).running().replicaStatus().term();

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(3));

    Machine leader = followers.stream().filter(Scenario::inOffice).findFirst().orElseThrow();
    assertThat(leader.running().replicaStatus().term())
        .as("one hand-over at most")
        .isLessThanOrEqualTo(term + 1);
    assertThat(leader.running().replica().report().failuresSurvivable()).isZero();
    assertThat(first.running().replicaStatus().status(id)).isNull();
    assertThat(s.limitedBy(first)).contains("needs an empty data folder");
  }

  @Test
  void noNodeTakesTheStateOfAMemberThatWasGivenUp() {
    Machine away = followers.getFirst();
    away.kill();
    s.commit(first);
    LogPosition givenUp = positionOf(first, s.commit(first));
    first.kill();
    s.cluster.machines().forEach(s.cluster.contract()::ignore);
    followers.getLast().wipe();
    loseWhatIsOnItsWay();
    s.cluster.heal(followers);
    recover(followers);
    Machine leader = s.leaderAmong(followers);
    Machine other = s.allBut(first, leader).getFirst();
    LogPosition current = positionOf(leader, leader.running().replicaStatus().committed());

    assertThat(leader.running().replica().mayTake(givenUp, true)).as("a log that forks").isFalse();
    assertThat(leader.running().replica().mayTake(current, false)).isTrue();

    other.wipe();
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Bulk));
    s.cluster.heal(followers);
    s.await("its leader", () -> other.running().replicaStatus().leader() != null);
    assertThat(other.running().replica().mayTake(givenUp, false)).as("an empty log").isFalse();
    assertThat(other.running().replica().mayTake(current, false)).isTrue();
  }

  /** With no head, such a disk looks just like one whose last write was Invalid. */
  @Test
  void aCommitSurvivesThoughTheDiskThatIsLeftKnewItOnlyAsPending() {
    s.cluster.setTap((_, to, _) -> !to.equals(first));
    TxId id = requireNonNull(s.write(first).id());
    s.await("its sync", () -> first.running().storage().log().durable().equals(id));
    s.await(
        "its arrival",
        () -> followers.stream().anyMatch(f -> f.running().replicaStatus().applied().equals(id)));
    assertThat(first.running().replicaStatus().finalStatus(id)).isNull();
    first.kill();
    s.cluster.setTap((_, _, _) -> true);
    assertThat(s.status(s.leader(), id).answer()).isEqualTo(TxStatus.COMMITTED);

    assertThat(recoverFrom(first).finalStatus(id)).isEqualTo(TxStatus.COMMITTED);
    assertThat(plans.getFirst().tail())
        .as("it is listed as in doubt")
        .isEqualTo(new RecoveryPlan.Tail(new TxId(id.term(), id.seqno() - 1), id.seqno(), id));
  }

  /** So no rule can keep every Committed write and also drop every Invalid one. */
  @Test
  void theDiskThatIsLeftHasTheSameBytesWhetherItsLastWriteBecameCommittedOrInvalid() {
    assertThat(new LossyRecoverTest().filesLeftBy(TxStatus.COMMITTED))
        .isNotEmpty()
        .isEqualTo(new LossyRecoverTest().filesLeftBy(TxStatus.INVALID));
  }

  /** The leader dies while its write is on its way, and only then is that delivered or lost. */
  private Map<String, ByteBuffer> filesLeftBy(TxStatus fate) {
    s.network.between(List.of(first), followers, Network.Link::hold);
    TxId id = requireNonNull(s.write(first).id());
    s.await("its sync", () -> first.running().storage().log().durable().equals(id));
    first.kill();
    if (fate == TxStatus.INVALID) {
      followers.forEach(Machine::kill);
    }
    s.network.between(List.of(first), followers, Network.Link::heal);
    loseWhatIsOnItsWay();
    s.cluster.heal(followers);
    assertThat(s.status(s.leader(), id).answer()).isEqualTo(fate);

    var files = new TreeMap<String, ByteBuffer>();
    for (String name : first.folder().disk().list()) {
      try (Disk.File file = first.folder().disk().open(name)) {
        var bytes = ByteBuffer.allocate((int) file.size());
        file.read(0, bytes);
        files.put(name, bytes.flip());
      }
    }
    return files;
  }

  private LogPosition positionOf(Machine machine, TxId id) {
    s.await("its sync", () -> machine.running().storage().log().durable().seqno() >= id.seqno());
    return machine.running().storage().log().positionAt(id.seqno()).orElseThrow();
  }

  /** Leaves a write on the first leader's disk alone, and stops all three. */
  private TxId strand() {
    followers.forEach(Machine::kill);
    TxId id = requireNonNull(s.write(first).id());
    s.await("its sync", () -> first.running().storage().log().durable().equals(id));
    first.kill();
    loseWhatIsOnItsWay();
    return id;
  }

  private ReplicaStatus recoverFrom(Machine survivor, TxId... lost) {
    s.cluster.machines().forEach(s.cluster.contract()::ignore); // It allows no loss.
    s.allBut(survivor).forEach(Machine::wipe);
    s.cluster.machines().forEach(Machine::powerOff);
    loseWhatIsOnItsWay();
    s.cluster.heal(s.cluster.machines());
    recover(s.cluster.machines(), lost);
    return s.leader().running().replicaStatus();
  }

  private void recover(List<Machine> named, TxId... lost) {
    for (Machine machine : named) {
      s.run(ofSeconds(2));
      s.recover(machine, named, lost).ifPresent(plans::add);
    }
  }

  private void loseWhatIsOnItsWay() {
    s.run(ofSeconds(1));
  }
}
