package io.tidemark.sim;

import static io.tidemark.consensus.membership.MemberChange.Kind.REMOVE;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.message.Message;
import org.junit.jupiter.api.Test;

/** What a leader waits for before it appends a list of members. A removal takes two such lists. */
class OneChangeAtATimeTest {
  @Test
  void theListBeforeMustBeCommitted() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    long last = s.commit(leader).seqno();
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Bulk));

    var _ = Operator.ask(leader.running(), REMOVE, "west-1");
    s.run(ofMillis(500));

    assertThat(latestListOf(leader)).isEqualTo(last + 1);
    s.healAndSettle();
  }

  @Test
  void itsLeaseMustRestOnTheVotersOfThatList() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine staying = s.machine("west-1");
    long last = s.commit(leader).seqno();
    s.cluster.setTap(
        (_, to, message) -> !(to.equals(staying) && message instanceof Message.Heartbeat));
    s.run(ofMillis(120));

    var _ = Operator.ask(leader.running(), REMOVE, s.allBut(leader, staying).getFirst().name());
    s.await("its commit", () -> leader.running().replicaStatus().committed().seqno() > last);
    s.run(ofMillis(50));

    assertThat(latestListOf(leader)).isEqualTo(last + 1);
    s.healAndSettle();
  }

  @Test
  void itsTermMustHaveACommit() {
    var s = new Scenario(5);
    Machine old = s.leader();
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Bulk));
    old.kill();
    s.await("an election", () -> !s.cluster.leaders().isEmpty());
    s.run(ofMillis(200));
    Machine leader = s.cluster.leaders().getFirst().machine();
    long before = latestListOf(leader);

    var removal = Operator.ask(leader.running(), REMOVE, old.name());
    s.run(ofMillis(200));

    assertThat(latestListOf(leader)).isEqualTo(before);
    assertThat(removal).isCompletedExceptionally();
    s.healAndSettle();
  }

  private static long latestListOf(Machine machine) {
    return machine.running().storage().log().members().changedAt();
  }
}
