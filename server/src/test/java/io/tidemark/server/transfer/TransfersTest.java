package io.tidemark.server.transfer;

import static io.tidemark.server.peer.TestNetwork.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.log.LogPosition;
import io.tidemark.server.peer.Lane;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.TestNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node e1 leads, and w2 catches up. Their regions are their first letters. */
class TransfersTest {
  private record Member(Machine machine, Peers peers, Transfers transfers) {
    long sentBytes() {
      return peers.traffic(Lane.TRANSFER).sentBytes();
    }
  }

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final CompletableFuture<LogPosition> installed = new CompletableFuture<>();
  private TestNetwork network;

  @BeforeEach
  void createNetwork(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, "e1", "w1", "w2");
  }

  @AfterEach
  void closeAll() throws Exception {
    network.close();
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  private Machine machine(String name) {
    var machine = new Machine(network.config(name));
    opened.push(machine);
    return machine;
  }

  private Peers connect(String name) throws IOException {
    Peers peers = network.start(name);
    peers.openConsensus(_ -> {});
    return peers;
  }

  private Member start(String name, Machine machine) throws IOException {
    Peers peers = connect(name);
    var transfers =
        new Transfers(network.config(name), peers, machine.engine, machine.log.reader());
    opened.push(transfers);
    return new Member(machine, peers, transfers);
  }

  private Member startBehind(String... sources) throws IOException {
    Member behind = start("w2", machine("w2"));
    for (String source : sources) {
      await(source + " is connected", () -> behind.peers.isConnected(source, Lane.TRANSFER));
    }
    return behind;
  }

  private Transfers.Installer into(Member member) {
    return (folder, position) -> {
      member.machine.engine.replaceWith(folder);
      installed.complete(position);
    };
  }

  private void catchUp(Member behind, long through, Transfers.Installer installer) {
    await(
        "a checkpoint is installed",
        () -> {
          behind.transfers.checkpointNeeded("e1", through, installer);
          return installed.isDone();
        });
  }

  @Test
  void stateTermsAndHashComeFromTheSameRegionWhileTheLeaderHoldsItsLog() throws IOException {
    Member leader = start("e1", machine("e1").commit(2, 20).commit(5, 20));
    Member near = start("w1", machine("w1").commit(2, 20).commit(5, 15));
    Member behind = startBehind("e1", "w1");

    catchUp(
        behind,
        30,
        (folder, position) -> {
          await("the leader holds its log", () -> leader.transfers.logNeededAfter() <= 35);
          into(behind).install(folder, position);
        });

    assertThat(behind.machine.digest()).isEqualTo(near.machine.digest());
    assertThat(installed.join()).isEqualTo(leader.machine.log.reader().positionAt(35));
    assertThat(InstalledPosition.read(behind.machine.data.path())).contains(installed.join());
    assertThat(leader.sentBytes()).isLessThan(10_000);
    assertThat(leader.transfers.logNeededAfter()).isLessThanOrEqualTo(35);
  }

  @Test
  void aSourceThatGaveABadCheckpointIsPassedOver() throws IOException {
    Member leader = start("e1", machine("e1").commit(2, 20));
    start("w1", machine("w1").commit(2, 15));
    Member behind = startBehind("e1", "w1");
    List<Long> offered = new CopyOnWriteArrayList<>();

    catchUp(
        behind,
        10,
        (folder, position) -> {
          offered.add(position.seqno());
          if (position.seqno() == 15) {
            throw new IOException("damaged");
          }
          into(behind).install(folder, position);
        });

    assertThat(offered).containsExactly(15L, 20L);
    assertThat(behind.machine.digest()).isEqualTo(leader.machine.digest());
  }

  @Test
  void aDamagedChunkIsNoticedAndOnlyItsFileIsFetchedAgain() throws IOException {
    Machine giver = machine("e1");
    // An engine ends its first flush at a random point. After that, one flush makes one file.
    giver.commit(1, 1).engine.flush();
    for (int term = 1; term <= 3; term++) {
      giver.commit(term, term == 1 ? 24 : 25).engine.flush();
    }
    var source = sourceOn(giver);
    var fullChunks = new AtomicInteger();
    Peers peers =
        answerAs(
            "e1",
            request -> {
              byte[] reply = source.serve("w2", request);
              if (reply.length > Chunk.MAX_DATA_BYTES && fullChunks.incrementAndGet() == 6) {
                reply[1000] ^= 1;
              }
              return reply;
            });
    Member behind = startBehind("e1");

    catchUp(behind, 75, into(behind));

    assertThat(behind.machine.digest()).isEqualTo(giver.digest());
    assertThat(fullChunks).hasValueGreaterThan(6);
    assertThat(peers.traffic(Lane.TRANSFER).sentBytes()).isBetween(8_500_000L, 11_000_000L);
  }

  @Test
  void noCheckpointIsTakenWhileTheLogOnDiskIsOfAnotherTerm(@TempDir Path folder) {
    Machine state = machine("e1").commit(3, 2);
    Machine oldLog = machine("w1").commit(2, 2);

    assertThatThrownBy(() -> Checkpoint.take(folder, state.engine, oldLog.log.reader()))
        .hasMessage("the log has 2.2 where the state has 3.2");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void anAbandonedTransferLetsGoOfItsCheckpointAndTheLog() throws IOException {
    Machine giver = machine("e1").commit(1, 3);
    Source source = sourceOn(giver);
    source.serve("w2", new Request.Offer(0));
    assertThat(source.sweep(System.nanoTime())).isEqualTo(3);

    long later = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    assertThat(source.sweep(later)).isEqualTo(Long.MAX_VALUE);
    assertThat(new Folders(giver.data.path()).outgoing()).isEmptyDirectory();
  }

  @Test
  void theLogIsHeldForAsLongAsTheCheckpointIsBeingChecked() throws IOException {
    Source source = sourceOn(machine("e1").commit(1, 3));
    var holds = new AtomicInteger();
    answerAs(
        "e1",
        request -> {
          holds.addAndGet(request.equals(new Request.Hold(3)) ? 1 : 0);
          return source.serve("w2", request);
        });
    Member behind = startBehind("e1");

    catchUp(
        behind,
        2,
        (folder, position) -> {
          int before = holds.get();
          await("the hold is renewed", () -> holds.get() >= before + 3);
          into(behind).install(folder, position);
        });

    assertThat(installed.join().seqno()).isEqualTo(3);
  }

  @Test
  void aReplicaWithoutRoomTriesToMakeSomeAndHoldsNobodysLog() throws IOException {
    Machine giver = machine("e1").commit(1, 3);
    Source source = sourceOn(giver);
    var huge = List.of(new Manifest.File("huge", 1L << 60));
    byte[] offer = new Manifest(1, giver.log.reader().positionAt(3), huge).encode();
    List<Request> asked = new CopyOnWriteArrayList<>();
    answerAs(
        "e1",
        request -> {
          asked.add(request);
          return request instanceof Request.Offer ? offer : source.serve("w2", request);
        });
    Member behind = startBehind("e1");
    var roomsMade = new AtomicInteger();
    var installer =
        new Transfers.Installer() {
          @Override
          public void install(Path folder, LogPosition position) {
            installed.complete(position);
          }

          @Override
          public void makeRoom() {
            roomsMade.incrementAndGet();
          }
        };

    await(
        "it gives the checkpoint back",
        () -> {
          behind.transfers.checkpointNeeded("e1", 2, installer);
          return asked.contains(new Request.Done());
        });

    assertThat(roomsMade).hasValue(1);
    assertThat(installed).isNotDone();
    assertThat(source.sweep(System.nanoTime())).isEqualTo(Long.MAX_VALUE);
  }

  private interface Answers {
    byte[] to(Request request) throws IOException;
  }

  @CanIgnoreReturnValue
  private Peers answerAs(String name, Answers answers) throws IOException {
    Peers peers = connect(name);
    peers.openCalls(
        Lane.TRANSFER,
        (_, request) -> {
          try {
            return CompletableFuture.completedFuture(answers.to(Request.decode(request)));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
    return peers;
  }

  private static Source sourceOn(Machine machine) {
    return new Source(
        new Folders(machine.data.path()),
        machine.engine,
        machine.log.reader(),
        new Throttle(1L << 40));
  }
}
