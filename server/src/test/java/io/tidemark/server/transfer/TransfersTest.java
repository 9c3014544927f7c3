package io.tidemark.server.transfer;

import static io.tidemark.server.peer.TestNetwork.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.consensus.pace.Pacer;
import io.tidemark.log.LogPosition;
import io.tidemark.server.peer.Lane;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.TestNetwork;
import io.tidemark.server.peer.Topic;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node e1 leads, and w2 catches up. Their regions are their first letters. */
class TransfersTest {
  private record Member(Machine machine, Peers peers, Transfers transfers) {
    long sentBytes() {
      return peers.traffic(Lane.CALLS).sentBytes();
    }
  }

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final CompletableFuture<LogPosition> installed = new CompletableFuture<>();
  private TestNetwork network;

  private final Map<String, UnarchivedLog> unarchived = new HashMap<>();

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
        new Transfers(
            () -> network.config(name),
            peers,
            machine.engine,
            null,
            machine.log.reader(),
            unarchived.getOrDefault(name, UnarchivedLog.NONE));
    opened.push(transfers);
    return new Member(machine, peers, transfers);
  }

  private Member startBehind(String... sources) throws IOException {
    Member behind = start("w2", machine("w2"));
    for (String source : sources) {
      await(source + " is connected", () -> behind.peers.isConnected(source, Lane.CALLS));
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
  void theLogThatTheArchiveLacksArrivesBeforeTheStateIsInstalled() throws IOException {
    byte[] piece = new byte[2 * TransferCall.Unarchived.MOST_BYTES + 5];
    new Random(1).nextBytes(piece);
    var taken = new CompletableFuture<byte[]>();
    var log =
        new UnarchivedLog() {
          @Override
          public byte[] piece(long after, long through) {
            return after == 7 && through == 20 ? piece : new byte[0];
          }

          @Override
          public void take(Source source, LogPosition position) throws IOException {
            taken.complete(source.piece(7, position.seqno()));
          }
        };
    unarchived.putAll(Map.of("e1", log, "w2", log));
    start("e1", machine("e1").commit(2, 20));
    Member behind = startBehind("e1");

    catchUp(
        behind,
        20,
        (folder, position) -> {
          assertThat(taken).isDone();
          into(behind).install(folder, position);
        });

    assertThat(Bytes.wrap(taken.join())).isEqualTo(Bytes.wrap(piece));
  }

  @Test
  void aLeaderThatMissesOneQuestionDoesNotTurnAReplayIntoAWholeCopy() throws IOException {
    Machine leader = machine("e1").commit(2, 3);
    LogPosition archiveEnd = leader.log.reader().positionAt(3);
    TransferSource source = sourceOn(leader);
    var questions = new AtomicInteger();
    answerAs(
        "e1",
        request -> {
          if (request instanceof TransferCall.InLog && questions.incrementAndGet() == 1) {
            throw new IOException("not now");
          }
          return source.serve("w2", request);
        });
    var copies = new AtomicInteger();

    catchUp(
        startBehind("e1"),
        2,
        new Transfers.Installer() {
          @Override
          public void install(Path folder, LogPosition position) {
            copies.incrementAndGet();
            installed.complete(position);
          }

          @Override
          public OptionalLong replayableAfter() {
            return OptionalLong.of(1);
          }

          @Override
          public long stateBytes() {
            return 1 << 20;
          }

          @Override
          public Optional<LogPosition> archiveEnd(ReplayPace pace) {
            return Optional.of(archiveEnd);
          }

          @Override
          public void replayTo(LogPosition position, ReplayPace pace) {
            installed.complete(position);
          }
        });

    assertThat(installed.join()).isEqualTo(archiveEnd);
    assertThat(copies).hasValue(0);
  }

  @Test
  void aNeighbourThatMissesOneQuestionIsStillPreferredToAnotherRegion() throws IOException {
    start("e1", machine("e1").commit(2, 20));
    TransferSource near = sourceOn(machine("w1").commit(2, 15));
    var questions = new AtomicInteger();
    answerAs(
        "w1",
        request -> {
          if (request instanceof TransferCall.Position && questions.incrementAndGet() == 1) {
            throw new IOException("not now");
          }
          return near.serve("w2", request);
        });
    Member behind = startBehind("e1", "w1");

    catchUp(behind, 10, into(behind));

    assertThat(installed.join().seqno()).isEqualTo(15);
  }

  @Test
  void aSilentMemberIsNotWaitedForOnceANeighbourWillDo() throws IOException {
    var questions = new AtomicInteger();
    var _ =
        connect("e1")
            .openCalls(
                Topic.TRANSFER,
                (_, _) -> {
                  questions.incrementAndGet();
                  return new CompletableFuture<>();
                });
    start("w1", machine("w1").commit(2, 15));
    Peers behind = connect("w2");
    var calls = behind.openCalls(Topic.TRANSFER, (_, _) -> new CompletableFuture<>());
    await(
        "both are connected",
        () -> behind.isConnected("e1", Lane.CALLS) && behind.isConnected("w1", Lane.CALLS));
    var neighbours = new Neighbours(() -> network.config("w2"), calls);

    assertThat(neighbours.sourcesThrough(10, "e1", Set.of())).containsExactly("w1");

    assertThat(questions).hasValueLessThan(3);
  }

  @Test
  void nothingIsFetchedOfACheckpointThatOnlyTheLeaderCouldVouchFor() throws IOException {
    start("e1", machine("e1").commit(2, 10).commit(1005, 10));
    Member givenUp = start("w1", machine("w1").commit(2, 30));
    Member behind = startBehind("e1", "w1");

    catchUp(
        behind,
        10,
        new Transfers.Installer() {
          @Override
          public void vet(LogPosition position, boolean isVouchedFor) throws IOException {
            if (!isVouchedFor) {
              throw new IOException("of another history");
            }
          }

          @Override
          public void install(Path folder, LogPosition position) {
            installed.complete(position);
          }
        });

    assertThat(installed.join().id().term()).isEqualTo(1005);
    assertThat(givenUp.sentBytes()).isLessThan(10_000);
  }

  @Test
  void aNeighboursCheckpointFromBeforeAnElectionIsTakenOnTheLeadersWord() throws IOException {
    Member leader = start("e1", machine("e1").commit(2, 20).commit(3, 5));
    Member near = start("w1", machine("w1").commit(2, 20));
    Member behind = startBehind("e1", "w1");

    catchUp(
        behind,
        10,
        new Transfers.Installer() {
          @Override
          public void vet(LogPosition position, boolean isVouchedFor) throws IOException {
            if (!isVouchedFor && position.id().term() < 3) {
              throw new IOException("of an earlier term");
            }
          }

          @Override
          public void install(Path folder, LogPosition position) {
            installed.complete(position);
          }
        });

    assertThat(installed.join().id()).isEqualTo(near.machine.engine.position());
    assertThat(leader.sentBytes()).isLessThan(10_000);
  }

  @Test
  void aSoundStateOfAnotherHistoryKeepsNoneFromBeingPutTogether() throws IOException {
    Machine damaged = machine("e1").commit(2, 10).commit(1005, 10);
    damaged.engine.flush();
    damaged.engine.noteDamage(new EngineException(EngineException.Kind.DAMAGED, "somewhere", null));
    start("e1", damaged);
    start("w1", machine("w1").commit(2, 30));
    Member own = start("w2", machine("w2").commit(2, 10).commit(1005, 10));
    own.machine.engine.flush();
    var installer =
        new Transfers.Installer() {
          @Override
          public void vet(LogPosition position, boolean isVouchedFor) throws IOException {
            throw new IOException("no checkpoint will do");
          }

          @Override
          public void install(Path folder, LogPosition position) {
            installed.complete(position);
          }
        };
    for (String peer : List.of("e1", "w1")) {
      await(peer + " is connected", () -> own.peers.isConnected(peer, Lane.CALLS));
    }

    await(
        "a state",
        () -> {
          own.transfers.copyNeeded("e1", 10, installer);
          return installed.isDone();
        });

    assertThat(installed.join().id()).isEqualTo(damaged.engine.position());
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
  void aDamagedChunkIsNoticedAndNothingBeforeItIsFetchedAgain() throws IOException {
    Machine giver = machine("e1");
    // An engine ends its first flush at a random point. After that, one flush makes one file.
    giver.commit(1, 1).engine.flush();
    for (int term = 1; term <= 3; term++) {
      giver.commit(term, term == 1 ? 24 : 25).engine.flush();
    }
    var source = sourceOn(giver);
    var offered = new CompletableFuture<Manifest>();
    Multiset<Chunk> reads = ConcurrentHashMultiset.create();
    answerAs(
        "e1",
        request -> {
          byte[] reply = source.serve("w2", request);
          if (request instanceof TransferCall.Offer) {
            offered.complete(Manifest.decode(reply));
          } else if (request instanceof TransferCall.Read(_, Chunk chunk)
              && reads.add(chunk, 1) == 0
              && chunk.equals(secondOfLastLargeFile(offered.join()))) {
            reply[1000] ^= 1;
          }
          return reply;
        });
    Member behind = startBehind("e1");

    catchUp(behind, 75, into(behind));
    assertThat(behind.machine.digest()).isEqualTo(giver.digest());
    Chunk damaged = secondOfLastLargeFile(offered.join());
    assertThat(reads.count(damaged)).isEqualTo(2);
    assertThat(reads.elementSet())
        .filteredOn(
            chunk -> chunk.file() < damaged.file() || chunk.equals(new Chunk(damaged.file(), 0)))
        .hasSizeGreaterThan(5)
        .allMatch(chunk -> reads.count(chunk) == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyEndsOnALinkThatResetsAfterEveryChunk(boolean isCheckedFirst) throws IOException {
    Machine giver = machine("e1").commit(1, 1);
    giver.engine.flush();
    giver.commit(1, 40).engine.flush();
    TransferSource source = sourceOn(giver);
    var chunksUntilReset = new AtomicInteger();
    answerAs(
        "e1",
        request -> {
          if (request instanceof TransferCall.Offer) {
            chunksUntilReset.set(1);
          } else if (request instanceof TransferCall.Read
              && chunksUntilReset.getAndDecrement() <= 0) {
            throw new IOException("connection reset");
          }
          return source.serve("w2", request);
        });
    Member behind = startBehind("e1");
    var hasRoom = new AtomicBoolean(!isCheckedFirst);

    catchUp(
        behind,
        41,
        new Transfers.Installer() {
          @Override
          public void install(Path folder, LogPosition position) {
            behind.machine.engine.replaceWith(folder);
            installed.complete(position);
          }

          @Override
          public long reserveBytes() {
            return hasRoom.get() ? 0 : 1L << 60;
          }

          @Override
          public long spareBytes() {
            return Long.MAX_VALUE;
          }

          @Override
          public void makeRoom(long bytes) {
            hasRoom.set(true);
          }
        });

    assertThat(behind.machine.digest()).isEqualTo(giver.digest());
  }

  private static Chunk secondOfLastLargeFile(Manifest manifest) {
    int file = manifest.files().size() - 1;
    while (manifest.files().get(file).bytes() < 2 * Chunk.MAX_DATA_BYTES) {
      file--;
    }
    return new Chunk(file, Chunk.MAX_DATA_BYTES);
  }

  @Test
  void aFileThatRottedAtItsSourceIsNeverInstalled() throws IOException {
    Member leader = start("e1", machine("e1").commit(2, 20));
    Member near = start("w1", rotten(machine("w1").commit(2, 20)));
    Member behind = startBehind("e1", "w1");

    catchUp(behind, 10, into(behind));
    assertThat(near.sentBytes()).isGreaterThan(100_000);
    assertThat(behind.machine.digest()).isEqualTo(leader.machine.digest());
    await("the source knows of its damage", () -> near.machine.engine.damage().isPresent());
  }

  @Test
  void aCheckpointWithADamagedFileIsNotOfferedAgain() throws IOException {
    TransferSource source = sourceOn(rotten(machine("e1").commit(1, 3)));
    var first = Manifest.decode(source.serve("w2", new TransferCall.Offer(0)));

    for (int file = 0; file < first.files().size(); file++) {
      source.serve("w2", new TransferCall.Doubt(file));
    }

    var next = Manifest.decode(source.serve("w2", new TransferCall.Offer(first.id())));
    assertThat(next.id()).isNotEqualTo(first.id());
  }

  @Test
  void roomIsMadeOnlyForAStateThatHasMatchedItsChecksums() throws IOException {
    Member near = start("w1", rotten(machine("w1").commit(2, 20)));
    Member behind = startBehind("w1");
    var roomsMade = new AtomicInteger();
    var cramped =
        new Transfers.Installer() {
          @Override
          public void install(Path folder, LogPosition position) {
            behind.machine.engine.replaceWith(folder);
            installed.complete(position);
          }

          @Override
          public long reserveBytes() {
            return roomsMade.get() == 0 ? 1L << 60 : 0;
          }

          @Override
          public long spareBytes() {
            return Long.MAX_VALUE;
          }

          @Override
          public void makeRoom(long bytes) {
            roomsMade.incrementAndGet();
          }
        };
    await(
        "the only source turns out to be damaged",
        () -> {
          behind.transfers.checkpointNeeded("e1", 10, cramped);
          return near.machine.engine.damage().isPresent();
        });
    assertThat(roomsMade).hasValue(0);

    Member leader = start("e1", machine("e1").commit(2, 20));
    catchUp(behind, 10, cramped);
    assertThat(roomsMade).hasValue(1);
    assertThat(behind.machine.digest()).isEqualTo(leader.machine.digest());
  }

  private static Machine rotten(Machine machine) throws IOException {
    machine.engine.flush();
    try (Stream<Path> files = Files.walk(machine.data.enginePath())) {
      Path file = files.filter(path -> path.toString().endsWith(".blob")).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
    return machine;
  }

  @Test
  void aCopyThatTheLogHasLeftBehindGoesOnFromTheFilesThatANewerOneShares() throws IOException {
    Machine giver = machine("e1").commit(1, 100);
    TransferSource source = sourceOn(giver);
    Member behind = start("w2", machine("w2"));
    Set<String> fetchedAgain = ConcurrentHashMap.newKeySet();
    var offered = new CompletableFuture<Manifest>();
    answerAs(
        "e1",
        request -> {
          byte[] reply = source.serve("w2", request);
          if (request instanceof TransferCall.Offer) {
            offered.complete(Manifest.decode(reply));
          } else if (request instanceof TransferCall.Read(_, Chunk chunk)) {
            fetchedAgain.add(chunk.fileIn(offered.join()).name());
          }
          return reply;
        });
    await("e1 is connected", () -> behind.peers.isConnected("e1", Lane.CALLS));
    var first = Manifest.decode(source.serve("w2", new TransferCall.Offer(0)));
    var begun = new Incoming(new Folders(behind.machine.data.path()), first);
    for (Iterator<Chunk> chunks = begun.storing().missing(); chunks.hasNext(); ) {
      Chunk chunk = chunks.next();
      begun.storing().take(chunk, source.serve("w2", new TransferCall.Read(first.id(), chunk)));
    }
    giver.commit(2, 5);

    catchUp(behind, 101, into(behind));
    assertThat(behind.machine.digest()).isEqualTo(giver.digest());
    assertThat(first.files().stream().map(StateFile::name).filter(name -> name.endsWith(".blob")))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(fetchedAgain);
  }

  @Test
  void everyMemberHoldsItsLogUntilTheReplicaHasCaughtUpEvenAfterARestart() throws IOException {
    start("w1", machine("w1").commit(2, 20));
    Member first = startBehind("w1");
    catchUp(first, 10, into(first));
    await(
        "the install ends",
        () -> Files.exists(first.machine.data.path().resolve("transfer/catching-up")));
    first.transfers.close();
    first.peers.close();

    // The leader starts only now, so it was not the source, and holds nothing from the copy.
    Member leader = start("e1", machine("e1").commit(2, 30));
    Member behind = start("w2", first.machine);
    for (long seqno : new long[] {20, 25, Long.MAX_VALUE}) {
      await(
          "the leader holds the log after " + seqno,
          () ->
              behind.transfers.logNeededAfter() > 0 && leader.transfers.logNeededAfter() == seqno);
      behind.machine.engine.apply(
          List.of(new TxBatch(2, behind.machine.engine.position().seqno() + 1, 5, new byte[0])));
    }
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
    TransferSource source = sourceOn(giver);
    source.serve("w2", new TransferCall.Offer(0));
    assertThat(source.sweep(System.nanoTime())).isEqualTo(3);

    long later = System.nanoTime() + Duration.ofMinutes(11).toNanos();
    assertThat(source.sweep(later)).isEqualTo(Long.MAX_VALUE);
    assertThat(new Folders(giver.data.path()).outgoing()).isEmptyDirectory();
  }

  @Test
  void theLogIsHeldForAsLongAsTheCheckpointIsBeingInstalled() throws IOException {
    TransferSource source = sourceOn(machine("e1").commit(1, 3));
    var holds = new AtomicInteger();
    answerAs(
        "e1",
        request -> {
          holds.addAndGet(request.equals(new TransferCall.Hold(3)) ? 1 : 0);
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
  void aReplicaThatCannotMakeEnoughRoomDeletesNothingAndHoldsNobodysLog() throws IOException {
    Machine giver = machine("e1").commit(1, 3);
    TransferSource source = sourceOn(giver);
    var huge = List.of(new StateFile("huge", 1L << 60, 0));
    byte[] offer = new Manifest(1, giver.log.reader().positionAt(3), huge).encode();
    List<TransferCall> asked = new CopyOnWriteArrayList<>();
    answerAs(
        "e1",
        request -> {
          asked.add(request);
          return request instanceof TransferCall.Offer ? offer : source.serve("w2", request);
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
          public long spareBytes() {
            return 1 << 20;
          }

          @Override
          public void makeRoom(long bytes) {
            roomsMade.incrementAndGet();
          }
        };

    await(
        "it gives the checkpoint back",
        () -> {
          behind.transfers.checkpointNeeded("e1", 2, installer);
          return asked.contains(new TransferCall.Done());
        });

    assertThat(roomsMade).hasValue(0);
    assertThat(installed).isNotDone();
    await("the hold ends", () -> source.sweep(System.nanoTime()) == Long.MAX_VALUE);
  }

  @Test
  void aPreferredCheckpointHoldsUpTheLogOnlyWhileItComesAndTheLeaderKeepsAllOfThat()
      throws IOException {
    Member leader = start("e1", machine("e1").commit(2, 20));
    start("w1", machine("w1").commit(2, 15));
    Member behind = startBehind("e1", "w1");
    var wasComing = new AtomicBoolean();

    behind.transfers.checkpointPreferred(
        "e1",
        10,
        1L << 30,
        (folder, position) -> {
          await("the leader holds its whole log", () -> leader.transfers.logNeededAfter() == 0);
          wasComing.set(behind.transfers.isPreferredCheckpointComing());
          into(behind).install(folder, position);
        });
    await("the fetch ends", () -> !behind.transfers.isFetching());

    assertThat(installed).isDone();
    assertThat(wasComing).isTrue();
    assertThat(behind.transfers.isPreferredCheckpointComing()).isFalse();
  }

  @Test
  void readingACheckpointDoesNotShortenTheHoldThatItsTakerHasAskedFor() throws IOException {
    TransferSource source = sourceOn(machine("e1").commit(1, 3));
    var manifest = Manifest.decode(source.serve("w2", new TransferCall.Offer(0)));
    source.serve("w2", new TransferCall.Hold(0));

    source.serve("w2", new TransferCall.Read(manifest.id(), new Chunk(0, 0)));

    assertThat(source.sweep(System.nanoTime())).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPreferredCheckpointThatLacksRoomOrFailsLeavesNothingAndIsNotAskedForAgain(boolean isHuge)
      throws IOException {
    Machine giver = machine("e1").commit(1, 3);
    TransferSource source = sourceOn(giver);
    var huge = List.of(new StateFile("huge", 1L << 60, 0));
    byte[] hugeOffer = new Manifest(1, giver.log.reader().positionAt(3), huge).encode();
    var offers = new AtomicInteger();
    var wasComing = new AtomicBoolean();
    Member behind = startBehind();
    answerAs(
        "e1",
        request -> {
          wasComing.compareAndSet(false, behind.transfers.isPreferredCheckpointComing());
          if (request instanceof TransferCall.Read) {
            throw new IOException("not now");
          }
          byte[] answer = source.serve("w2", request);
          offers.addAndGet(request instanceof TransferCall.Offer ? 1 : 0);
          return isHuge && request instanceof TransferCall.Offer ? hugeOffer : answer;
        });
    await("e1 is connected", () -> behind.peers.isConnected("e1", Lane.CALLS));

    behind.transfers.checkpointPreferred("e1", 2, 1L << 30, into(behind));
    await("it gives up", () -> !behind.transfers.isFetching());
    behind.transfers.checkpointPreferred("e1", 2, 1L << 30, into(behind));

    assertThat(behind.transfers.isFetching()).isFalse();
    assertThat(offers).hasValueBetween(1, isHuge ? 1 : 5);
    assertThat(wasComing).isFalse();
    assertThat(Incoming.manifestIn(new Folders(behind.machine.data.path()))).isEmpty();
    await(
        "the hold ends",
        () ->
            behind.transfers.logNeededAfter() > 0
                && source.sweep(System.nanoTime()) == Long.MAX_VALUE);
  }

  @Test
  void aNodeWithALargeStatePrefersNoCheckpoint() throws IOException {
    start("e1", machine("e1").commit(2, 20));
    Member behind = startBehind("e1");

    behind.transfers.checkpointPreferred(
        "e1",
        10,
        1L << 30,
        new Transfers.Installer() {
          @Override
          public void install(Path folder, LogPosition position) {
            installed.complete(position);
          }

          @Override
          public long stateBytes() {
            return 8L << 30;
          }
        });
    await("it has decided", () -> !behind.transfers.isFetching());

    assertThat(installed).isNotDone();
  }

  private interface Answers {
    byte[] to(TransferCall request) throws IOException;
  }

  @CanIgnoreReturnValue
  private Peers answerAs(String name, Answers answers) throws IOException {
    Peers peers = connect(name);
    peers.openCalls(
        Topic.TRANSFER,
        (_, request) -> {
          try {
            return CompletableFuture.completedFuture(answers.to(TransferCall.decode(request)));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
    return peers;
  }

  private static TransferSource sourceOn(Machine machine) {
    return new TransferSource(
        new Folders(machine.data.path()),
        machine.engine,
        machine.engine.damagedState(),
        machine.log.reader(),
        UnarchivedLog.NONE,
        new Pacer(1L << 40, 0, Duration.ZERO));
  }
}
