package io.tidemark.sim;

import static io.tidemark.consensus.membership.MemberChange.Kind.PROMOTE;
import static io.tidemark.consensus.membership.MemberChange.Kind.REMOVE;
import static io.tidemark.consensus.membership.MemberChange.Kind.REPLACE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.LogEntry;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.replica.read.ReadView;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The members change, and machines that have left come back. */
class MembershipTest {
  private final Scenario s = new Scenario(3);
  private final Machine a = s.leader();
  private final Machine b = s.allBut(a).getFirst();
  private final Machine c = s.allBut(a).getLast();

  /** Cuts c off, and has its successor become a voter. */
  private Machine replaceC() {
    s.isolate(c);
    assertThat(s.change(REPLACE, c.name())).isCompleted();
    Machine successor = s.machine(c.name());
    s.await("a vote for it", () -> s.cluster.history().members().isVoter(successor.id()));
    return successor;
  }

  @Test
  void aReplacedMachineElectsNobodyAndCommitsNothing() {
    Machine successor = replaceC();
    b.kill();
    TxId id = s.commit(a);

    s.cluster.isolate(List.of(a, successor));
    s.cluster.heal(List.of(b, c));
    s.run(ofSeconds(5));

    assertThat(List.of(b, c)).noneMatch(machine -> machine.running().replicaStatus().leading());
    s.healAndSettle();
    assertThat(s.status(b, id).answer()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aReplacedMachinesVoteDoesNotCountThoughNobodyHasToldIt() {
    Machine successor = replaceC();
    s.headOf(b, s.commit(a));
    var granted = new AtomicBoolean();
    s.cluster.setTap(
        (from, _, message) -> {
          boolean isItsVote = from.equals(c) && message instanceof Message.VoteGranted;
          granted.compareAndSet(false, isItsVote);
          return isItsVote || (from.equals(b) && message instanceof Message.VoteRequest);
        });
    long term = b.running().replicaStatus().term();
    a.kill();
    successor.kill();

    s.cluster.heal(List.of(b, c));
    s.run(ofSeconds(5));

    assertThat(granted).isTrue();
    assertThat(b.running().replicaStatus().term()).isEqualTo(term);
  }

  @Test
  void anOldDiskThatStillListsTheReplacedMachineLearnsBetterInItsRollCall() {
    a.backUp();
    Machine successor = replaceC();
    b.kill();
    TxId id = s.commit(a);
    a.restoreBackup();
    s.isolate(successor);
    s.cluster.heal(List.of(a, b, c));

    s.run(ofSeconds(5));

    assertThat(s.limitedBy(a)).contains("roll call from " + successor.id());
    s.healAndSettle();
    assertThat(s.status(a, id).answer()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aRollCallFindsAPromotionThatOnlyTheNewVoterStillHolds() {
    s.cluster.setTap((_, to, message) -> !to.equals(b) || !promotesASuccessor(message));
    Machine successor = replaceC();
    TxId id = s.commit(a);
    a.wipe();
    s.isolate(successor);
    s.cluster.heal(List.of(a, b));

    s.run(ofSeconds(5));

    assertThat(s.limitedBy(a)).contains("roll call from " + successor.id());
    s.healAndSettle();
    assertThat(s.status(a, id).answer()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aRollCallFindsAPromotionThoughTheOtherVoterHasHeardNothingSinceItWasMade() {
    var promoted = new AtomicBoolean();
    s.cluster.setTap(
        (_, to, message) -> {
          promoted.compareAndSet(false, promotesASuccessor(message));
          return !(to.equals(b) && promoted.get());
        });
    Machine successor = replaceC();
    TxId id = s.commit(a);
    a.wipe();
    s.isolate(successor);
    s.run(ofSeconds(1)); // A message that is still on its way would give the commit away.
    s.cluster.setTap((_, _, _) -> true);
    s.cluster.heal(List.of(a, b));

    s.run(ofSeconds(10));

    assertThat(s.limitedBy(a)).contains("roll call from " + successor.id());
    s.healAndSettle();
    assertThat(s.status(a, id).answer()).isEqualTo(TxStatus.COMMITTED);
  }

  private boolean promotesASuccessor(Message message) {
    return message instanceof Message.Append append
        && append.entries().stream()
            .filter(entry -> entry.kind() == LogEntry.Kind.MEMBERS)
            .map(entry -> Membership.decode(ByteBuffer.wrap(entry.payload())))
            .anyMatch(members -> members.isVoter(new NodeId(c.name(), 1)));
  }

  @Test
  void afterAReplacementAPowerCutWaitsForNeitherMachine() {
    c.kill();
    s.cluster.setTap((from, _, _) -> from.id().generation() == 0);
    assertThat(s.change(REPLACE, c.name())).isCompleted();

    List.of(a, b).forEach(Machine::powerOff);
    s.cluster.heal(List.of(a, b));

    s.commit(s.leaderAmong(List.of(a, b)));
  }

  @Test
  void aChangeThatWasNotCommittedIsUndoneWithItsEntry() {
    s.isolate(a);
    var removal = Operator.ask(a.running(), REMOVE, c.name());
    s.commit(s.leaderAmong(List.of(b, c)));
    assertThat(a.running().replica().report().members()).hasSize(2);

    s.healAndSettle();

    assertThat(removal).isCompletedExceptionally();
    assertThat(a.running().replica().report().members()).hasSize(3);
  }

  @Test
  void aRollCallAwaitsAVoterWhoseRemovalWasNotCommitted() {
    b.backUp();
    s.isolate(a);
    var _ = Operator.ask(a.running(), REMOVE, c.name());
    TxId id = s.commit(s.leaderAmong(List.of(b, c)));
    s.isolate(c);
    b.powerOff();
    b.restoreBackup();
    s.run(ofSeconds(1)); // A message that is still on its way would give the commit away.
    s.cluster.heal(List.of(a, b));

    s.run(ofSeconds(10));

    assertThat(s.limitedBy(b)).contains("roll call from " + c.id());
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void aNonVoterServesCommittedReadsAndCountsForNothing() {
    Machine auditor = s.add("east-9");
    TxId id = s.commit(a);
    assertThat(s.read(auditor, ReadView.COMMITTED, id).answered()).isTrue();
    assertThat(s.status(auditor, id).answer()).isEqualTo(TxStatus.COMMITTED);

    s.isolate(a, auditor);
    Attempt doomed = s.write(a);
    s.commit(s.leaderAmong(List.of(b, c)));

    s.healAndSettle();
    assertThat(doomed.status()).isNotEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void threeBecomeFiveOthersUnderLoadWithNoWriteInvalid() {
    s.clients.start(20 * World.MS);
    for (String name : List.of("east-5", "east-6", "central-5", "central-6", "west-5")) {
      s.add(name);
      assertThat(s.change(PROMOTE, name)).isCompleted();
    }
    var moved = s.leader().running().service().transferLeadership("east-5");
    s.await("the handover", moved::isDone);
    for (Machine founder : List.of(a, b, c)) {
      assertThat(s.change(REMOVE, founder.name())).isCompleted();
    }
    s.run(ofSeconds(2));

    assertThat(s.cluster.history().members().voters()).hasSize(5);
    assertThat(s.count("write Invalid")).isZero();
    assertThat(s.limitedBy(c)).contains("removed");
    s.healAndSettle();
  }

  @Test
  void changesThatCannotWorkAreRefused() {
    s.isolate(s.add("east-9"));
    c.kill();
    s.run(ofSeconds(2));

    assertThatThrownBy(s.change(PROMOTE, "east-9")::join).hasMessageContaining("not caught up");
    assertThatThrownBy(s.change(REMOVE, b.name())::join).hasMessageContaining("majority");
    assertThatThrownBy(s.change(REMOVE, a.name())::join).hasMessageContaining("hand over");
    assertThatThrownBy(s.change(REPLACE, "north-1")::join).hasMessageContaining("no member");
    s.commit(a);
  }

  @Test
  void anEmptyDiskFindsMembersThatItsConfigurationDoesNotList() {
    Machine newcomer = s.add("east-9");
    assertThat(s.change(PROMOTE, newcomer.name())).isCompleted();
    for (Machine founder : List.of(b, c)) {
      assertThat(s.change(REMOVE, founder.name())).isCompleted();
      founder.kill();
    }
    s.cluster.configure(Cluster.Files.STALE);

    a.wipe();
    a.start();

    s.await("it serves", () -> a.running().replicaStatus().serving());
  }

  @Test
  void aRemovedMachineThatRebootsIsNotConfirmedAndSaysWhy() {
    assertThat(s.change(REMOVE, c.name())).isCompleted();

    c.powerOff();
    c.start();
    s.run(ofSeconds(2));

    assertThat(s.limitedBy(c)).contains("is not among the members");
  }

  @Test
  void aNameThatComesBackHasANewGeneration() {
    s.isolate(c);
    assertThat(s.change(REMOVE, c.name())).isCompleted();

    assertThat(s.add(c.name()).id()).isEqualTo(new NodeId(c.name(), 1));
  }
}
