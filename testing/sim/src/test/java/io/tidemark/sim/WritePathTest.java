package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.replica.flow.WriteFlow;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.propose.Proposer;
import io.tidemark.replica.propose.Write;
import io.tidemark.sim.Bank.Kind;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Proposers, credit and the leader's answers, one story at a time. */
class WritePathTest {
  /** Moves of nothing, which cannot lose a race. */
  private static List<Attempt> write(Scenario s, Machine at, int count, boolean noId, Kind kind) {
    List<Bank.Move> moves =
        Stream.generate(() -> s.clients.newMove().as(noId, 0, kind)).limit(count).toList();
    return s.clients.write(at.running(), moves, Write.Wait.FINAL);
  }

  private static Duration commit(Scenario s, List<Attempt> attempts) {
    Duration took = s.await("the last answer", attempts.getLast()::over);
    took = took.plus(s.await("all answers", () -> attempts.stream().allMatch(Attempt::over)));
    assertThat(attempts).extracting(Attempt::status).containsOnly(TxStatus.COMMITTED);
    return took;
  }

  /** A single commit says little, as a simulated sync is slow now and then. */
  private static Duration medianCommit(Scenario s, Machine at) {
    List<Duration> waits =
        Stream.generate(() -> commit(s, write(s, at, 1, false, Kind.PLAIN))).limit(9).toList();
    return waits.stream().sorted().toList().get(4);
  }

  private static Machine follower(Scenario s) {
    return s.allBut(s.leader()).getFirst();
  }

  @Test
  void aFollowerCarriesItsWritesOverTheLeadersDeathEvenWithoutRequestIds() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    s.leader().kill();

    List<Attempt> offered = write(s, follower, 50, true, Kind.PLAIN);

    assertThat(commit(s, offered)).isLessThan(ofSeconds(1));
  }

  @Test
  void aWriteThatMayBeInTheOldLeadersLogIsUnknownAndNeverRunAgain() {
    var s = new Scenario(3);
    Machine old = s.leader();
    Machine deaf = follower(s);
    s.network.link(old, deaf).cut();
    Attempt anonymous = write(s, deaf, 1, true, Kind.PLAIN).getFirst();
    Attempt named = write(s, deaf, 1, false, Kind.PLAIN).getFirst();
    s.run(ofMillis(200));
    old.kill();

    s.await("answers", () -> anonymous.over() && named.over());

    assertThat(List.of(anonymous, named)).allMatch(Attempt::unknown);
    assertThat(s.cluster.history().committedMoves())
        .containsExactlyInAnyOrder(anonymous.move(), named.move());
  }

  @Test
  void lostAndRepeatedMessagesRunNoWriteTwiceAndLoseNone() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    s.network.setWeather(new Network.Weather(0.1, 0.3, 0, 5 * World.MS));
    var attempts = new ArrayList<Attempt>();
    for (int i = 0; i < 200; i++) {
      attempts.addAll(write(s, follower, 2, true, i % 10 == 0 ? Kind.SCANS : Kind.PLAIN));
      s.run(ofMillis(3));
    }

    commit(s, attempts);

    assertThat(s.cluster.history().committedMoves()).hasSize(400).doesNotHaveDuplicates();
  }

  @Test
  void anAnswerThatWasMeantForAnEarlierProcessAnswersNothing() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    s.network.link(follower, s.leader()).hold();
    Attempt first = write(s, follower, 1, false, Kind.PLAIN).getFirst();
    s.run(ofMillis(10));
    var passed = new Sequenced.Passed(1, 0, 1, 1);

    follower
        .running()
        .service()
        .proposer()
        .receive(new Sequenced(s.term(), 7, 1, 1, 0, 0, 1, List.of(passed)));

    assertThat(first.id()).isNull();
  }

  @Test
  void tinyRequestsThatWriteMuchAreRunOnlyAsFastAsThereIsRoom() {
    int windowBytes = 8 << 20;
    var window = new WindowLimits(100_000, windowBytes, 16);
    var s = new Scenario(Profile.reference(3).withWindow(window), 1);
    Machine leader = s.leader();
    s.allBut(leader).forEach(machine -> machine.stallDisk(true));

    List<Attempt> bulky = write(s, leader, 200, false, Kind.BULKY);
    s.run(ofSeconds(1));

    assertThat(s.count("run") * Bank.BULK_BYTES).isBetween(1L, 2L * windowBytes);
    s.allBut(leader).forEach(machine -> machine.stallDisk(false));
    commit(s, bulky);
  }

  /** The seeds vary which node's window drains first, and when heartbeats fall. */
  @ParameterizedTest
  @ValueSource(longs = {1, 6, 8, 9, 10, 13})
  void aBacklogWaitsInOrderRunsOnceAndLeavesNoSlowdownBehind(long seed) {
    var window = new WindowLimits(500, 1 << 30, 1024);
    var s = new Scenario(Profile.reference(3).withWindow(window), seed);
    Machine leader = s.leader();
    Machine follower = follower(s);
    Duration usual = medianCommit(s, follower);
    long runsBefore = s.count("run");
    s.allBut(leader).forEach(machine -> machine.stallDisk(true));
    List<Attempt> backlog = write(s, follower, 10_000, false, Kind.PLAIN);
    s.run(ofMillis(250));
    s.allBut(leader).forEach(machine -> machine.stallDisk(false));

    commit(s, backlog);

    assertThat(s.count("run")).isEqualTo(runsBefore + backlog.size());
    assertThat(s.count("run at the leader")).isZero();
    for (int i = 1000; i < backlog.size(); i++) {
      assertThat(backlog.get(i).id()).isGreaterThan(backlog.get(i - 1000).id());
    }
    s.run(ofMillis(400)); // Until the next drain, the window is still full.
    assertThat(medianCommit(s, follower)).isLessThan(usual.plusMillis(5));
  }

  @Test
  void aFollowerAnswersTheResendOfACommittedWriteByItself() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    List<Attempt> first = write(s, follower, 1, false, Kind.PLAIN);
    commit(s, first);
    s.isolate(follower);

    Attempt again = s.write(follower, first.getFirst().move());

    assertThat(again.status()).isEqualTo(TxStatus.COMMITTED);
    assertThat(again.id()).isEqualTo(first.getFirst().id());
  }

  @Test
  void aNodeIsSaturatedByABacklogOfItsOwnMaking() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    Proposer proposer = follower.running().service().proposer();

    List<Attempt> backlog = write(s, follower, 10_000, false, Kind.PLAIN);
    s.run(ofMillis(40));
    assertThat(proposer.isSaturated()).isTrue();

    commit(s, backlog);
    assertThat(proposer.isSaturated()).isFalse();
  }

  @Test
  void aFloodThatFillsTheLinksDelaysAnotherIdentityLittle() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    s.network.between(List.of(leader), s.allBut(leader), link -> link.throttle(2_000_000));
    Duration usual = commit(s, write(s, leader, 1, true, Kind.PLAIN));
    List<Attempt> flood = write(s, leader, 60_000, false, Kind.PLAIN);

    var waits = new ArrayList<Duration>();
    while (!flood.get(50_000).over()) {
      waits.add(commit(s, write(s, leader, 1, true, Kind.PLAIN)));
    }

    // Were the flood to queue on the links, the last of these would wait for over a second.
    assertThat(waits).hasSizeGreaterThan(10).allMatch(w -> w.compareTo(usual.plusMillis(100)) < 0);
  }

  @Test
  void theBacklogOfAnElectionIsServedInOrderOfArrivalAndNotInTurns() {
    var s = new Scenario(3);
    Machine lost = s.leader();
    Machine survivor = follower(s);
    lost.kill();
    s.await("it to be missed", () -> survivor.running().replicaStatus().leader() == null);
    List<Attempt> large = write(s, survivor, 3000, false, Kind.PLAIN);
    s.run(ofMillis(1));
    List<Attempt> small = write(s, survivor, 1, true, Kind.PLAIN);

    var _ = commit(s, small);
    var _ = commit(s, large);

    assertThat(small.getFirst().id()).isGreaterThan(large.get(2000).id());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aNodeThatWorksOffAnElectionsBacklogDoesNotCallItselfFull(long seed) {
    var s = new Scenario(Profile.reference(3), seed);
    Machine lost = s.leader();
    Machine survivor = follower(s);
    survivor.slowRuns(World.MS);
    lost.kill();
    s.await("it to be missed", () -> survivor.running().replicaStatus().leader() == null);
    List<Attempt> backlog = write(s, survivor, 2000, false, Kind.PLAIN);
    Proposer proposer = survivor.running().service().proposer();

    s.await("the backlog's end", () -> proposer.isSaturated() || backlog.getLast().over());

    assertThat(backlog.getLast().over()).isTrue();
  }

  @Test
  void aNodeThatWasOverloadedBeforeAnElectionStaysFullThroughIt() {
    var s = new Scenario(3);
    Machine lost = s.leader();
    Machine survivor = follower(s);
    survivor.slowRuns(World.MS);
    List<Attempt> backlog = write(s, survivor, 10_000, false, Kind.PLAIN);
    Proposer proposer = survivor.running().service().proposer();
    s.run(ofMillis(1200));

    lost.kill();
    s.await("it to be missed", () -> survivor.running().replicaStatus().leader() == null);
    s.run(ofMillis(10));
    assertThat(proposer.isSaturated()).isTrue();
    var _ = s.leaderAmong(s.allBut(lost));
    s.run(ofMillis(100));

    assertThat(backlog.getLast().over()).isFalse();
    assertThat(proposer.isSaturated()).isTrue();
  }

  @Test
  void identitiesTakeTurnsAgainOnceAnElectionsBacklogIsGone() {
    var s = new Scenario(3);
    Machine lost = s.leader();
    lost.kill();
    Machine next = s.leaderAmong(s.allBut(lost));
    s.run(ofSeconds(1));
    List<Attempt> large = write(s, next, 3000, false, Kind.PLAIN);
    List<Attempt> small = write(s, next, 1, true, Kind.PLAIN);

    var _ = commit(s, small);
    var _ = commit(s, large);

    assertThat(small.getFirst().id()).isLessThan(large.get(1000).id());
  }

  @Test
  void aCrowdOfContendingCallsWaitsAtItsOwnNodeAndDelaysAnotherIdentityLittle() {
    var s = new Scenario(3);
    // Any traffic meets an ordinary disk's stalls, which an idle cluster's usual wait leaves out.
    s.cluster.machines().forEach(Machine::fitQuickDisk);
    Machine follower = follower(s);
    Duration usual = medianCommit(s, follower);
    List<Bank.Move> moves =
        Stream.generate(() -> s.clients.newMove().as(true, 1, Kind.SCANS)).limit(20_000).toList();

    List<Attempt> crowd = s.clients.write(follower.running(), moves, Write.Wait.FINAL);
    s.run(ofMillis(500));

    long open = crowd.stream().filter(each -> !each.over()).count();
    assertThat(open).isGreaterThan(10_000);
    assertThat(open - follower.running().service().proposer().waiting()).isLessThan(1000);
    assertThat(medianCommit(s, follower)).isLessThan(usual.multipliedBy(12).dividedBy(10));
    commit(s, crowd);
  }

  @Test
  void blockedCallsHoldUpNoOthersAndAreRefusedAndNamedOnTheNodeThatRanThem() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    var blocked = new ArrayList<>(write(s, follower, 16, false, Kind.BLOCKS));
    blocked.addAll(write(s, follower, 16, true, Kind.BLOCKS));

    assertThat(commit(s, write(s, follower, 5, false, Kind.PLAIN))).isLessThan(ofMillis(300));

    s.await("refusals", () -> blocked.stream().allMatch(Attempt::over));
    assertThat(blocked)
        .extracting(Attempt::refusal)
        .allMatch(error -> error.getMessage().contains("sim.block"))
        .extracting(error -> List.of(error.getMessage().contains("past its limit"), error.code()))
        .containsOnly(
            List.of(true, ErrorCode.PROCEDURE_FAILED), List.of(false, ErrorCode.UNAVAILABLE));
    assertThat(follower.running().service().proposer().blocked()).contains("sim.block");
    assertThat(s.count("run at the leader")).isZero();
    commit(s, write(s, follower, 5, false, Kind.PLAIN));
  }

  @Test
  void aLoneWriteIsProposedAtOnceAndAStreamOfThemSharesSpacedProposals() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    Duration spacing = Duration.ofNanos(Proposer.SPACING_NANOS);
    long before = s.count("proposal sent");

    var attempts = new ArrayList<>(write(s, follower, 1, false, Kind.PLAIN));
    s.run(spacing.dividedBy(5));
    assertThat(s.count("proposal sent") - before).isEqualTo(1);

    for (int i = 0; i < 5 * 20; i++) {
      attempts.addAll(write(s, follower, 1, false, Kind.PLAIN));
      s.run(spacing.dividedBy(5));
    }
    assertThat(s.count("proposal sent") - before).isBetween(10L, 1L + 20);
    commit(s, attempts);
  }

  @Test
  void writesThatShareABatchWithABlockedCallCommitWithoutItAndRunOnce() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    long runsBefore = s.count("run");
    List<Bank.Move> moves =
        Stream.of(Kind.PLAIN, Kind.PLAIN, Kind.BLOCKS, Kind.PLAIN, Kind.PLAIN)
            .map(kind -> s.clients.newMove().as(false, 0, kind))
            .toList();

    var attempts = new ArrayList<>(s.clients.write(follower.running(), moves, Write.Wait.FINAL));
    Attempt blocked = attempts.remove(2);

    assertThat(commit(s, attempts)).isLessThan(ofMillis(100));
    assertThat(s.count("run")).isEqualTo(runsBefore + 4);
    s.await("the refusal", blocked::over);
    assertThat(blocked.refusal().code()).isEqualTo(ErrorCode.PROCEDURE_FAILED);
  }

  @Test
  void contendedKeysAreNamedAsTheLimitOnTheLeaderAndOnTheWritersNode() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine follower = follower(s);
    GateCounts gates = follower.running().service().writeFlow().gates();
    List<Bank.Move> moves = Stream.generate(s.clients::newMove).limit(2000).toList();

    List<Attempt> crowd = s.clients.write(follower.running(), moves, Write.Wait.FINAL);

    s.await("the leader names them", () -> s.limitedBy(leader).contains("contended keys"));
    s.await("the follower counts them", () -> gates.held(Gate.RERUNS) > 100);
    commit(s, crowd);
    assertThat(s.limitedBy(leader)).isEmpty();
  }

  @Test
  void theGateThatHoldsABacklogIsNamedAndItsWaitIsCounted() {
    var s = new Scenario(Profile.reference(3).withWindow(new WindowLimits(500, 1 << 30, 1024)), 1);
    Machine follower = follower(s);
    GateCounts gates = follower.running().service().writeFlow().gates();
    s.allBut(s.leader()).forEach(machine -> machine.stallDisk(true));
    List<Attempt> backlog = write(s, follower, 10_000, false, Kind.PLAIN);

    s.run(ofMillis(10));
    assertThat(gates.busiest()).isEqualTo(Gate.EXECUTION);
    s.run(ofMillis(240));
    assertThat(gates.busiest()).isEqualTo(Gate.CREDIT);
    assertThat(gates.held(Gate.LEADER)).isPositive();
    assertThat(gates.heldSeconds(Gate.CREDIT)).isBetween(500.0, 10_000 * 0.25);

    s.allBut(s.leader()).forEach(machine -> machine.stallDisk(false));
    commit(s, backlog);
    s.await("no write is held", () -> gates.heldInAll() == 0);
  }

  @Test
  void aBankWhoseQueueIsASecondLongIsOverloadedUntilThatIsGoneAndNoOtherBankIs() {
    var s = new Scenario(Profile.reference(3).withWindow(new WindowLimits(100, 1 << 30, 1024)), 1);
    Machine follower = follower(s);
    WriteFlow flow = follower.running().service().writeFlow();
    BooleanSupplier isOverloaded =
        () -> Bank.CALLERS.stream().anyMatch(bank -> flow.queueOf(bank).isOverloaded());
    List<Attempt> backlog = write(s, follower, 10_000, false, Kind.PLAIN);

    assertThat(s.await("the overload", isOverloaded)).isBetween(ofMillis(1000), ofMillis(1100));
    assertThat(flow.queueOf(new Principal("calm", Role.MEMBER)).isOverloaded()).isFalse();

    commit(s, backlog);
    assertThat(isOverloaded.getAsBoolean()).isFalse();
  }

  @Test
  void aNodeThatIsFrozenInTheMiddleOfARunDoesNotBlameTheCall() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    Attempt attempt = write(s, follower, 1, false, Kind.PLAIN).getFirst();
    s.await("the run", () -> s.count("run") == 1);

    follower.running().pause();
    s.run(ofSeconds(6));
    follower.running().resume();
    s.await("an answer", attempt::over);

    assertThat(attempt.refusal()).matches(error -> error == null || error.code().retryable());
  }

  @Test
  void aFollowerThatLosesItsPeersSoonAnswersAllThatItHolds() {
    var s = new Scenario(3);
    Machine follower = follower(s);
    Attempt issued = write(s, follower, 1, false, Kind.PLAIN).getFirst();
    s.await("an ID", () -> s.cluster.history().wasSequenced(issued.move()));
    s.run(ofMillis(15));
    s.isolate(follower);
    Attempt offered = write(s, follower, 1, false, Kind.PLAIN).getFirst();
    s.run(ofSeconds(1));
    Attempt queued = write(s, follower, 1, false, Kind.PLAIN).getFirst();

    s.run(ofSeconds(1));

    assertThat(List.of(issued, offered)).allMatch(Attempt::unknown);
    assertThat(queued.refusal().code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(write(s, follower, 1, false, Kind.PLAIN)).allMatch(Attempt::refused);
  }

  @Test
  void aFollowerWhoseDiskHasJustFilledLeavesNoWriteUnknown() {
    var s = new Scenario(3);
    Machine full = s.machine("west-1");
    full.fillDisk(true);

    for (Write.Wait wait : Write.Wait.values()) {
      for (int i = 0; i < 5; i++) {
        Attempt attempt =
            s.clients.write(full.running(), List.of(s.clients.newMove()), wait).getFirst();
        s.await("an answer", attempt::over);
        assertThat(attempt.unknown()).isFalse();
        s.run(ofSeconds(1));
      }
    }
  }

  @Test
  void aFollowerWhoseFullDiskHasStoppedItRefusesWritesOutright() {
    var s = new Scenario(Profile.reference(3).withInFlightBytes(4000), 1);
    Machine full = s.machine("west-1");
    full.fillDisk(true);
    for (int i = 0; i < 40; i++) {
      commit(s, write(s, s.leader(), 10, false, Kind.PLAIN));
    }
    s.run(ofSeconds(3));

    Attempt attempt = write(s, full, 1, false, Kind.PLAIN).getFirst();

    assertThat(attempt.refusal().code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
