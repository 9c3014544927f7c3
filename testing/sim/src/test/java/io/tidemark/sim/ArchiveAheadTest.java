package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.ArchiveView;
import io.tidemark.consensus.message.ArchiveView.State;
import io.tidemark.consensus.message.Message;
import io.tidemark.known.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The archive has commits that the cluster lacks, or may have, and not every node can find out. */
class ArchiveAheadTest {
  private static final ArchiveView AHEAD = new ArchiveView(new TxId(1, 1_000_000), State.CHECKED);
  private static final ArchiveView AWAITED = new ArchiveView(TxId.ZERO, State.AWAITED);
  private static final ArchiveView UNCHECKED = new ArchiveView(TxId.ZERO, State.UNCHECKED);

  private final Scenario s = new Scenario(3);
  private final Machine leader = s.leader();
  private final Machine unaware = s.allBut(leader).getFirst();
  private final Machine third = s.allBut(leader).getLast();

  @Test
  void theLeaderTakesNoWriteFromIt() {
    TxId last = s.commit(unaware);
    s.allBut(unaware).forEach(machine -> machine.setArchive(AHEAD));
    s.run(ofSeconds(1));

    var _ = s.clients.write(unaware.running(), List.of(s.clients.newMove()));
    s.run(ofSeconds(30));

    assertThat(s.cluster.nodes()).allMatch(node -> node.standing().applied().equals(last));
    s.cluster.machines().forEach(machine -> machine.setArchive(ArchiveView.NONE));
    s.run(ofSeconds(1));
    assertThat(s.commit(unaware)).isGreaterThan(last);
  }

  @Test
  void norDoesItCommitWithTheOthersVotes() {
    TxId last = s.commit(unaware);
    s.allBut(unaware).forEach(machine -> machine.setArchive(AHEAD));
    s.run(ofSeconds(1));
    s.cluster.setTap(
        (from, _, message) ->
            from.equals(unaware)
                || !(from.equals(leader) || message instanceof Message.VoteRequest));
    assertThat(
            s.world.runUntil(
                () -> unaware.name().equals(third.running().standing().leader()), ofSeconds(20)))
        .isTrue();
    s.run(ofSeconds(1));
    assertThat(unaware.running().standing().serving()).isFalse();

    assertThat(commitsThrough(unaware)).as("a write after %s", last).isFalse();
  }

  @Test
  void oneFollowersWordIsEnoughUntilItIsTakenBack() {
    TxId last = s.commit(leader);
    for (ArchiveView view : List.of(AHEAD, new ArchiveView(last, State.FORKED))) {
      third.setArchive(view);
      s.run(ofSeconds(1));
      assertThat(commitsThrough(leader)).as("with %s", view).isFalse();

      third.setArchive(ArchiveView.NONE);
      s.run(ofSeconds(1));
      assertThat(commitsThrough(leader)).isTrue();
    }
  }

  @Test
  void theWordOutlastsItsAuthorAndAHandOver() {
    onlyTheThirdFindsItAheadAndStops();

    leader.running().reception().retire();
    s.await("a hand-over", () -> unaware.name().equals(leader.running().standing().leader()));
    s.run(ofSeconds(2));

    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  void andARestartOfEachOtherNodeInTurn() {
    onlyTheThirdFindsItAheadAndStops();

    List.of(leader, unaware).forEach(this::restart);

    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  @KnownIssue("nodes that cannot reach the archive forget that it is ahead if all stop at once")
  void andARestartOfAllAtOnce() {
    onlyTheThirdFindsItAheadAndStops();

    List.of(leader, unaware).forEach(Machine::kill);
    List.of(leader, unaware).forEach(Machine::start);
    s.run(ofSeconds(10));

    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  @KnownIssue("a majority that takes empty mount points for a new archive overrules an absent node")
  void andAHandOverAmongNodesThatHaveFoundAnEmptyArchiveAllAlong() {
    third.setArchive(AHEAD);
    s.run(ofSeconds(1));
    third.kill();

    leader.running().reception().retire();
    s.run(ofSeconds(10));

    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  void aFollowerThatWasToldServesNothing() {
    onlyTheThirdFindsItAheadAndStops();

    assertThat(unaware.running().standing().serving()).isFalse();
    assertThat(s.limitedBy(unaware)).contains("the archive is ahead", third.name());
  }

  @Test
  void aNewArchiveEndsItThoughItsAuthorIsGone() {
    onlyTheThirdFindsItAheadAndStops();

    for (Machine machine : List.of(unaware, leader)) {
      machine.setArchive(ArchiveView.NONE);
      restart(machine);
    }

    assertThat(commitsThrough(unaware)).isTrue();
    assertThat(commitsThrough(leader)).isTrue();
  }

  @Test
  void theAdviceAfterANodeHasComeAndGoneWithAnOldUrlLosesNothing() {
    third.kill();
    TxId last = s.commit(leader);
    third.setArchive(AHEAD);
    third.start();
    s.await("its warning", () -> !leader.running().standing().serving());
    third.kill();
    s.run(ofSeconds(30));
    for (Machine machine : List.of(leader, unaware)) {
      assertThat(s.limitedBy(machine)).contains("do not restore", "restart the leader");
    }

    restart(leader);

    assertThat(s.commit(unaware)).isGreaterThan(last);
    assertThat(unaware.running().standing().terms().termAt(last.seqno())).isEqualTo(last.term());
  }

  @Test
  void andSoDoesItsAuthorForGood() {
    onlyTheThirdFindsItAheadAndStops();
    third.setArchive(ArchiveView.NONE);
    third.start();
    s.run(ofSeconds(5));
    assertThat(commitsThrough(unaware)).isTrue();

    third.kill();
    restart(leader);

    assertThat(commitsThrough(unaware)).isTrue();
  }

  @Test
  void aDeposedLeaderThatLacksItsSuccessorsCommitsStopsNothing() {
    s.cluster.machines().forEach(machine -> machine.setArchive(UNCHECKED));
    s.isolate(leader);
    s.await("its lease ends", () -> !leader.running().standing().hasLease(leader.clock()));
    leader.setArchive(AHEAD);
    s.run(ofSeconds(10));
    leader.setArchive(UNCHECKED);

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(5));

    assertThat(commitsThrough(unaware)).isTrue();
  }

  @Test
  void aFollowerThatOnlyLagsBehindTheArchiveStopsNothing() {
    s.cluster.setTap((_, to, message) -> !(to.equals(third) && message instanceof Message.Bulk));
    third.setArchive(new ArchiveView(s.commit(leader), State.CHECKED));
    s.run(ofSeconds(1));

    assertThat(commitsThrough(leader)).isTrue();
  }

  @Test
  void aLeaderThatAloneAwaitsTheArchiveHandsOver() {
    leader.setArchive(AWAITED);
    s.run(ofSeconds(40));

    assertThat(s.leader()).as("the leader after 40 s").isNotEqualTo(leader);
    long term = s.commit(s.leader()).term();
    s.run(ofSeconds(100));
    assertThat(s.commit(s.leader()).term()).as("it is not handed back").isEqualTo(term);
  }

  @Test
  void theLeadStaysWhereItIsIfAllAwaitTheArchive() {
    long term = s.commit(leader).term();
    s.cluster.machines().forEach(machine -> machine.setArchive(AWAITED));
    s.run(ofSeconds(100));

    assertThat(s.cluster.nodes()).allMatch(node -> node.standing().term() == term);
  }

  @Test
  void itTakesAMajoritysRestartsToGoOnWithoutTheArchive() {
    s.cluster.machines().forEach(machine -> machine.setArchive(AWAITED));
    leader.setArchive(UNCHECKED);
    s.run(ofSeconds(1));
    assertThat(commitsThrough(leader)).isFalse();

    leader.setArchive(AWAITED);
    unaware.setArchive(UNCHECKED);
    s.run(ofSeconds(20));
    assertThat(commitsThrough(unaware)).isFalse();

    third.setArchive(UNCHECKED);
    s.run(ofSeconds(20));
    assertThat(commitsThrough(unaware)).isTrue();
  }

  private void onlyTheThirdFindsItAheadAndStops() {
    s.allBut(third).forEach(machine -> machine.setArchive(UNCHECKED));
    third.setArchive(AHEAD);
    s.run(ofSeconds(1));
    third.kill();
    s.run(ofSeconds(1));
  }

  private void restart(Machine machine) {
    machine.kill();
    machine.start();
    s.run(ofSeconds(10));
  }

  private boolean commitsThrough(Machine machine) {
    Attempt attempt = s.clients.write(machine.running(), List.of(s.clients.newMove())).getFirst();
    s.run(ofSeconds(10));
    return attempt.status() == TxStatus.COMMITTED;
  }
}
