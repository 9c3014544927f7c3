package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes lose power. One stays off and one is empty, so only one other has the last commit. */
class RecoverTest {
  private final Scenario s = new Scenario(5);
  private final Machine gone = s.leader();
  private final Machine holder = s.allBut(gone).get(0);
  private final Machine emptied = s.allBut(gone).get(1);
  private final List<Machine> others = s.allBut(gone, holder);
  private TxId id = TxId.ZERO;

  @BeforeEach
  void losePower() {
    s.allBut(gone, holder, emptied).forEach(Machine::powerOff);
    id = s.commit(gone);
    s.cluster.machines().forEach(Machine::powerOff);
    emptied.wipe();
    s.isolate(holder);
    holder.start();
    s.cluster.heal(others);
    s.run(ofSeconds(2));
  }

  @Test
  void aNamedNodeThatIsOutOfReachIsNotGivenUp() {
    for (Machine machine : others) {
      assertThatThrownBy(() -> s.recover(machine, s.allBut(gone)))
          .hasMessageContaining("no answer from " + holder);
    }
    assertThatNoneIsConfirmed();

    s.cluster.heal(s.allBut(gone));
    s.run(ofSeconds(1));
    for (Machine machine : s.allBut(gone)) {
      RecoveryPlan done = s.recover(machine, s.allBut(gone)).orElseThrow();
      assertThat(done.givenUp()).containsExactly(gone.name());
      assertThat(done.mayLoseCommits()).isFalse();
    }

    assertThat(s.status(s.leader(), id).answer()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void withNoNamesNobodyIsGivenUp() {
    assertThatThrownBy(() -> s.recover(emptied, List.of())).hasMessageContaining(holder.name());
    assertThatNoneIsConfirmed();
  }

  @Test
  void aNodeThatAnswersMustBeNamed() {
    assertThatThrownBy(() -> s.recover(emptied, List.of(emptied)))
        .hasMessageContaining("name every node that runs");
    assertThatNoneIsConfirmed();
  }

  @Test
  void givingTheHolderUpSaysThatCommitsMayBeLost() {
    RecoveryPlan done = s.recover(emptied, others).orElseThrow();

    assertThat(done.givenUp()).containsExactlyInAnyOrder(gone.name(), holder.name());
    assertThat(done.mayLoseCommits()).isTrue();
  }

  @Test
  void aMemberThatAnswersBeforeTheRecoveryHasEndedCallsItOff() {
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.CopyReply));
    assertThat(s.recover(emptied, others)).isPresent();
    s.run(ofSeconds(1));

    s.cluster.heal(s.allBut(gone));
    s.run(ofSeconds(1));
    s.cluster.setTap((_, _, _) -> true);

    assertThatNoneIsConfirmed();
  }

  private void assertThatNoneIsConfirmed() {
    s.run(ofSeconds(5));
    assertThat(s.cluster.machines()).allMatch(machine -> machine.witness() == null);
  }
}
