package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.LogOptions;
import io.tidemark.log.Logbook;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.message.HashInquiry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All machines go back to old images. If their wall clocks give no later term, they hold the same
 * election again, and issue the same IDs.
 */
class ReissuedIdsTest {
  private static final int KEEPS_ALL = 1 << 30;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aHeadOfTheFirstTimeStopsTheClusterThoughItsIdIsCommittedAgainAndTrimmed(int voters) {
    Scenario s = reissuing(voters, 0);
    s.cluster.machines().forEach(Machine::backUp);
    Head first = s.commitAndSign(rebootOntoImages(s, s.cluster.machines()));
    Machine leader = rebootOntoImages(s, s.cluster.machines());
    while (leader.running().storage().log().base().seqno() <= first.id().seqno()) {
      s.commit(leader);
    }
    assertThat(leader.running().replicaStatus().finalStatus(first.id()))
        .isEqualTo(TxStatus.COMMITTED);

    assertThat(s.verdict(s.show(leader, first, leader))).isEqualTo(HeadVerdict.CONTRADICTED);

    s.run(ofSeconds(1));
    assertThat(s.cluster.machines())
        .allMatch(machine -> s.stopOf(machine).kind() == Stop.Kind.FORKED);
  }

  /** It sees what it would see after a power cut. */
  @Test
  void aClusterOnOldImagesGoesOnIfNobodyShowsAHead() {
    Scenario s = withLogOf(3, KEEPS_ALL);
    List<Machine> all = s.cluster.machines();
    all.forEach(Machine::backUp);
    s.commit(s.leader());
    all.forEach(Machine::powerOff);
    s.run(ofSeconds(1));
    all.forEach(Machine::restoreBackup);

    s.cluster.heal(all);
    s.run(ofSeconds(10));

    assertThat(s.cluster.leaders()).as("leaders without the commit").hasSize(1);
  }

  @Test
  void aForkWithinATermIsSeenThoughTheLogIsTrimmed() {
    Scenario s = withLogOf(1, 0);
    Machine alone = s.leader();
    Head own = s.commitAndSign(alone);
    while (alone.running().storage().log().base().seqno() <= own.id().seqno()) {
      s.commit(alone);
    }

    var other = new Head(own.epoch(), own.id(), ~own.logHash(), own.termStart(), own.termHash());

    assertThat(s.verdict(s.show(alone, other, alone)))
        .as("the other side's head")
        .isEqualTo(HeadVerdict.CONTRADICTED);
  }

  @Test
  void aForkWithinATermIsSeenByANodeThatHasSinceBeenRebuilt() {
    Scenario s = withLogOf(3, 0);
    Machine leader = s.leader();
    Machine rebuilt = s.allBut(leader).getFirst();
    Head own = s.commitAndSign(leader);
    rebuildAfter(own, s, rebuilt);

    assertThat(s.verdict(s.show(rebuilt, own, leader))).isEqualTo(HeadVerdict.CONTAINED);
    assertThat(s.verdict(s.show(rebuilt, otherSideOf(own), leader)))
        .as("the other side's head")
        .isEqualTo(HeadVerdict.CONTRADICTED);

    s.run(ofSeconds(1));
    assertThat(s.cluster.machines())
        .allMatch(machine -> s.stopOf(machine).kind() == Stop.Kind.FORKED);
  }

  @Test
  void aRebuiltNodeThatNoPeerAnswersStillPassesATrueHead() {
    Scenario s = withLogOf(3, 0);
    Machine leader = s.leader();
    Machine rebuilt = s.allBut(leader).getFirst();
    Head own = s.commitAndSign(leader);
    rebuildAfter(own, s, rebuilt);
    s.isolate(rebuilt);

    assertThat(s.verdict(s.show(rebuilt, own, leader))).isEqualTo(HeadVerdict.TOO_OLD);
  }

  @Test
  void aPeerThatLacksTheAskersOwnHeadIsNotBelieved() {
    Scenario s = withLogOf(3, 0);
    Machine leader = s.leader();
    Machine rebuilt = s.allBut(leader).getFirst();
    Head own = s.commitAndSign(leader);
    Head last = rebuildAfter(own, s, rebuilt);
    var answers = new ArrayList<HashCheck>();
    s.network.watchInquiries(
        message -> {
          if (message instanceof HashInquiry.Answer answer) {
            answers.add(answer.found());
          }
        });

    for (Head askers : List.of(last, otherSideOf(last))) {
      var question = new HashInquiry.Question(otherSideOf(own), askers);
      s.network.send(rebuilt, leader, question);
      s.run(ofSeconds(1));
    }

    assertThat(answers).containsExactly(HashCheck.DIFFERS, HashCheck.UNKNOWN);
  }

  @Test
  void aForkWithinATermIsTooOldToSeeOnceEveryNodeHasBeenRebuilt() {
    Scenario s = withLogOf(3, 0);
    Head own = s.commitAndSign(s.leader());
    s.cluster.machines().forEach(machine -> rebuildAfter(own, s, machine));

    assertThat(s.verdict(s.show(s.leader(), otherSideOf(own), s.leader())))
        .as("the other side's head")
        .isEqualTo(HeadVerdict.TOO_OLD);
  }

  /** Empties a machine once all have trimmed the head's entry, and returns its new head. */
  @CanIgnoreReturnValue
  private static Head rebuildAfter(Head head, Scenario s, Machine machine) {
    while (s.cluster.nodes().stream()
        .anyMatch(node -> node.storage().log().base().seqno() <= head.id().seqno())) {
      s.commit(s.leader());
    }
    machine.wipe();
    machine.start();
    s.await("it serves", () -> machine.running().replicaStatus().serving());
    s.run(ofSeconds(4));
    return s.headOf(machine, s.commit(s.leader()));
  }

  private static Head otherSideOf(Head own) {
    return new Head(own.epoch(), own.id(), ~own.logHash(), own.termStart(), own.termHash());
  }

  /** Two runs of one seed are one cluster, which is resumed with all its memory and clocks. */
  @Test
  void aClusterThatWasResumedWholeStopsAtALostHeadAfterATrimAndAReboot() {
    Scenario first = withLogOf(3, 0);
    Head shared = first.commitAndSign(first.leader());
    Head lost = first.commitAndSign(first.leader());
    Scenario s = withLogOf(3, 0);
    List<Machine> all = s.cluster.machines();
    Machine node = s.leader();
    assertThat(s.commitAndSign(node)).isEqualTo(shared);
    var _ = s.clients.newMove();
    assertThat(s.commit(node)).isEqualTo(lost.id());
    while (node.running().storage().log().base().seqno() <= lost.id().seqno()) {
      s.commit(node);
    }
    all.forEach(Machine::powerOff);
    s.cluster.heal(all);
    s.commit(s.leader());

    assertThat(s.verdict(s.show(node, shared, node)).isHeld()).isTrue();
    assertThat(s.verdict(s.show(node, lost, node))).isEqualTo(HeadVerdict.CONTRADICTED);

    s.run(ofSeconds(1));
    assertThat(all).allMatch(machine -> s.stopOf(machine).kind() == Stop.Kind.FORKED);
  }

  /** The volume ran on another machine meanwhile, so its last ID is above the logbook's. */
  @Test
  void aLogbookOfTheFirstTimeStopsANodeWhoseDataVolumeHasGoneOnFromAnOldImage() {
    Scenario s = reissuing(1, KEEPS_ALL);
    Machine alone = s.leader();
    alone.backUp();
    Head first = s.commitAndSign(rebootOntoImages(s, List.of(alone)));
    Logbook logbook = alone.logbook();
    s.await("a note", () -> logbook.head().equals(Optional.of(first)));
    rebootOntoImages(s, List.of(alone));
    s.commit(alone);
    s.commit(alone);

    alone.powerOff();
    alone.setLogbook(logbook);
    alone.start();
    s.run(ofSeconds(5));

    assertThat(s.stopOf(alone).kind()).isEqualTo(Stop.Kind.FORKED);
    assertThat(logbook.head()).contains(first);
  }

  /** A leader that is resumed with its memory goes on in the same term, with no election. */
  @Test
  void aHashThatOnlyTheDiskStillHasShowsAForkAndTheStopOutlastsAReboot() {
    Scenario s = withLogOf(1, KEEPS_ALL);
    Machine alone = s.leader();
    Head own = s.commitAndSign(alone);
    var other = new Head(own.epoch(), own.id(), own.logHash() + 1, own.termStart(), own.termHash());
    while (alone.running().storage().log().memoryBase() <= own.id().seqno()) {
      s.commit(alone);
    }

    assertThat(s.verdict(s.show(alone, own, alone))).isEqualTo(HeadVerdict.CONTAINED);
    assertThat(s.verdict(s.show(alone, other, alone))).isEqualTo(HeadVerdict.CONTRADICTED);

    s.run(ofMillis(500));
    alone.powerOff();
    alone.start();
    s.run(ofSeconds(10));
    assertThat(s.stopOf(alone).kind()).isEqualTo(Stop.Kind.FORKED);
    s.recover(alone, List.of(alone), own.id());
    s.commit(s.leader());
    assertThat(s.verdict(s.show(alone, other, alone))).isEqualTo(HeadVerdict.GIVEN_UP);
  }

  @Test
  void aFollowerDropsWhatItHasUncommittedFromTheOtherElectionOfItsLeadersTerm() {
    Scenario s = reissuing(3, KEEPS_ALL);
    List<Machine> all = s.cluster.machines();
    Machine rival = s.leader();
    List<Machine> others = s.allBut(rival);
    long term = s.term() + 1;
    all.forEach(Machine::kill);
    List<Machine.Image> snapshots = others.stream().map(Machine::image).toList();
    s.run(ofSeconds(1));
    s.cluster.setTap(
        (from, _, message) ->
            message instanceof Message.VoteGranted
                || (message instanceof Message.VoteRequest && from.equals(rival)));
    s.cluster.heal(all);
    s.await("its first entry", () -> rival.running().storage().log().durable().term() == term);
    all.forEach(Machine::kill);
    s.run(ofSeconds(1));
    others.forEach(machine -> machine.goBackTo(snapshots.get(others.indexOf(machine))));
    s.cluster.setTap((_, _, _) -> true);
    s.cluster.heal(others);
    Machine leader = s.leaderAmong(others);
    Head head = s.commitAndSign(leader);
    assertThat(head.id().term()).isEqualTo(term);

    rival.start();

    assertThat(s.verdict(s.show(rival, head, leader))).isEqualTo(HeadVerdict.CONTAINED);
    assertThat(all).allMatch(machine -> s.stopOf(machine) == null);
  }

  @Test
  void anIdFromTheOtherElectionOfATermIsLostThoughThatTermBeganLaterHere() {
    TermHistory forked = TermHistory.EMPTY.with(1, 1).with(2, 6);
    var ofOtherElection = new TxId(2, 5);

    assertThat(forked.afterRecovery(1002, 14, 0).isLost(ofOtherElection)).isTrue();
    assertThat(forked.afterRecovery(1002, 14, 2).isLost(ofOtherElection)).isFalse();
  }

  private static Scenario reissuing(int voters, int keptBytes) {
    Scenario s = withLogOf(voters, keptBytes);
    s.outrunTheDate();
    return s;
  }

  /** The log keeps nothing in memory that it need not. */
  private static Scenario withLogOf(int voters, int keptBytes) {
    var s = new Scenario(Profile.reference(voters).withLog(new LogOptions(500, 0, keptBytes)), 1);
    s.allowForks();
    return s;
  }

  private static Machine rebootOntoImages(Scenario s, List<Machine> machines) {
    machines.forEach(Machine::powerOff);
    s.run(ofSeconds(1));
    machines.forEach(Machine::restoreBackup);
    s.cluster.heal(machines);
    return s.leader();
  }
}
