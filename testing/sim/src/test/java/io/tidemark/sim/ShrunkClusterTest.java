package io.tidemark.sim;

import static io.tidemark.consensus.MemberChange.Kind.PROMOTE;
import static io.tidemark.consensus.MemberChange.Kind.REMOVE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.consensus.message.Message;
import io.tidemark.known.KnownIssue;
import java.util.List;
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
  void norIfThatOneHadBeenRemovedBeforeAndCameBackWithItsFolder() {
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
  void norOneWithAnEmptyFolderIfTheOtherNeverHeardOfItsRemoval() {
    removeBothUnheard();
    a.toTheDataOnly(Machine::wipe);

    assertThatItWaits();
    assertThat(s.recover(a, List.of(a, b)).orElseThrow().mayLoseCommits()).isTrue();
  }

  @Test
  @KnownIssue("an empty machine for a lone voter goes on from a removed one that was never told")
  void norOneOnAnEmptyMachineIfTheOtherNeverHeard() {
    removeBothUnheard();
    a.wipe();

    assertThatItWaits();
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
    s.isolate(a);
    remove(b);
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
    assertThat(s.limitedBy(a)).contains("no disk that answers has");
  }
}
