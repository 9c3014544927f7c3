package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.consensus.message.Message.VoteGranted;
import io.tidemark.consensus.message.Message.VoteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whose backing makes a leader, in races that few seeds meet. */
class VotingTest {
  private final Scenario s = new Scenario(3);
  private final Machine a = s.leader();
  private final Machine b = s.allBut(a).getFirst();
  private final Machine c = s.allBut(a).getLast();

  @Test
  void aVoteElectsNobodyUntilItIsOnDisk() {
    s.cluster.setTap(
        (_, to, message) -> {
          if (message instanceof VoteRequest request && request.poll() == Poll.ELECTION) {
            to.stallDisk(true);
          }
          return true;
        });
    a.kill();
    s.await("a request for a vote", () -> b.diskStalled() || c.diskStalled());

    assertNeverLeads(b, c);

    s.healAndSettle();
  }

  @Test
  void aShorterLogOfTheSameTermGetsNoVoteThoughNoHeadShowsWhatItLacks() {
    s.cluster.setTap(
        (from, to, _) ->
            !from.equals(a)
                || (to.equals(c)
                    && a.running().replicaStatus().committed().seqno()
                        < a.running().storage().log().last().seqno()));
    s.commit(a);
    a.kill();
    s.cluster.setTap((from, _, message) -> from.equals(b) || !(message instanceof VoteRequest));

    assertNeverLeads(b);

    s.healAndSettle();
  }

  @Test
  void aRefusalThatRestsOnAnUndoneWriteDoesNotOutliveTheElection() {
    s.isolate(a);
    s.write(a, new Bank.Move(1001, 0, 1, 100, false, Bank.Kind.PLAIN));
    a.delayNextHandIn(950 * World.MS);
    var overdraws = new Bank.Move(1002, 0, 1, 50, true, Bank.Kind.PLAIN);
    Attempt late = s.clients.write(a.running(), List.of(overdraws)).getFirst();
    s.await(
        "a new term",
        () -> b.running().replicaStatus().term() > a.running().replicaStatus().term());
    s.cluster.heal(s.cluster.machines());

    s.await("an answer", late::over);

    assertThat(late.status()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aNonVoterMakesNoMajorityWithACandidate() {
    s.isolate(b, s.add("east-9"));

    assertNeverLeads(b);

    s.healAndSettle();
  }

  @Test
  void anIdleLeaderThatHearsNobodyStepsDown() {
    s.isolate(a);

    assertThat(s.await("it steps down", () -> !leads(a))).isLessThan(ofSeconds(1));
  }

  @Test
  void aVoterWhoseDiskHasForgottenItsVoteGivesNoSecondOneInThatTerm() {
    s.outrunTheDate();
    // Both a and b stand once. Their requests are held back, and the votes of c are lost.
    var requests = new HashMap<Machine, VoteRequest>();
    var votedFor = new ArrayList<Machine>();
    s.cluster.setTap(
        (from, to, message) ->
            switch (message) {
              case VoteRequest request when request.poll() == Poll.ELECTION -> {
                requests.put(from, request);
                yield false;
              }
              case VoteRequest _ -> !from.equals(c) && !requests.containsKey(from);
              case VoteGranted vote when vote.poll() == Poll.ELECTION -> {
                votedFor.add(to);
                yield false;
              }
              default -> true;
            });
    c.backUp();
    a.kill();
    s.network.between(List.of(a, b), List.of(a, b), Network.Link::cut);
    a.start();
    s.await("two candidates", () -> requests.size() == 2);
    assertThat(requests.get(a).term()).isEqualTo(requests.get(b).term());
    c.deliver(replica -> replica.receive(requests.get(a)));
    s.await("the first vote", () -> votedFor.contains(a));

    c.powerOff();
    c.restoreBackup();
    c.start();
    s.await("its roll call", () -> !c.forgetful());
    s.run(ofSeconds(3)); // A node that has just started votes for nobody.
    c.deliver(replica -> replica.receive(requests.get(b)));
    s.run(ofSeconds(1));

    assertThat(votedFor).containsExactly(a);
    s.healAndSettle();
  }

  private void assertNeverLeads(Machine... some) {
    assertThat(
            s.world.runUntil(
                () -> List.of(some).stream().anyMatch(VotingTest::leads), ofSeconds(10)))
        .as("one of %s leads", List.of(some))
        .isFalse();
  }

  private static boolean leads(Machine machine) {
    return machine.running().replicaStatus().leading();
  }
}
