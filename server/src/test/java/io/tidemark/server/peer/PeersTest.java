package io.tidemark.server.peer;

import static io.tidemark.server.peer.TestNetwork.await;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Proofs;
import io.tidemark.consensus.message.Route;
import io.tidemark.consensus.message.Route.Hop;
import io.tidemark.log.LogEntry;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.CallFailedException.Fate;
import io.tidemark.wire.v1.Peer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class PeersTest {
  private static final Message.Origin A = new Message.Origin("a", 1);
  private static final Duration LONG = Duration.ofMinutes(1);

  private final BlockingQueue<Message> atB = new LinkedBlockingQueue<>();
  private TestNetwork network;

  @BeforeEach
  void createNetwork(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, "a", "b", "c");
  }

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  private static Message.Append append(int seqno, int bytes) {
    byte[] payload = new byte[bytes];
    new Random(seqno).nextBytes(payload);
    return new Message.Append(
        A, 1, 0, List.of(new LogEntry(1, seqno, 1, LogEntry.Kind.DATA, payload)));
  }

  private static void awaitLink(Peers from, String to, Lane lane) {
    await(lane + " reaches " + to, () -> from.isConnected(to, lane));
  }

  private static Fate fateOf(CompletableFuture<byte[]> call) {
    return ((CallFailedException) catchThrowable(call::join).getCause()).fate();
  }

  @Test
  void entriesOfAnySizeFollowTheirRoute() throws Exception {
    BlockingQueue<Message> atC = new LinkedBlockingQueue<>();
    Peers b = network.start("b");
    b.openConsensus(atB::add);
    network.start("c").openConsensus(atC::add);
    Peers a = network.start("a");
    ConsensusLanes lanes = a.openConsensus(_ -> {});
    awaitLink(a, "b", Lane.BULK);
    awaitLink(b, "c", Lane.BULK);

    List<Message> sent = new ArrayList<>();
    for (int i = 1; i <= 50; i++) {
      Message.Append append = append(i, i == 50 ? 20 << 20 : i * i * 37);
      lanes.sendBulk(new Route(List.of(new Hop("a", "b"), new Hop("b", "c"))), append);
      sent.add(append);
    }

    await("all have arrived", () -> atB.size() == 50 && atC.size() == 50);
    assertThat(atB).containsExactlyInAnyOrderElementsOf(sent);
    assertThat(atC).containsExactlyInAnyOrderElementsOf(sent);
    assertThat(a.traffic(Lane.BULK).sentBytes())
        .isBetween(20L << 20, 25L << 20)
        .isEqualTo(b.traffic(Lane.BULK).sentBytes());
  }

  @Test
  void aStuckBulkLaneIsBoundedAndHoldsUpNoHeartbeat() throws Exception {
    var gate = new Semaphore(0);
    network
        .start("b")
        .openConsensus(
            message -> {
              if (message instanceof Message.Bulk) {
                gate.acquireUninterruptibly();
              } else {
                atB.add(message);
              }
            });
    Peers a = network.start("a");
    ConsensusLanes lanes = a.openConsensus(_ -> {});
    awaitLink(a, "b", Lane.BULK);
    Message.Append big = append(1, 1 << 20);
    for (int i = 0; i < 200; i++) {
      lanes.sendBulk(Route.direct("a", "b"), big);
    }

    await("the queue is full", () -> a.traffic(Lane.BULK).overflows() > 0);
    lanes.send("b", new Message.Hello(A, 7, List.of(), Proofs.NONE));
    assertThat(atB.poll(30, SECONDS)).isEqualTo(new Message.Hello(A, 7, List.of(), Proofs.NONE));
    gate.release(1000);
  }

  @Test
  void smallCallsTakeEveryStreamSoThatLargeRepliesShareThem() throws Exception {
    network.start("b");
    Peers a = network.start("a");
    int streams = Lane.CALLS.streams();
    await("every stream is up", () -> a.connections("b", Lane.CALLS).size() == streams);

    var picked = new HashSet<@Nullable Connection>();
    for (int call = 0; call < streams; call++) {
      picked.add(a.pick("b", Lane.CALLS, 1));
    }

    assertThat(picked).hasSize(streams).doesNotContainNull();
  }

  @Test
  void aLinkThatWentSilentIsReplacedAndItsSenderTold() throws Exception {
    NodeConfig configOfB = network.config("b");
    Peers b = network.start(configOfB);
    b.openConsensus(_ -> {});
    b.openCalls(Topic.ADMIN, (_, request) -> CompletableFuture.completedFuture(request));
    try (var proxy = new SilentCut(configOfB.listen().peer())) {
      network.addresses.put("b", proxy.address());
      Peers a = network.start("a");
      Calls calls = a.openCalls(Topic.ADMIN, (_, _) -> new CompletableFuture<>());
      awaitLink(a, "b", Lane.CALLS);
      assertThat(calls.call("b", new byte[] {1}, LONG).join()).containsExactly(1);

      await("all are up", () -> a.connections("b", Lane.CALLS).size() == Lane.CALLS.streams());
      proxy.cut();
      var lost = calls.call("b", new byte[] {2}, Duration.ofDays(1));
      assertThat(lost).failsWithin(Duration.ofSeconds(30));
      assertThat(fateOf(lost)).isEqualTo(Fate.UNKNOWN);

      // The very first call that finds a link is answered: no doomed connection is left to pick.
      awaitLink(a, "b", Lane.CALLS);
      assertThat(calls.call("b", new byte[] {3}, LONG).join()).containsExactly(3);
    }
  }

  @Test
  void bothEndsSendOnTheSameConnections() throws Exception {
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    Peers a = network.start("a");
    Peers b = network.start("b");
    var fromA =
        a.open(Topic.PROPOSAL, Peer.Id.parser(), (from, id) -> heard.add(from + id.getSeqno()));
    var fromB =
        b.open(Topic.PROPOSAL, Peer.Id.parser(), (from, id) -> heard.add(from + id.getSeqno()));
    awaitLink(a, "b", Lane.FORWARD);
    awaitLink(b, "a", Lane.FORWARD);

    fromA.send("b", Peer.Id.newBuilder().setSeqno(1).build());
    assertThat(heard.poll(30, SECONDS)).isEqualTo("a1");
    fromB.send("a", Peer.Id.newBuilder().setSeqno(2).build());
    assertThat(heard.poll(30, SECONDS)).isEqualTo("b2");
    assertThat(b.connections("a", Lane.FORWARD)).noneMatch(Connection::isDialled);
  }

  @Test
  void proposalsOfAnySizeFromManyThreadsAllArriveWhole() throws Exception {
    BlockingQueue<BytesValue> heard = new LinkedBlockingQueue<>();
    var _ =
        network.start("b").open(Topic.PROPOSAL, BytesValue.parser(), (_, body) -> heard.add(body));
    Peers a = network.start("a");
    var proposals = a.open(Topic.PROPOSAL, BytesValue.parser(), (_, _) -> {});
    awaitLink(a, "b", Lane.FORWARD);
    List<BytesValue> sent = new ArrayList<>();

    try (var threads = Executors.newFixedThreadPool(8)) {
      for (int i = 1; i <= 200; i++) {
        byte[] body = new byte[2 * i * i];
        new Random(i).nextBytes(body);
        BytesValue proposal = BytesValue.of(ByteString.copyFrom(body));
        sent.add(proposal);
        threads.execute(() -> proposals.send("b", proposal));
      }
    }

    await("all have arrived", () -> heard.size() == sent.size());
    assertThat(heard).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void bothEndsKeepEveryIdleStreamAlive() throws Exception {
    NodeConfig configOfB = network.config("b");
    network.start(configOfB).openConsensus(_ -> {});
    try (var proxy = new SilentCut(configOfB.listen().peer())) {
      network.addresses.put("b", proxy.address());
      Peers a = network.start("a");
      a.openConsensus(_ -> {});
      await("all are up", () -> a.connections("b", Lane.BULK).size() == Lane.BULK.streams());

      for (int round = 0; round < 2; round++) {
        proxy.beginWatch();
        await("no end is idle", () -> proxy.idleEnds() == 0);
      }
      assertThat(a.connections("b", Lane.BULK)).hasSize(Lane.BULK.streams());
    }
  }

  @Test
  void aCopyOfANodeIsShutOutEvenIfItCameFirst() throws Exception {
    Peers b = network.start("b");
    b.openConsensus(atB::add);
    NodeConfig original = network.config("a");
    network.addresses.put("a", network.freeAddress());
    Peers copy = network.start("a");
    copy.openConsensus(_ -> {});
    awaitLink(copy, "b", Lane.BULK);

    Peers a = network.start(original);
    ConsensusLanes lanes = a.openConsensus(_ -> {});
    awaitLink(b, "a", Lane.BULK);
    await("the copy is out", () -> !copy.isConnected("b", Lane.CONTROL));
    await(
        "the original is heard",
        () -> {
          lanes.send("b", new Message.Hello(A, 1, List.of(), Proofs.NONE));
          return !atB.isEmpty();
        });
  }

  @Test
  void nodesOfTwoReleasesSpeakTheNewestVersionThatTheyShare() throws Exception {
    Peers a = network.start(network.config("a"), new ProtocolVersions(4, 5));
    Peers b = network.start(network.config("b"), new ProtocolVersions(4, 4));
    Peers c = network.start(network.config("c"), new ProtocolVersions(4, 5));
    ConsensusLanes lanes = a.openConsensus(_ -> {});
    b.openConsensus(atB::add);
    c.openConsensus(_ -> {});
    awaitLink(a, "b", Lane.BULK);
    awaitLink(b, "a", Lane.BULK);
    awaitLink(a, "c", Lane.BULK);

    assertThat(a.connections("b", Lane.BULK)).extracting(Connection::version).containsOnly(4);
    assertThat(b.connections("a", Lane.BULK)).extracting(Connection::version).containsOnly(4);
    assertThat(a.connections("c", Lane.BULK)).extracting(Connection::version).containsOnly(5);
    lanes.sendBulk(Route.direct("a", "b"), append(1, 10));
    assertThat(atB.poll(30, SECONDS)).isEqualTo(append(1, 10));
  }

  @Test
  void aNodeOfAReleaseBeforeTheLastIsToldTheWayToUpgrade() {
    assertThatThrownBy(() -> ProtocolVersions.SPOKEN.agreeWith(new ProtocolVersions(8, 9)))
        .hasMessageContainingAll("release 0.5.0 first", "stop all nodes");
  }

  @Test
  void linksFollowTheListOfMembers() throws Exception {
    Peers a = network.start("a");
    a.openConsensus(_ -> {});
    network.addresses.put("d", network.freeAddress());
    Peers d = network.start("d");
    d.openConsensus(_ -> {});

    a.reconfigure(network.config("a"));
    awaitLink(a, "d", Lane.BULK);
    awaitLink(d, "a", Lane.BULK);

    network.addresses.remove("d");
    a.reconfigure(network.config("a"));
    await("d is out", () -> !a.isConnected("d", Lane.BULK) && !d.isConnected("a", Lane.BULK));
  }

  /** The accepting side may send as soon as it has greeted, so both can arrive in one read. */
  @Test
  void aFrameOnTheHeelsOfTheGreetingIsDelivered() throws Exception {
    Peers b = network.start("b");
    Calls calls = b.openCalls(Topic.TRANSFER, (_, request) -> completedFuture(request));
    byte[] request = new byte[5000];
    for (int round = 0; round < 10; round++) {
      try (Peers a = network.start("a")) {
        var _ = a.openCalls(Topic.TRANSFER, (_, body) -> completedFuture(body));
        var replies = new ArrayList<CompletableFuture<byte[]>>();
        while (b.connections("a", Lane.CALLS).size() < Lane.CALLS.streams()) {
          var reply = calls.call("a", request, LONG);
          if (!reply.isCompletedExceptionally() || fateOf(reply) != Fate.NEVER_SENT) {
            replies.add(reply);
            LockSupport.parkNanos(10_000);
          }
        }
        for (var reply : replies) {
          if (catchThrowable(reply::join) != null) {
            assertThat(fateOf(reply)).isEqualTo(Fate.NEVER_SENT);
          }
        }
      }
      // Each lane's thread notices by itself, and a call on a closed connection is in doubt.
      await(
          "a is gone", () -> !b.isConnected("a", Lane.CONTROL) && !b.isConnected("a", Lane.CALLS));
    }
  }

  @Test
  void aFailedCallSaysWhetherItMayHaveBeenServed() throws Exception {
    Peers a = network.start("a");
    a.openConsensus(_ -> {});
    Calls calls = a.openCalls(Topic.TRANSFER, (_, _) -> new CompletableFuture<>());
    assertThat(fateOf(calls.call("b", new byte[0], LONG))).isEqualTo(Fate.NEVER_SENT);

    Peers b = network.start("b");
    b.openConsensus(_ -> {});
    awaitLink(a, "b", Lane.CALLS);
    assertThat(fateOf(calls.call("b", new byte[0], LONG))).isEqualTo(Fate.NEVER_SENT);
    b.openCalls(
        Topic.TRANSFER,
        (_, request) ->
            switch (request.length) {
              case 0 -> CompletableFuture.completedFuture(new byte[] {42});
              case 1 -> throw new IllegalArgumentException("no");
              default -> new CompletableFuture<>();
            });
    awaitLink(a, "b", Lane.CALLS);
    assertThat(calls.call("b", new byte[0], LONG).join()).containsExactly(42);
    assertThat(fateOf(calls.call("b", new byte[1], LONG))).isEqualTo(Fate.REJECTED);
    assertThat(fateOf(calls.call("b", new byte[2], Duration.ofMillis(1)))).isEqualTo(Fate.UNKNOWN);

    var unanswered = calls.call("b", new byte[2], Duration.ofDays(1));
    b.close();
    assertThat(fateOf(unanswered)).isEqualTo(Fate.UNKNOWN);
  }

  @Test
  void aPeerIsFoundAtItsNewAddress() throws Exception {
    Peers a = network.start("a");
    a.openConsensus(_ -> {});
    network.addresses.put("b", network.freeAddress());
    network.start("b").openConsensus(_ -> {});
    assertThat(a.isConnected("b", Lane.CONTROL)).isFalse();

    a.reconfigure(network.config("a"));
    awaitLink(a, "b", Lane.CONTROL);
  }

  @Test
  void aNodeCannotSpeakInAnothersName() throws Exception {
    network.start("b").openConsensus(atB::add);
    Peers c = network.start("c");
    ConsensusLanes lanes = c.openConsensus(_ -> {});
    awaitLink(c, "b", Lane.CONTROL);

    lanes.send("b", new Message.Hello(A, 1, List.of(), Proofs.NONE));
    var honest = new Message.Hello(new Message.Origin("c", 1), 2, List.of(), Proofs.NONE);
    await(
        "an honest message arrives",
        () -> {
          lanes.send("b", honest);
          return !atB.isEmpty();
        });
    assertThat(atB).containsOnly(honest);
  }
}
