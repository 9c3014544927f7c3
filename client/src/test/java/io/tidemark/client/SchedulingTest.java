package io.tidemark.client;

import static io.tidemark.client.ClientFixture.failure;
import static io.tidemark.client.ClientFixture.put;
import static io.tidemark.client.KeptHeadsTest.epoch;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Epoch;
import io.tidemark.client.ModelCluster.Node;
import io.tidemark.known.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Where and when the client sends, in simulated time. It is in the west, beside two followers. The
 * leader n1 and another follower are in the east.
 */
class SchedulingTest {
  private final ModelCluster cluster = new ModelCluster();
  private final Node leader = cluster.add("n1", "east", 15);
  private final Node far = cluster.add("n2", "east", 15);
  private final List<Node> near =
      List.of(cluster.add("n3", "west", 1), cluster.add("n4", "west", 1));

  private TidemarkClient client;
  private Node home;
  private Node spare;

  /** Connects, and writes until the client knows the usual time of 22 ms. */
  private void warmUp(ClientBuilder builder) {
    client = builder.build();
    cluster.run(200);
    for (int i = 0; i < 20; i++) {
      var _ = client.writeAsync(put());
      cluster.run(50);
    }
    home = near.getFirst().requests.isEmpty() ? near.getLast() : near.getFirst();
    spare = near.getFirst().requests.isEmpty() ? near.getFirst() : near.getLast();
    assertThat(home.requests).hasSize(20);
    home.requests.clear();
  }

  /** Submits some writes each millisecond. */
  private List<CompletableFuture<Outcome>> offer(int each, int millis) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int i = 0; i < each * millis; i++) {
      outcomes.add(client.writeAsync(put()));
      cluster.run(i % each == each - 1 ? 1 : 0);
    }
    return outcomes;
  }

  private int attempts() {
    return Stream.of(leader, far, home, spare).mapToInt(node -> node.requests.size()).sum();
  }

  private static boolean succeeded(CompletableFuture<?> future) {
    return future.isDone() && !future.isCompletedExceptionally();
  }

  @Test
  void nodesLeftOverFromBeforeARestoreAreNotUsedThoughTheyAreNearest() {
    leader.incarnation = 7;
    far.incarnation = 7;
    client = cluster.client().build();
    cluster.run(200);

    var outcomes = offer(1, 3);
    cluster.run(500);
    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
    assertThat(near).allMatch(node -> node.requests.isEmpty());
  }

  @Test
  void aClientThatFollowsTheMembersFindsOneThatHasLeftItsGivenAddress() {
    ClientBuilder fromAnOldFolder = cluster.client().followMembers();
    Node moved = cluster.add("n2", "east", 15);
    client = fromAnOldFolder.build();
    cluster.run(200);

    var _ = client.admin().statusAsync("n2", Duration.ofSeconds(1));
    cluster.run(100);

    assertThat(moved.requests).hasSize(1);
  }

  @Test
  void aWriteLeavesAtOnceForANearFollowerAndAnIdleClientSendsNothing() {
    warmUp(cluster.client());
    int pings = home.pings;

    var outcomes = offer(1, 3);
    cluster.run(21);
    assertThat(outcomes).allMatch(SchedulingTest::succeeded);

    cluster.run(60_000);
    assertThat(home.pings).isEqualTo(pings);
    assertThat(attempts()).isEqualTo(3);
  }

  @Test
  void aClientThatWasIdleThroughAPowerCutWritesAgain() {
    warmUp(cluster.client());
    List<Node> all = List.of(leader, far, home, spare);
    all.forEach(node -> node.announce(1, ""));
    cluster.run(100);
    all.forEach(Node::reboot);
    all.forEach(node -> node.announce(2, "n1"));
    cluster.run(5_000);

    var outcome = client.writeAsync(put());
    cluster.run(1_000);

    assertThat(outcome).isCompleted();
  }

  @Test
  void aNearLeaderIsBetterThanAFarFollowerAndWorseThanANearOne() {
    Stream.of(leader, far, near.getFirst(), near.getLast()).forEach(n -> n.announce(2, "n3"));
    warmUp(cluster.client());
    assertThat(home.name).isEqualTo("n4");

    home.kill();
    var outcome = client.writeAsync(put());
    cluster.run(30);

    assertThat(outcome).isCompleted();
    assertThat(spare.requests).hasSize(1);
  }

  @Test
  void aBacklogWaitsInOrderAndNothingIsSentTwice() {
    for (Node node : near) {
      node.serviceNanos = MILLISECONDS.toNanos(1) / 3;
      node.windowBytes = 100_000;
    }
    warmUp(cluster.client());
    List<Integer> finished = new ArrayList<>();

    // A third more than the two near nodes can do.
    var outcomes = new ArrayList<CompletableFuture<?>>();
    for (int i = 0; i < 40_000; i++) {
      int number = i;
      outcomes.add(client.writeAsync(put()).thenRun(() -> finished.add(number)));
      cluster.run(i % 8 == 7 ? 1 : 0);
    }
    var status = client.statusAsync(new TxId(1, 1), false);
    cluster.run(3);
    assertThat(status).as("a question does not queue behind the writes").isCompleted();
    cluster.run(1750);

    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
    assertThat(attempts()).isEqualTo(40_001);
    for (int place = 0; place < finished.size(); place++) {
      assertThat(Math.abs(finished.get(place) - place)).isLessThan(400);
    }
  }

  @Test
  void whatCannotBeAnsweredInTimeIsRefusedUnsentAndTheRestStillCommits() {
    for (Node node : near) {
      node.serviceNanos = MILLISECONDS.toNanos(1);
      node.windowBytes = 30_000;
    }
    warmUp(cluster.client().timeout(Duration.ofMillis(500)));

    var outcomes = offer(4, 3000);
    cluster.run(600);

    var failed = outcomes.stream().filter(CompletableFuture::isCompletedExceptionally).toList();
    assertThat(failed.stream().map(ClientFixture::failure)).containsOnly(ErrorCode.OVERLOADED);
    assertThat(outcomes.size() - failed.size()).isEqualTo(attempts()).isGreaterThan(6000);
  }

  @Test
  void aBacklogOverflowsToAFartherFollowerOnlyIfThatIsLessDelayed() {
    for (Node node : near) {
      node.serviceNanos = MILLISECONDS.toNanos(1);
      node.windowBytes = 100_000;
      node.reportLoad(60);
    }
    near.forEach(node -> node.timesWrites = true);
    far.reportWait(400_000);
    leader.reportLoad(80);
    warmUp(cluster.client());
    var _ = offer(4, 500);
    assertThat(far.requests).isEmpty();

    far.reportWait(20_000);
    var outcomes = offer(4, 1500);
    cluster.run(300);

    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
    assertThat(far.requests).isNotEmpty();
    assertThat(leader.requests).isEmpty();
  }

  @Test
  void aBacklogSparesAnIdleLeaderWhileItsNeighbourCanTakeIt() {
    for (Node node : near) {
      node.serviceNanos = MILLISECONDS.toNanos(1);
      node.windowBytes = 100_000;
      node.timesWrites = true;
      node.reportLoad(60);
    }
    far.reportWait(20_000);
    warmUp(cluster.client());

    var _ = offer(4, 1500);

    assertThat(far.requests).isNotEmpty();
    assertThat(leader.requests).isEmpty();
  }

  @Test
  void aNodeThatCannotKeepUpIsNotGivenALongQueueThoughItGrantsCredit() {
    warmUp(cluster.client());
    spare.kill();
    home.serviceNanos = MILLISECONDS.toNanos(1);
    home.reportLoad(100);
    far.reportLoad(60);

    var outcomes = offer(2, 3000);
    cluster.run(250);

    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
    assertThat(home.requests).as("it is kept at work").hasSizeGreaterThan(2400);
    assertThat(attempts()).as("nothing is sent twice").isEqualTo(6000);
  }

  @Test
  void aSuddenBacklogReachesAFartherFollowerOnlyGradually() {
    for (Node node : near) {
      node.serviceNanos = MILLISECONDS.toNanos(1);
      node.windowBytes = 100_000;
    }
    warmUp(cluster.client());
    near.forEach(node -> node.reportLoad(100));

    var _ = offer(10_000, 1);
    cluster.run(200);
    assertThat(far.requests).hasSizeBetween(1, 100);

    cluster.run(1000);
    assertThat(far.requests).hasSizeGreaterThan(2000);
  }

  @Test
  void theLeaderTakesWhatNoFollowerCanWhileItHasCoresToSpare() {
    leader.reportLoad(80);
    warmUp(cluster.client());
    Stream.of(spare, far).forEach(Node::kill);
    home.serviceNanos = MILLISECONDS.toNanos(1);
    home.reportLoad(100);
    var _ = offer(2, 500);
    assertThat(leader.requests).isEmpty();

    leader.reportLoad(30);
    var outcomes = offer(2, 2500);
    cluster.run(250);

    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
  }

  @Test
  void aFrozenFollowersWritesGoUnchangedThroughAnother() {
    warmUp(cluster.client());
    home.freeze();

    var outcome = client.writeAsync(put());
    cluster.run(90);

    assertThat(outcome).isCompleted();
    assertThat(spare.requests.getFirst().getWrite()).isEqualTo(home.requests.getFirst().getWrite());
    assertThat(attempts()).isEqualTo(2);
  }

  private CompletableFuture<?> call(String procedure, boolean isQuery) {
    return isQuery
        ? client.queryAsync(procedure, 1, View.COMMITTED)
        : client.writeAsync(Write.call(procedure, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProcedureThatHasNeverAnsweredIsNotStartedBesideAStarvedNodesRun(boolean isQuery) {
    warmUp(cluster.client());

    assertThat(attemptsOfALongCallOnAStarvedNode(isQuery)).isOne();
  }

  @Test
  void aLongCallOfAUsuallyQuickProcedureIsNotStartedBesideAStarvedNodesRun() {
    warmUp(cluster.client());
    var _ = call("hog", false);
    cluster.run(50);
    home.requests.clear();

    assertThat(attemptsOfALongCallOnAStarvedNode(false)).as("attempts of the long call").isOne();
  }

  @Test
  @KnownIssue(
      value = "A call of a procedure that has answered before leaves a node that is silent at once",
      failsWith = "attempts of the long call")
  void norIsOneWhoseStarvedNodeFallsSilentAsTheRunBegins() {
    warmUp(cluster.client());
    var _ = call("hog", false);
    cluster.run(50);
    home.requests.clear();

    home.stall();
    home.freeze();
    var _ = call("hog", false);
    cluster.run(200);

    assertThat(attempts()).as("attempts of the long call").isOne();
  }

  private int attemptsOfALongCallOnAStarvedNode(boolean isQuery) {
    home.stall();
    var _ = call("hog", isQuery);
    cluster.run(500);

    for (int stutter = 0; stutter < 4; stutter++) {
      home.freeze();
      cluster.run(1_000);
      home.thaw();
      cluster.run(50);
    }
    return attempts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallLeavesAFrozenNodeAtOnceIfItsProcedureHasAnsweredAndOtherwiseAfterTwoSeconds(
      boolean isQuery) {
    warmUp(cluster.client());
    var _ = call("usual", isQuery);
    cluster.run(50);
    home.freeze();

    var usual = call("usual", isQuery);
    var untried = call("untried", isQuery);
    cluster.run(90);
    assertThat(usual).isCompleted();
    cluster.run(1_900);
    assertThat(untried).isNotDone();
    cluster.run(100);
    assertThat(untried).isCompleted();
  }

  @Test
  void aFollowerThatAnswersOnlyPingsIsLeftOnceAnotherDoesBetter() {
    warmUp(cluster.client());
    home.stall();

    var outcomes = offer(1, 100);
    cluster.run(25);

    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
    assertThat(home.requests.size()).isLessThan(40);
  }

  @Test
  void aNodeThatWasOnlySlowCanStillAnswerFirst() {
    warmUp(cluster.client());
    home.freeze();
    spare.stall();
    var outcome = client.writeAsync(put());
    cluster.run(100);
    assertThat(spare.requests).hasSize(1);

    home.resume();
    cluster.run(2);

    assertThat(outcome).isCompleted();
  }

  @Test
  void nothingIsSentTwiceThroughAnElection() {
    warmUp(cluster.client());
    leader.kill();
    Stream.of(far, home, spare).forEach(Node::stall);
    var outcomes = new ArrayList<>(offer(5, 400));
    Stream.of(far, home, spare).forEach(node -> node.announce(2, ""));
    outcomes.addAll(offer(5, 100));

    for (Node node : List.of(home, far, spare)) {
      node.announce(2, "n2");
      node.resume();
      cluster.run(5);
    }
    cluster.run(20);

    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
    assertThat(attempts()).isEqualTo(outcomes.size());
  }

  @Test
  void aFollowerThatMissesTheElectionIsLeft() {
    warmUp(cluster.client());
    home.stall();
    var outcome = client.writeAsync(put());
    cluster.run(500);

    spare.announce(2, "n2");
    cluster.run(60);

    assertThat(outcome).isCompleted();
  }

  @Test
  void writesAndHandlesLeaveAFollowerThatHasLostItsPeers() {
    warmUp(cluster.client());
    home.stall();
    var outcome = client.writeAsync(put());
    var handle = client.submitAsync(put());
    cluster.run(400);
    assertThat(handle.resultNow().status()).isEqualTo(TxStatus.PENDING);

    home.announce(1, "");
    cluster.run(1050);

    assertThat(outcome).isCompleted();
    assertThat(handle.resultNow().status()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aHandleLeavesACutOffNodeThoughTheOnlyOtherWasRefusingAtThatMoment() {
    client =
        TidemarkClient.builder()
            .environment(cluster)
            .node(far.name, far.url)
            .node("n3", near.getFirst().url)
            .build();
    cluster.run(1000);
    near.getFirst().stall();
    var handle = client.submitAsync(put());
    cluster.run(400);
    assertThat(handle.resultNow().status()).isEqualTo(TxStatus.PENDING);

    far.refusesQuestions = true;
    near.getFirst().announce(1, "");
    for (int i = 0; i < 100; i++) {
      var _ = client.statusAsync(new TxId(1, 1), false);
      cluster.run(20);
    }
    far.refusesQuestions = false;
    cluster.run(5000);

    assertThat(handle.resultNow().status()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void behindABalancerItDialsAgainWhenItsNodeStaysCutOff() {
    far.balanced = true;
    client =
        TidemarkClient.builder().environment(cluster).node("lb", ModelCluster.BALANCER).build();
    cluster.run(200);
    far.announce(1, "");
    far.balanced = false;
    leader.balanced = true;
    cluster.run(200);

    var outcome = client.writeAsync(put());
    cluster.run(12_000);

    assertThat(succeeded(outcome)).isTrue();
  }

  @Test
  void withoutALeaderAWriteIsNotSentAndSoEndsAsRefused() {
    warmUp(cluster.client());
    Stream.of(leader, far, home, spare).forEach(node -> node.announce(1, ""));
    cluster.run(20);

    var outcome = client.writeAsync(put());
    cluster.run(30_000);

    assertThat(failure(outcome)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(attempts()).isZero();
  }

  @Test
  void aReplyThatIsSlowToArriveIsNotAskedForElsewhere() {
    warmUp(cluster.client());
    home.trickleMillis = 5000;

    var status = client.statusAsync(new TxId(1, 1), false);
    cluster.run(5010);

    assertThat(status).isCompleted();
    assertThat(attempts()).isEqualTo(1);
  }

  @Test
  void aBacklogOverflowsNoFartherThanTheNextRegion() {
    Node farthest = cluster.add("n5", "south", 32);
    for (Node node : near) {
      node.serviceNanos = MILLISECONDS.toNanos(1);
      node.windowBytes = 100_000;
      node.reportLoad(60);
    }
    warmUp(cluster.client());

    var _ = offer(4, 1500);

    assertThat(farthest.requests).isEmpty();
  }

  /** Has each client write once in each round, and leaves the last round in the nodes' lists. */
  private void writeInRounds(List<TidemarkClient> clients, int rounds, long millis) {
    for (int round = 0; round < rounds; round++) {
      near.forEach(node -> node.requests.clear());
      clients.forEach(each -> each.writeAsync(put()).isDone());
      cluster.run(millis);
    }
  }

  private List<TidemarkClient> hundredClients() {
    var clients = Stream.generate(() -> cluster.client().build()).limit(100).toList();
    cluster.run(2000);
    writeInRounds(clients, 20, 50);
    return clients;
  }

  private void elect(Node winner) {
    Stream.of(leader, far, near.getFirst(), near.getLast())
        .forEach(n -> n.announce(2, winner.name));
  }

  @Test
  void newClientsSpreadEvenlyOverTheNearFollowers() {
    var _ = hundredClients();

    assertThat(near.getFirst().requests.size()).isBetween(35, 65);
  }

  @Test
  void theFirstFollowerToAnswerAfterAnElectionDoesNotGetItsNeighboursClients() {
    var clients = hundredClients();
    near.forEach(Node::stall);
    writeInRounds(clients, 20, 25);

    elect(far);
    near.getFirst().resume();
    writeInRounds(clients, 4, 25);
    near.getLast().resume();
    writeInRounds(clients, 30, 50);

    assertThat(near.getFirst().requests.size()).isBetween(35, 65);
  }

  @Test
  void aLeaderThatHasHandedOverGetsNoneOfItsSuccessorsClientsAtOnce() {
    Node former = cluster.add("n5", "west", 1);
    List<Node> all = List.of(former, leader, far, near.getFirst(), near.getLast());
    all.forEach(node -> node.announce(2, former.name));
    var clients = hundredClients();

    all.forEach(node -> node.announce(3, near.getFirst().name));
    writeInRounds(clients, 4, 50);

    assertThat(former.requests).isEmpty();
    assertThat(near.getLast().requests).hasSize(100);
  }

  @Test
  void aNewLeaderWithOneNeighbourKeepsItsClients() {
    var clients = hundredClients();

    elect(near.getFirst());
    writeInRounds(clients, 30, 50);

    assertThat(near.getFirst().requests.size()).isBetween(35, 65);
  }

  @Test
  void aFrozenLeaderIsSentNothingWhenItsFollowersGiveItUp() {
    var clients = hundredClients();
    leader.freeze();
    near.forEach(Node::stall);
    writeInRounds(clients, 16, 25);

    for (Node follower : List.of(near.getFirst(), near.getLast(), far)) {
      follower.announce(1, "");
      writeInRounds(clients, 2, 25);
    }

    assertThat(leader.requests).isEmpty();
    assertThat(far.requests).isEmpty();
  }

  @Test
  void aFrozenLeaderDoesNotShareTheClientsOfTheLastNeighbourThatStillNamesIt() {
    Node frozen = cluster.add("n5", "west", 1);
    elect(frozen);
    frozen.announce(2, frozen.name);
    var clients = hundredClients();
    frozen.freeze();
    near.forEach(Node::stall);
    writeInRounds(clients, 16, 25);

    near.getFirst().announce(2, "");
    writeInRounds(clients, 2, 25);

    assertThat(frozen.requests).isEmpty();
  }

  @Test
  void writesMadeDuringAnElectionAreSharedByTheNearNodes() {
    warmUp(cluster.client());
    leader.kill();
    near.forEach(Node::stall);
    var _ = offer(5, 400);
    Stream.of(far, home, spare).forEach(node -> node.announce(1, ""));

    var _ = offer(5, 300);

    assertThat(near).allSatisfy(node -> assertThat(node.requests).hasSizeBetween(1650, 1850));
  }

  @Test
  void aLeaderThatAllFollowersHaveGivenUpGetsWritesOnlyOnceItAnswersAPing() {
    warmUp(cluster.client());
    leader.freeze();
    Stream.of(far, home, spare).forEach(node -> node.announce(1, ""));
    cluster.run(20);

    var outcome = client.writeAsync(put());
    cluster.run(200);
    assertThat(attempts()).isZero();

    leader.resume();
    cluster.run(100);
    assertThat(outcome).isCompleted();
  }

  @Test
  void aNodeThatIsSlowToAnswerAPingDuringAnElectionIsNotLeft() {
    warmUp(cluster.client());
    elect(far);
    cluster.run(20);
    home.freeze();
    var outcomes = offer(1, 150);
    home.resume();
    cluster.run(30);

    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
    assertThat(attempts()).isEqualTo(outcomes.size());
  }

  @Test
  void theBacklogOfAStallIsSharedByTheNearNodesAndTheClientThenGoesHome() {
    warmUp(cluster.client());
    near.forEach(Node::stall);
    var _ = offer(5, 400);
    assertThat(home.requests.size()).isBetween(900, 1100);

    near.forEach(Node::resume);
    cluster.run(50);
    spare.requests.clear();
    var _ = offer(5, 100);
    assertThat(spare.requests).isEmpty();
  }

  @Test
  void theFirstNodeToAnswerAfterAStallOfAllDoesNotKeepItsNeighboursClient() {
    warmUp(cluster.client());
    near.forEach(Node::stall);
    var _ = offer(5, 400);

    spare.resume();
    cluster.run(2);
    home.resume();
    cluster.run(50);
    spare.requests.clear();
    var _ = offer(5, 100);

    assertThat(spare.requests).isEmpty();
  }

  @Test
  void theFirstFollowerToNameANewLeaderDoesNotGetItsNeighboursClients() {
    var clients = hundredClients();
    leader.kill();
    near.forEach(Node::stall);
    writeInRounds(clients, 16, 25);
    Stream.of(near.getFirst(), near.getLast(), far).forEach(node -> node.announce(1, ""));

    for (Node follower : near) {
      writeInRounds(clients, 3, 25);
      follower.announce(2, far.name);
    }
    near.forEach(Node::resume);
    writeInRounds(clients, 30, 50);

    assertThat(near.getFirst().requests.size()).isBetween(35, 65);
  }

  @Test
  void aFollowerThatIsSlowerToWorkOffAnElectionKeepsItsWrites() {
    warmUp(cluster.client());
    near.forEach(Node::stall);
    var outcomes = new ArrayList<>(offer(1, 400));
    elect(far);
    spare.resume();
    outcomes.addAll(offer(1, 300));
    home.resume();
    cluster.run(30);

    assertThat(outcomes).allMatch(SchedulingTest::succeeded);
    assertThat(attempts()).isEqualTo(outcomes.size());
  }

  @Test
  void aRefusedReadMovesNoWrites() {
    warmUp(cluster.client());
    home.refusesQuestions = true;
    var status = client.statusAsync(new TxId(1, 1), false);
    cluster.run(200);
    assertThat(status).isCompleted();

    var _ = offer(1, 10);
    cluster.run(30);
    assertThat(spare.requests).noneMatch(request -> request.hasWrite());
  }

  @Test
  void aClientWhoseAnswersComeInTimeIsWokenByNoTimer() {
    warmUp(cluster.client());
    int rung = cluster.timersRung();

    for (int i = 0; i < 500; i++) {
      var _ = client.writeAsync(put());
      cluster.run(i % 50);
    }

    assertThat(cluster.timersRung()).isEqualTo(rung);
  }

  @Test
  void aClientFollowsTheClusterWhileEveryMachineIsReplaced() {
    client = TidemarkClient.builder().environment(cluster).seed(leader.url).build();
    cluster.run(200);

    for (String name : List.of("n1", "n2", "n3", "n4")) {
      cluster.add(name, "east", 1);
      cluster.run(5000);
      assertThat(client.connections()).isEqualTo(4);
    }
    var outcome = client.writeAsync(put());
    cluster.run(30);

    assertThat(outcome).isCompleted();
  }

  @Test
  void aRevokedNodeIsNotBelievedThoughItGreetsFirstAndAccusesTheRest() {
    Node rogue = near.getFirst();
    near.getLast().kill();
    Stream.of(leader, far).forEach(node -> node.revoked = List.of(rogue.name));
    rogue.revoked = List.of(leader.name, far.name);
    rogue.incarnation = 7;
    rogue.announce(99, rogue.name);
    client = cluster.client().build();

    var outcome = client.writeAsync(put());
    cluster.run(5000);
    assertThat(outcome).isCompleted();
    assertThat(rogue.requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewClientDoesNotKeepTheHistoryOfARevokedNodeThatGreetsFirst(boolean isOffSince) {
    Node rogue = near.getFirst();
    rogue.epoch = Optional.of(epoch(2));
    rogue.incarnation = 7;
    List<Node> sound = List.of(leader, far, near.getLast());
    for (Node node : sound) {
      node.epoch = Optional.of(epoch(1));
      node.revoked = List.of(rogue.name);
      node.freeze();
    }
    client = cluster.client().timeout(Duration.ofSeconds(4)).build();
    assertThat(writes()).isFalse();
    assertThat(client.heads()).isEqualTo(KeptHeads.NONE);

    if (isOffSince) {
      rogue.kill();
      cluster.run(100);
    }
    sound.forEach(Node::resume);

    assertThat(writes()).isTrue();
    assertThat(client.heads().epoch()).contains(epoch(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientFollowsARecoveryOnlyOnTheWordOfANodeThatIsVouchedFor(boolean isRevoked) {
    Node first = near.getFirst();
    var recovered = new Epoch(epoch(1).history(), 9);
    first.epoch = Optional.of(recovered);
    for (Node node : List.of(leader, far, near.getLast())) {
      node.epoch = Optional.of(isRevoked ? epoch(1) : recovered);
      node.revoked = isRevoked ? List.of(first.name) : List.of();
      node.freeze();
    }
    List<HistoryBreak> breaks = new ArrayList<>();
    client = cluster.client().heads(KeptHeadsTest.KEPT).onBreak(breaks::add).build();

    assertThat(writes()).isNotEqualTo(isRevoked);
    assertThat(breaks).hasSize(isRevoked ? 0 : 1);
  }

  @Test
  void aClientThatKeepsToOneNodeHearsFromAnotherThatItIsRevoked() {
    Node rogue = near.getFirst();
    far.revoked = List.of(rogue.name);
    client = keepingTo(rogue, far);

    var outcome = client.writeAsync(put());
    cluster.run(5000);
    assertThat(succeeded(outcome)).isFalse();
    assertThat(rogue.requests).isEmpty();
    assertThat(far.requests).isEmpty();
  }

  @Test
  void aClientThatKeepsToOneNodeWritesThoughItsSecondOpinionIsSilent() {
    far.freeze();
    client = keepingTo(near.getFirst(), far);

    var outcome = client.writeAsync(put());
    cluster.run(1200);
    assertThat(outcome).isCompleted();
  }

  private TidemarkClient keepingTo(Node only, Node other) {
    var builder = TidemarkClient.builder().environment(cluster);
    return builder.node(only.name, only.url).secondOpinion(other.url).build();
  }

  @Test
  void aRevokedNodeIsNotBelievedThoughNoOtherAnswers() {
    Node rogue = near.getFirst();
    Stream.of(leader, far, near.getLast()).forEach(node -> node.revoked = List.of(rogue.name));
    Stream.of(leader, far, near.getLast()).forEach(Node::freeze);
    client = cluster.client().build();

    var outcome = client.writeAsync(put());
    cluster.run(5000);
    assertThat(succeeded(outcome)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatIsRevokedWhileTheOthersHaveFallenSilentIsBelievedForAMinuteAtMost(
      boolean isRevoked) {
    warmUp(cluster.client());
    for (Node other : List.of(leader, far, near.getFirst(), near.getLast())) {
      if (!other.equals(home)) {
        other.freeze();
        other.revoked = isRevoked ? List.of(home.name) : List.of();
      }
    }
    cluster.run(60_000);

    var outcome = client.writeAsync(put());
    cluster.run(isRevoked ? 31_000 : 25);
    assertThat(outcome).isDone();
    assertThat(succeeded(outcome)).isNotEqualTo(isRevoked);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 50_000, 61_000})
  void theWordOfNodesThatHaveDiedSinceCountsForItsMinute(int idleMillis) {
    leader.showsHeads = false;
    client = cluster.client().build();
    cluster.run(200);
    Stream.of(far, near.getFirst(), near.getLast()).forEach(Node::kill);
    cluster.run(idleMillis);

    var read = client.getAsync("t", Bytes.utf8("k"), View.COMMITTED);
    cluster.run(5000);

    assertThat(succeeded(read)).isEqualTo(idleMillis < 60_000);
  }

  @Test
  void checkingThatANodeIsNotRevokedDelaysNoWriteOfABusyOrAnIdleClient() {
    warmUp(cluster.client());
    for (long pauseMillis = 100; pauseMillis < 1_000_000; pauseMillis += pauseMillis / 4) {
      cluster.run(pauseMillis);
      var outcome = client.writeAsync(put());
      cluster.run(25);
      assertThat(outcome).isCompleted();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneNodesReadsAndStatusesAreBelievedOnlyIfItIsNotRevoked(boolean isRevoked) {
    Stream.of(far, near.getFirst(), near.getLast())
        .forEach(
            node -> {
              node.revoked = isRevoked ? List.of(leader.name) : List.of();
              node.freeze();
            });
    client = cluster.client().build();

    var read = client.getAsync("t", Bytes.utf8("k"), View.COMMITTED);
    var status = client.statusAsync(new TxId(1, 1), false);
    cluster.run(5000);

    assertThat(succeeded(read)).isNotEqualTo(isRevoked);
    assertThat(succeeded(status)).isNotEqualTo(isRevoked);
  }

  /** One address cannot tell a revoked node from a cluster of one. */
  @Test
  void aClientThatKnowsOfNoOtherNodeBelievesARevokedOne() {
    Stream.of(far, near.getFirst(), near.getLast())
        .forEach(
            node -> {
              node.revoked = List.of(leader.name);
              node.freeze();
            });
    client = TidemarkClient.builder().environment(cluster).seed(leader.url).build();

    var outcome = client.writeAsync(put());
    cluster.run(5000);

    assertThat(succeeded(outcome)).as("believed").isTrue();
  }

  @Test
  void aClientWithOneAddressNeedsNeitherAHeadNorASecondNode() {
    leader.showsHeads = false;
    Stream.of(far, near.getFirst(), near.getLast()).forEach(Node::kill);
    client = TidemarkClient.builder().environment(cluster).seed(leader.url).build();
    cluster.run(120_000);

    var outcome = client.writeAsync(put());
    cluster.run(100);
    assertThat(outcome).isCompleted();
  }

  @Test
  void aClientThatHasMetALoneVoterOutlivesItsNonVoters() {
    List<Node> nonVoters = leaveOneVoter();
    client = cluster.client().build();
    assertThat(writes()).isTrue();
    nonVoters.forEach(Node::kill);
    cluster.run(120_000);

    assertThat(writes()).isTrue();
  }

  @Test
  void aClientThatWasIdleWhileAllButOneNodeLostTheirVotesOutlivesThoseNodes() {
    client = cluster.client().build();
    cluster.run(120_000);
    List<Node> nonVoters = leaveOneVoter();
    leader.reset();
    cluster.run(1000);
    nonVoters.forEach(node -> node.votes = true); // The last to greet has not heard of it yet.
    far.reset();
    cluster.run(1000);
    nonVoters.forEach(Node::kill);
    cluster.run(120_000);

    assertThat(writes()).isTrue();
  }

  @Test
  void aRevokedSecondOpinionPinsNoHistory() {
    Node rogue = near.getFirst();
    rogue.epoch = Optional.of(epoch(2));
    for (Node node : List.of(leader, far)) {
      node.epoch = Optional.of(epoch(1));
      node.revoked = List.of(rogue.name);
    }
    var builder = TidemarkClient.builder().environment(cluster).node(leader.name, leader.url);
    client = builder.secondOpinion(rogue.url).secondOpinion(far.url).build();

    assertThat(writes()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeadThatCameBeforeItsNodeWasVouchedForIsKeptOnlyOnceItIs(boolean isRevoked) {
    Node first = near.getFirst();
    first.epoch = Optional.of(epoch(1));
    first.head = KeptHeadsTest.head(epoch(1), "3.24").token();
    for (Node node : List.of(leader, far, near.getLast())) {
      node.epoch = first.epoch;
      node.revoked = isRevoked ? List.of(first.name) : List.of();
    }
    near.getLast().kill();
    client = cluster.client().build();

    assertThat(writes()).isTrue();
    assertThat(client.heads().committed().equals(new TxId(3, 24))).isNotEqualTo(isRevoked);
  }

  @Test
  void aNewClientThatIsToldOfALoneVoterNeedsNoNonVoter() {
    leaveOneVoter().forEach(Node::kill);
    client = cluster.client().oneVoter().build();

    assertThat(writes()).isTrue();
  }

  /** A revoked node that posed as the only voter would say the same. */
  @Test
  void aNewClientWithThreeAddressesDoubtsALoneVoter() {
    leaveOneVoter().forEach(Node::kill);
    client = cluster.client().build();

    assertThat(writes()).as("served").isFalse();
  }

  @Test
  void aClientThatWasToldOfALoneVoterChecksAgainOnceItHasMetMore() {
    Stream.of(leader, far, near.getFirst(), near.getLast())
        .forEach(node -> node.epoch = Optional.of(epoch(1)));
    client = cluster.client().oneVoter().build();
    assertThat(writes()).isTrue();
    leaveOneVoter().forEach(Node::kill);
    cluster.run(120_000);
    leader.reset();

    assertThat(writes()).isFalse();
  }

  /** Returns the other nodes, which countersign no heads. */
  private List<Node> leaveOneVoter() {
    leader.showsHeads = false;
    List<Node> others = List.of(far, near.getFirst(), near.getLast());
    others.forEach(node -> node.votes = false);
    return others;
  }

  private boolean writes() {
    var outcome = client.writeAsync(put());
    cluster.run(5000);
    return succeeded(outcome);
  }

  @Test
  void aClientWritesThoughOnlyOneNodeEverGreetsIt() {
    Stream.of(far, near.getFirst(), near.getLast()).forEach(Node::freeze);
    client = cluster.client().build();
    var outcome = client.writeAsync(put());
    cluster.run(1200);
    assertThat(outcome).isCompleted();
  }

  @Test
  void readsLeaveAFollowerThatHasLostItsPeersThoughTheyTimeOutBeforeItRefuses() {
    warmUp(cluster.client().timeout(Duration.ofMillis(1500)));
    home.stall();
    home.announce(1, "");
    cluster.run(10);
    var read = client.getAllAsync(List.of(), View.LINEARIZABLE);
    cluster.run(10);
    assertThat(read).isCompleted();
  }

  @Test
  void aWriterFindsTheNewLeaderThoughItsIdleConnectionsHaveDiedUnnoticed() {
    client = cluster.client().region("east").build();
    far.kill();
    cluster.run(2000);
    near.forEach(Node::blackHole);
    leader.stall();
    leader.announce(1, "");
    near.forEach(node -> node.announce(2, "n3"));
    cluster.run(100);

    var outcome = client.writeAsync(put());
    cluster.run(15_000);
    assertThat(outcome).isCompleted();
  }

  @Test
  void aSeedThatLandsOnAnotherNodeLeavesNoNodeOut() {
    leader.balanced = true;
    client = TidemarkClient.builder().environment(cluster).seed(ModelCluster.BALANCER).build();
    cluster.run(200);
    leader.balanced = false;
    far.balanced = true;
    leader.reset();
    cluster.run(5000);

    for (String name : List.of("n1", "n2", "n3", "n4")) {
      var status = client.admin().statusAsync(name, Duration.ofSeconds(1));
      cluster.run(100);
      assertThat(status).as(name).isCompleted();
    }
  }
}
