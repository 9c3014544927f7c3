package io.tidemark.sim;

import static io.tidemark.consensus.membership.MemberChange.Kind.ADD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation by name and a new member of that name have both passed their nodes' checks. */
class RevokedNameTest {
  private static final String NAME = "east-9";

  private final Scenario s = new Scenario(3);
  private final Machine leader = s.leader();

  @Test
  void aRevocationThatComesSecondIsRefusedThroughAnyNode() {
    List<Machine> founders = List.copyOf(s.cluster.machines());
    s.add(NAME);

    for (Machine machine : founders) {
      CompletableFuture<TxId> answer = revoke(machine, NAME, Role.ADMIN);
      s.await("an answer", answer::isDone);

      assertThat(answer).isCompletedExceptionally();
      assertThat(answer.exceptionNow()).hasMessageContaining("by serial number");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PT0S", "PT30S"})
  void aMemberThatComesSecondIsRefusedWhetherTheRevocationIsPendingOrOld(Duration delay) {
    long checked = s.commit(leader).seqno();
    revokeOnTheLeader(NAME);
    s.run(delay);

    CompletableFuture<?> answer = add(checked);

    assertThat(answer).isCompletedExceptionally();
    assertThat(answer.exceptionNow()).hasMessageContaining(NAME + " is revoked");
  }

  @Test
  void thePendingRevocationOfAnotherNameHoldsUpNoMember() {
    long checked = s.commit(leader).seqno();
    revokeOnTheLeader("north");

    assertThat(add(checked)).isCompleted();
  }

  @Test
  void aNodeCanStillRestoreARevocationThatARecoveryPutInForce() {
    s.add(NAME);
    CompletableFuture<TxId> answer = revoke(leader, NAME, Role.NODE);
    s.await("an answer", answer::isDone);

    assertThat(answer).isCompleted();
  }

  private CompletableFuture<?> add(long checkedSeqno) {
    var answer =
        leader.running().service().changeMembers(new MemberChange(ADD, NAME), checkedSeqno);
    s.await("an answer", answer::isDone);
    return answer;
  }

  private void revokeOnTheLeader(String name) {
    TxId before = leader.running().replicaStatus().applied();
    CompletableFuture<TxId> answer = revoke(leader, name, Role.ADMIN);
    s.await("an ID", () -> !leader.running().replicaStatus().applied().equals(before));
    assertThat(answer).isNotDone();
  }

  private static CompletableFuture<TxId> revoke(Machine through, String name, Role role) {
    var by = new Principal("caller", role);
    var write = new Operation.ServerWrite(List.of(Revocations.ofName(name, by)));
    return UnjudgedWrite.commit(through.running(), Request.of(by, write));
  }
}
