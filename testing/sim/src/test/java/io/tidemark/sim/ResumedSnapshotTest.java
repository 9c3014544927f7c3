package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Missing;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.log.Log;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A write commits on two nodes of three. One of them goes down, and the other is resumed from a
 * snapshot of before the write, beside the third, which never had it.
 */
class ResumedSnapshotTest {
  private final Scenario s = new Scenario(3);
  private final List<Machine> all = s.cluster.machines();
  private final Machine holder = s.leader();
  private final List<Machine> pair = s.allBut(holder);
  private final Machine resumed = pair.getFirst();
  private final Machine behind = pair.getLast();
  private final Head lost = commitAndGoBack();

  @Test
  void aHeadThatComesInTimeStopsThePairUntilTheHolderBringsTheWriteBack() {
    s.reconnect(behind, lost, holder);
    s.run(ofSeconds(5));
    for (Machine machine : pair) {
      assertThat(s.stopOf(machine).kind()).isEqualTo(Stop.Kind.MISSING);
      assertThat(s.stopOf(machine).missing())
          .containsExactly(new Missing(lost.id(), List.of(holder.name()), List.of()));
    }

    s.healAndSettle();

    s.assertEverywhere(lost.id(), TxStatus.COMMITTED);
  }

  @Test
  void theSilentVoterIsNamedThoughTheHeadWasSignedByTheNodeThatWentBack() {
    s.reconnect(behind, lost, resumed);
    s.run(ofSeconds(5));

    for (Machine machine : pair) {
      assertThat(Missing.describe(s.stopOf(machine).missing()))
          .isEqualTo("%s (held by %s, if by any node)", lost.id(), holder.name());
    }
  }

  @Test
  void theWriteComesBackThoughBothHoldALaterTermsEntryThatNeverCommitted() {
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Ack));
    s.await(
        "a first entry on both",
        () -> pair.stream().allMatch(m -> logOf(m).durable().term() > lost.id().term()));
    s.show(behind, lost, holder);
    s.run(ofSeconds(3));

    s.healAndSettle();

    s.assertEverywhere(lost.id(), TxStatus.COMMITTED);
  }

  @Test
  void aRollCallPrefersTheHoldersLogToOneOfALaterTerm() {
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Ack));
    s.await(
        "a first entry on both",
        () -> pair.stream().allMatch(m -> logOf(m).durable().term() > lost.id().term()));
    all.forEach(Machine::powerOff);
    s.run(ofSeconds(1));

    s.reconnect(behind, lost, holder);
    s.healAndSettle();

    s.assertEverywhere(lost.id(), TxStatus.COMMITTED);
  }

  /** The pair sees what it would see after a restart of one process and the death of the holder. */
  @Test
  void withNoHeadInReachThePairElectsALeader() {
    s.allowForks();
    s.run(ofSeconds(10));

    assertThat(s.cluster.leaders()).as("leaders without the commit").hasSize(1);
  }

  @Test
  void aPairThatHasServedStopsAtTheFirstHead() {
    fork();

    assertThat(s.verdict(s.show(behind, lost, holder))).isEqualTo(HeadVerdict.CONTRADICTED);

    assertThat(behind.running().replicaStatus().finalStatus(lost.id())).isNull();
    s.run(ofMillis(200));
    assertThatAllHaveStopped(pair);
  }

  @Test
  void anUnsignedClaimIsContradictedAndStopsNothing() {
    fork();

    assertThat(s.verdict(behind.running().service().judge(lost)))
        .isEqualTo(HeadVerdict.CONTRADICTED);

    s.run(ofSeconds(3));
    s.commit(behind);
  }

  /** A bank could have made it up. */
  @Test
  void aTrueHeadThatIsUnsignedStopsNothing() {
    fork();

    s.verdict(behind.running().service().judge(lost));
    s.run(ofSeconds(3));

    assertThat(s.cluster.leaders()).as("leaders without the commit").hasSize(1);
  }

  @Test
  void theHoldersReturnStopsAllThroughRebootsAndChangesNoDisk() {
    TxId other = fork().id();
    holder.start();
    s.run(ofSeconds(1));
    assertThatAllHaveStopped(all);
    assertThat(s.limitedBy(holder)).contains("Keep every data folder").doesNotContain("empty");

    all.forEach(Machine::powerOff);
    s.run(ofSeconds(1));
    s.cluster.heal(pair);
    s.run(ofSeconds(5));
    assertThatAllHaveStopped(pair);
    holder.start();
    s.run(ofSeconds(10));

    assertThatAllHaveStopped(all);
    assertThat(logOf(holder).last()).isEqualTo(lost.id());
    assertThat(pair).allMatch(machine -> logOf(machine).last().equals(other));
  }

  @Test
  void onlyARecoveryThatNamesTheHeadEndsTheStopAndTheHeadThenStopsNothing() {
    TxId other = fork().id();
    holder.start();
    s.run(ofSeconds(2));
    assertThatThrownBy(() -> s.recover(behind, all)).hasMessageContaining("--give-up " + lost.id());
    assertThatThrownBy(() -> s.recover(behind, all, other))
        .hasMessageContaining("--give-up " + lost.id());

    RecoveryPlan plan = s.recover(behind, all, lost.id()).orElseThrow();
    Head after = s.commitAndSign(s.leaderAmong(pair));

    assertThat(plan.lost())
        .containsExactly(new Missing(lost.id(), List.of(holder.name()), List.of()));
    assertThat(after.epoch().firstTerm()).isGreaterThan(other.term());
    assertThat(s.verdict(s.show(behind, lost, holder))).isEqualTo(HeadVerdict.GIVEN_UP);
    holder.powerOff();
    holder.start();
    s.run(ofSeconds(5));
    s.commit(behind);
    assertThat(behind.running().replicaStatus().finalStatus(other)).isEqualTo(TxStatus.COMMITTED);
    assertThatThrownBy(() -> behind.running().replicaStatus().status(lost.id()))
        .hasMessageContaining("was lost");
    assertThat(s.stopOf(holder).kind()).isEqualTo(Stop.Kind.GIVEN_UP);
    assertThat(logOf(holder).last()).isEqualTo(lost.id());
  }

  @Test
  void anOperatorCanKeepTheHoldersSideInstead() {
    Head other = fork();
    holder.start();
    s.run(ofSeconds(2));
    pair.forEach(Machine::wipe);
    s.cluster.heal(all);
    s.run(ofSeconds(2));
    assertThatThrownBy(() -> s.recover(holder, all))
        .hasMessageContaining("--give-up " + other.id());
    assertThatThrownBy(() -> s.recover(behind, all))
        .hasMessageContaining("--give-up " + other.id());

    all.forEach(machine -> s.recover(machine, all, other.id()));
    s.await(
        "all serve", () -> s.cluster.nodes().stream().allMatch(n -> n.replicaStatus().serving()));

    assertThat(s.verdict(s.show(behind, lost, holder)).isHeld()).isTrue();
    assertThat(s.verdict(s.show(behind, other, behind))).isEqualTo(HeadVerdict.GIVEN_UP);
    s.commit(behind);
  }

  private Head commitAndGoBack() {
    Machine.Image snapshot = resumed.image();
    behind.kill();
    Head head = s.commitAndSign(holder);
    all.forEach(Machine::kill);
    s.run(ofSeconds(1));
    resumed.goBackTo(snapshot);
    s.cluster.heal(pair);
    return head;
  }

  /** Lets the pair commit something else in the write's place. */
  private Head fork() {
    s.allowForks();
    Head head = s.commitAndSign(s.leaderAmong(pair));
    s.run(ofMillis(200));
    return head;
  }

  private void assertThatAllHaveStopped(List<Machine> machines) {
    for (Machine machine : machines) {
      assertThat(s.stopOf(machine).kind()).isEqualTo(Stop.Kind.FORKED);
      assertThatThrownBy(machine.running().replicaStatus()::requireServing)
          .hasMessageContaining("%s (held by %s)", lost.id(), holder.name());
    }
  }

  private static Log logOf(Machine machine) {
    return machine.running().storage().log();
  }
}
