package io.tidemark.sim;

import static io.tidemark.consensus.membership.MemberChange.Kind.PROMOTE;
import static io.tidemark.consensus.membership.MemberChange.Kind.REMOVE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Voters are removed. The last one never holds its own removal, and its log still lists it. */
class ShrunkClusterTest {
  private final Scenario s = new Scenario(3);
  private final Machine a = s.leader();
  private final Machine b = s.allBut(a).getFirst();
  private final Machine c = s.allBut(a).getLast();

  @Test
  void aLoneVoterOnAnEmptyMachineDoesNotGoOnFromARemovedOnesLog() {
    remove(c);
    remove(b);
    // As when its certificate is revoked at once. It does not forget at a reboot either.
    s.cluster.setTap((_, _, _) -> false);
    s.run(ofSeconds(1));
    b.powerOff();
    s.commit(a);
    a.powerOff();
    a.wipe();

    assertThatItWaits();
  }

  @Test
  void aLoneVoterWaitsThoughTheRemovedOneHadOnceComeBackWithItsFolder() {
    remove(b);
    s.run(ofSeconds(1));
    b.powerOff();
    Machine again = s.add(b.name());
    again.goBackTo(b.image());
    again.start();
    s.run(ofSeconds(3));
    assertThat(s.change(PROMOTE, again.name())).isCompleted();
    remove(c);
    remove(again);
    s.commit(a);
    s.run(ofSeconds(1));
    a.powerOff();
    a.wipe();

    assertThatItWaitsBeside(again);
  }

  @Test
  void aLoneVoterWithAnEmptyFolderWaitsAndRecoverNamesTheRisk() {
    removeBothUnheard();
    TxId last = a.folder().engine().position();
    a.toTheDataOnly(Machine::wipe);

    assertThatItWaits();
    assertThat(s.recover(a, List.of(a, b), last).orElseThrow().mayLoseCommits()).isTrue();
  }

  @Test
  void aLoneVoterOnAnEmptyMachineWaitsThoughTheRemovedOneSawOnlyTheLeavingMark() {
    removeBothUnheard();
    a.wipe();

    assertThatItWaits();
  }

  @Test
  void noCommitIsLostAtWhicheverMomentOfTheRemovalTheLinkIsCut() {
    List<Boolean> removed =
        IntStream.rangeClosed(0, 100)
            .parallel()
            .mapToObj(step -> new ShrunkClusterTest().removeAndCutAfter(Duration.ofMillis(step)))
            .toList();

    assertThat(removed).as("the sweep spans the removal").contains(false, true);
  }

  /** Returns whether the removal took effect. If it did, the lone voter commits and is lost. */
  private boolean removeAndCutAfter(Duration delay) {
    remove(c);
    var removal = Operator.ask(a.running(), REMOVE, b.name());
    s.run(delay);
    s.isolate(a);
    s.await("an answer", removal::isDone);
    if (removal.isCompletedExceptionally()) {
      s.healAndSettle();
      return false;
    }
    s.commit(a);
    a.powerOff();
    a.wipe();
    assertThatItWaits();
    return true;
  }

  @Test
  void aNewLeaderClearsALeavingMarkThatWasNotFollowedByTheRemoval() {
    remove(c);
    var removal = Operator.ask(a.running(), REMOVE, b.name());
    s.await("the mark", () -> b.running().replica().membership().leaving().isPresent());
    a.kill();
    s.healAndSettle();

    assertThat(removal).isNotCompleted();
    assertThat(s.cluster.history().members().stayingVoters())
        .containsExactlyInAnyOrder(a.id(), b.id());
  }

  @Test
  void aVoterThatGetsNoEntriesIsNotLeftToMakeAMajority() {
    s.cluster.setTap((_, to, message) -> !(to.equals(c) && message instanceof Message.Bulk));
    s.commit(a);
    s.run(ofSeconds(1));
    assertThatThrownBy(s.change(REMOVE, b.name())::join).hasMessageContaining("not done yet");
    s.run(ofSeconds(5));
    assertThatThrownBy(s.change(REMOVE, b.name())::join).hasMessageContaining("too few");

    s.commit(a);
  }

  private void removeBothUnheard() {
    remove(c);
    var removal = Operator.ask(a.running(), REMOVE, b.name());
    s.await("the removal", () -> !a.running().replica().membership().contains(b.id()));
    s.isolate(a);
    s.await("its commit", removal::isDone);
    assertThat(removal).isCompleted();
    assertThat(b.running().replica().membership().isVoter(b.id())).isTrue();
    s.commit(a);
    s.run(ofSeconds(1));
    a.powerOff();
  }

  private void remove(Machine machine) {
    assertThat(s.change(REMOVE, machine.name())).isCompleted();
  }

  private void assertThatItWaits() {
    assertThatItWaitsBeside(b);
  }

  private void assertThatItWaitsBeside(Machine removed) {
    c.kill();
    s.cluster.setTap((_, _, _) -> true);
    s.cluster.configure(Cluster.Files.STALE);
    s.cluster.heal(List.of(a, removed));
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(a)).contains("Committed writes may be lost");
  }
}
