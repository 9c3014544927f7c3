package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.server.archive.ArchivedCluster.Node;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ArchiveTest {
  private static final ArchiveKey KEY = ArchiveKey.generate();

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, KEY, "c", 0);

  @TempDir Path scratch;

  /** The last one failed once. */
  static IntStream seeds() {
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("seeds", 40)), IntStream.of(8018));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCommittedIdOfEveryIncarnationIsRestoredExactlyWhateverFailed(int seed)
      throws IOException {
    restoresExactlyAfterFaults(seed, Archiver.CHUNK_BYTES);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCommittedIdIsRestoredExactlyWhateverFailedInRoundsOfManyChunks(int seed)
      throws IOException {
    restoresExactlyAfterFaults(seed, 60);
  }

  private void restoresExactlyAfterFaults(int seed, int chunkBytes) throws IOException {
    random.setSeed(seed);
    List<ArchivedCluster> incarnations = new ArrayList<>(List.of(founded(null)));
    for (long incarnation = 1000; incarnation <= 3000; incarnation += 1000) {
      runUnderFaults(incarnations.getLast().withChunkBytes(chunkBytes));
      ArchivedCluster parent = incarnations.get(random.nextInt(incarnations.size()));
      var engine = new MemoryEngine();
      TermHistory terms = restore(ArchiveRestore.to(archive, anyId(parent)), engine);
      LogPosition start = Restoration.resume(engine, terms, incarnation, Map.of());
      incarnations.add(
          new ArchivedCluster(archive.in(incarnation), engine, start, null, random, scratch));
    }
    for (ArchivedCluster cluster : incarnations.subList(0, 3)) {
      for (int i = 0; i < 8; i++) {
        assertRestores(cluster, anyId(cluster));
      }
    }
    assertThat(store.objects.values())
        .noneMatch(bytes -> new String(bytes, UTF_8).contains("secret"));
  }

  private void runUnderFaults(ArchivedCluster cluster) throws IOException {
    store.faults = 0.05;
    cluster.commit();
    for (int step = 0; step < 300; step++) {
      Node node = cluster.nodes.get(random.nextInt(3));
      cluster.millis += random.nextInt(3000);
      switch (random.nextInt(20)) {
        case 0 -> node.fork();
        case 1 ->
            node.restart(random.nextBoolean() ? node.archiver.progress().through() : TxId.ZERO);
        case 2 -> node.archiver.hurry(cluster.committed.position().seqno());
        case 3, 4, 5, 6, 7, 8 -> cluster.commit();
        case 9, 10, 11, 12 -> node.catchUp(random.nextInt(10));
        default -> {
          try {
            node.run();
          } catch (IOException e) {
            assertThat(e).hasMessageMatching(".*(it is down|is damaged).*");
          }
        }
      }
    }
    store.faults = 0;
    cluster.settle();
    assertThat(cluster.nodes).allMatch(node -> node.log.reader().base().seqno() > 0);
  }

  @Test
  void oneNodeWritesEachChunkAndTheNextInTurnTakesOver() throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 5);
    assertThat(store.chunkPuts).isEqualTo(5);

    cluster.nodes.removeFirst();
    withChunks(cluster, 2);
    assertThat(store.chunkPuts).isEqualTo(7);
    assertRestores(cluster, cluster.committed.position());
  }

  @Test
  void laterNodesInTurnTakeAnothersHeadAndReadForThemselvesOnlyWhenThereIsNone()
      throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 5);
    assertThat(cluster.nodes)
        .map(node -> node.archiver.progress().bytes() > 0)
        .containsExactly(true, true, false);

    cluster.nodes.remove(1);
    withChunks(cluster, 1);
    assertThat(cluster.nodes.getLast().archiver.progress().bytes()).isPositive();
  }

  @Test
  void aNodeReadsBackWhatItMayHaveWrittenOverWhateverTheHeadsSay() throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 2);
    cluster.commit();
    for (int round = 0; round < 30; round++) {
      cluster.millis += 1000;
      for (Node node : cluster.nodes.subList(0, 2)) {
        node.catchUp(Long.MAX_VALUE);
        node.run();
      }
    }
    // As if the last node had raced the writer, and had crashed after a write that went wrong.
    store.damage(store.names("/log/").getLast());
    Node last = cluster.nodes.getLast();
    last.catchUp(Long.MAX_VALUE);
    last.restart(last.archiver.progress().through());
    for (int round = 0; round < 5; round++) {
      last.run();
    }

    assertRestores(cluster, cluster.committed.position());
  }

  @Test
  void aTimeRestoresAllThatIsDatedNoLater() throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 5);
    for (long millis : new TreeSet<>(cluster.times.values())) {
      var engine = new MemoryEngine();
      restore(ArchiveRestore.to(archive, millis), engine);
      assertThat(cluster.times.get(engine.position())).isEqualTo(millis);
      assertThat(
              cluster.times.getOrDefault(
                  new TxId(1, engine.position().seqno() + 1), Long.MAX_VALUE))
          .isGreaterThan(millis);
    }
  }

  @Test
  void aTimeBeforeAStandbyWasRestoredIsOneOfTheClusterThatItFollowed() throws IOException {
    ArchivedCluster old = withChunks(founded(null), 2);
    long madeAt = old.millis;
    TxId early = old.committed.position();
    old.millis += 60_000;
    withChunks(old, 2);

    var engine = new MemoryEngine();
    TermHistory terms = restore(ArchiveRestore.to(archive, early), engine);
    long restoredAt = old.millis + 60_000;
    LogPosition start = Restoration.resume(engine, terms, restoredAt, Map.of());
    var standby = new ArchivedCluster(archive.in(madeAt), engine, start, null, random, scratch);
    standby.takeOver();
    standby.millis = restoredAt;
    withChunks(standby, 2);

    for (ArchivedCluster cluster : List.of(old, standby)) {
      var restored = new MemoryEngine();
      restore(ArchiveRestore.to(archive, cluster.millis), restored);
      assertThat(restored.position()).isEqualTo(cluster.committed.position());
    }
  }

  @Test
  void aTimeThatTheClocksPassedTwiceIsRefusedRatherThanDroppingWhatLiesBetween()
      throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 2);
    long jump = Duration.ofDays(60).toMillis();
    cluster.millis += jump;
    cluster.commit();
    cluster.millis -= jump;
    withChunks(cluster, 3);

    ArchiveRestore plan = ArchiveRestore.to(archive, cluster.millis + 60_000);
    assertThatThrownBy(() -> restore(plan, new MemoryEngine()))
        .hasMessageContainingAll("the clocks went back", cluster.committed.position().toString());
  }

  @Test
  void oneEarlierDateFarOnInTheLogOfAnEarlierReleaseIsFound() throws IOException {
    for (int distance : new int[] {60, 61, 62}) {
      store.objects.clear();
      ArchivedCluster cluster = withChunks(founded(null), 2);
      long time = cluster.millis;
      cluster.millis += 1000;
      withChunks(cluster, distance);
      long back = cluster.millis - time + 60_000;
      cluster.millis -= back;
      cluster.commit();
      TxId misdated = cluster.committed.position();
      cluster.millis += back;
      withChunks(cluster, 9);

      ArchiveRestore plan = ArchiveRestore.to(archive, time);
      assertThatThrownBy(() -> restore(plan, new MemoryEngine()))
          .hasMessageContainingAll("the clocks went back", misdated.toString());
    }
  }

  @Test
  void aRestoreToATimeNeedsNoLogBeyondItWhereDatesAreInOrder() throws IOException {
    ArchivedCluster cluster = founded(null);
    cluster.keepsDatesInOrder = true;
    withChunks(cluster, 2);
    long time = cluster.millis;
    TxId last = cluster.committed.position();
    cluster.millis += 1;
    withChunks(cluster, 6);
    store.damage(store.names("/log/").reversed().get(1));

    var engine = new MemoryEngine();
    restore(ArchiveRestore.to(archive, time), engine);
    assertThat(engine.position()).isEqualTo(last);
  }

  @Test
  void aChunkThatIsDamagedForeignOrGoneIsReportedAndWrittenAgain() throws IOException {
    ArchivedCluster cluster = founded(null);
    cluster.keepsLog = true;
    withChunks(cluster, 6);
    List<String> chunks = store.names("/log/");
    store.damage(chunks.get(0));
    store.objects.put(chunks.get(2), store.objects.get(chunks.get(1)));
    store.objects.put(archive.nameOf(new Archive.Span(1, 1_000_000)), new byte[100]);
    TxId last = cluster.committed.position();
    assertThatThrownBy(() -> assertRestores(cluster, last)).hasMessageContaining("is damaged");

    assertThat(failuresOfTheWriter(cluster)).isEmpty();
    assertThat(cluster.damage).hasSize(3);
    assertRestores(cluster, last);

    store.objects.remove(chunks.get(3));
    assertThat(failuresOfTheWriter(cluster)).singleElement().asString().contains("lost a chunk");
    assertRestores(cluster, last);
    withChunks(cluster, 1);
  }

  private static List<String> failuresOfTheWriter(ArchivedCluster cluster) {
    List<String> failures = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      cluster.millis += 1000;
      try {
        cluster.nodes.getFirst().run();
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    return failures;
  }

  @Test
  void anArchiveThatWasEmptiedIsFilledAgainFromACopyOfTheState() throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 20);
    TxId early = cluster.times.keySet().iterator().next();
    store.objects.clear();
    for (Node node : cluster.nodes) {
      assertThatThrownBy(node::run).hasMessageContaining("lost chunks");
    }
    withChunks(cluster, 2);
    assertRestores(cluster, cluster.committed.position());
    assertThatThrownBy(() -> assertRestores(cluster, early)).hasMessageContaining("no Committed");
  }

  @Test
  void aMissingChunkIsWrittenAgainThoughACopyOfTheStateFollowsIt() throws IOException {
    ArchivedCluster cluster = founded(null);
    cluster.keepsLog = true;
    withChunks(cluster, 3);
    TxId before = cluster.committed.position();
    cluster.millis += Duration.ofDays(2).toMillis();
    withChunks(cluster, 2);
    assertThat(StateCopy.list(archive).getLast().position()).isGreaterThan(before);

    store.objects.remove(store.names("/log/").get(1));

    assertThat(failuresOfTheWriter(cluster)).singleElement().asString().contains("lost a chunk");
    assertRestores(cluster, before);
  }

  @Test
  void aMissingChunkIsWrittenAgainThoughManySmallChunksFollowIt() throws IOException {
    ArchivedCluster cluster = founded(null);
    cluster.keepsLog = true;
    withChunks(cluster, 31);
    store.objects.remove(store.names("/log/").get(5));

    var _ = failuresOfTheWriter(cluster);
    assertThat(cluster.nodes.getFirst().isSettled()).isTrue();
    withChunks(cluster, 1);
    assertThat(store.names("/log/")).hasSize(32);
  }

  @Test
  void aHoleThatTheWriterHasFoundKeepsItsLogFromBeingTrimmed() throws IOException {
    ArchivedCluster cluster = founded(null);
    cluster.keepsLog = true;
    withChunks(cluster, 50);
    TxId inTheHole = cluster.committed.position();
    String chunk = store.names("/log/").getLast();
    withChunks(cluster, 30);
    store.objects.remove(chunk);
    Node writer = cluster.nodes.getFirst();

    cluster.keepsLog = false;
    writer.archiver.askForCheck();
    writer.run();
    assertThat(cluster.damage).isNotEmpty();
    assertThat(failuresOfTheWriter(cluster)).isEmpty();

    assertThat(store.objects).containsKey(chunk);
    assertRestores(cluster, inTheHole);
  }

  @ParameterizedTest
  @CsvSource({"/log/, true", "/log/, false", "/pieces/, true", "/state/, true", "/state/, false"})
  void theLossOfWhatARestoreNeedsAndNoLogHasIsReportedAndBridged(String kind, boolean isGone)
      throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 20);
    store.objects.clear();
    cluster.nodes.forEach(node -> node.restart(node.log.reader().base()));
    withChunks(cluster, 1);
    cluster.millis += Duration.ofDays(2).toMillis();
    withChunks(cluster, 30);
    cluster.damage.clear();

    List<String> names = store.names(kind);
    for (String name : kind.equals("/log/") ? List.of(names.reversed().get(25)) : names) {
      if (isGone) {
        store.objects.remove(name);
      } else {
        store.damage(name);
      }
    }

    assertThat(failuresOfTheWriter(cluster)).isEmpty();
    assertRestores(cluster, cluster.committed.position());
    assertThat(cluster.damage).anyMatch(found -> found.toString().contains("A new copy"));
  }

  @Test
  void aQuietArchiveIsMendedThoughItsWriterHasRestarted() throws IOException {
    ArchivedCluster cluster = founded(null);
    cluster.keepsLog = true;
    withChunks(cluster, 6);
    cluster.nodes.forEach(node -> node.restart(node.archiver.progress().through()));
    cluster.settle();
    store.objects.remove(store.names("/log/").get(3));

    var _ = failuresOfTheWriter(cluster);

    assertRestores(cluster, cluster.committed.position());
  }

  @Test
  void aChunkOnABadSectorIsWrittenAgain() throws IOException {
    ArchivedCluster cluster = founded(null);
    cluster.keepsLog = true;
    withChunks(cluster, 6);
    store.unreadable.add(store.names("/log/").get(3));

    assertThat(failuresOfTheWriter(cluster)).isEmpty();

    assertThat(store.unreadable).isEmpty();
    assertRestores(cluster, cluster.committed.position());
  }

  @Test
  void aRestorePassesOverACopyOnABadSector() throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 3);
    cluster.millis += Duration.ofDays(2).toMillis();
    withChunks(cluster, 3);
    assertThat(store.unreadable.addAll(store.names("/pieces/"))).isTrue();

    assertRestores(cluster, cluster.committed.position());
  }

  @Test
  void chunksThatCannotBeReadDoNotMakeTheArchiveSeemShorter() throws IOException {
    withChunks(founded(null), 6);
    store.unreadable.add(store.names("/log/").getLast());

    assertThatThrownBy(archive::lastChunk).hasMessageContaining("cannot be read");
  }

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void aRottenPieceOfTheOnlyCopyIsFoundAndReplacedOnce(int copier) throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 20);
    store.objects.clear();
    cluster.nodes.forEach(node -> node.restart(node.log.reader().base()));
    for (int step = 0; step < 100; step++) {
      cluster.millis += 1000;
      cluster.nodes.get(copier).run();
    }
    assertRestores(cluster, cluster.committed.position());
    int copies = store.copyPuts;
    store.damage(store.names("/pieces/").getLast());

    assertThat(failuresOfTheWriter(cluster)).isEmpty();
    assertThat(failuresOfTheWriter(cluster)).isEmpty();

    assertRestores(cluster, cluster.committed.position());
    assertThat(store.copyPuts).isEqualTo(copies + 1);
    assertThat(cluster.damage).anyMatch(found -> found.toString().contains("/pieces/"));
  }

  @Test
  void anEmptiedArchiveIsReportedAsDamage() throws IOException {
    ArchivedCluster cluster = founded(null);
    cluster.keepsLog = true;
    withChunks(cluster, 6);
    store.objects.clear();

    var _ = failuresOfTheWriter(cluster);

    assertThat(cluster.damage).anyMatch(found -> found.toString().contains("has lost chunks"));
  }

  @Test
  void theCheckBehindASyncFindsAChunkThatHasJustRotted() throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 30);
    store.damage(store.names("/log/").get(10));

    assertThatThrownBy(cluster.nodes.get(1)::readBack).hasMessageContaining("damaged");
  }

  @Test
  void aNodeThatDoesNotWriteLooksAgainWhenItIsAsked() throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 30);
    Archiver asked = cluster.nodes.get(1).archiver;
    store.objects.remove(store.names("/log/").get(10));

    asked.askForCheck();
    asked.step();

    assertThat(asked.progress().restorable()).isFalse();
  }

  @Test
  void aNodeWithAnotherKeyIsKeptOutWhetherOrNotTheArchiveIsClaimedYet() throws IOException {
    withChunks(founded(null), 2);
    var stranger = new Archive(store, ArchiveKey.generate(), "c", 0);

    assertThatThrownBy(() -> KeyClaim.make(stranger)).hasMessageContaining("another key");
    KeyClaim.make(archive);
    store.names("/").forEach(store::damage);
    KeyClaim.make(archive);
    assertThatThrownBy(() -> KeyClaim.make(stranger)).hasMessageContaining("another key");
  }

  @Test
  void aClaimThatArrivesLateDoesNotOustTheKeyInUse() throws IOException {
    KeyClaim.make(archive);
    withChunks(founded(null), 2);
    ArchiveKey earlierByName =
        Stream.generate(ArchiveKey::generate)
            .filter(key -> key.fingerprint().compareTo(KEY.fingerprint()) < 0)
            .findFirst()
            .orElseThrow();
    var late = new Archive(store, earlierByName, "c", 0);
    late.put("c/key/" + earlierByName.fingerprint(), new byte[0]);

    assertThatThrownBy(() -> KeyClaim.make(late)).hasMessageContaining("another key");
    assertThat(KeyClaim.holds(archive)).isTrue();
  }

  @Test
  void aForeignObjectIsNoClaim() throws IOException {
    store.put("c/key/-notes", new byte[1]);
    KeyClaim.make(archive);
    assertThat(store.names("/key/")).contains("c/key/" + KEY.fingerprint());
  }

  @Test
  void aRevocationThatIsDamagedIsWrittenAgain() throws IOException {
    Bytes name = Bytes.utf8("bank");
    archive.putRevocation(name, name);
    store.damage(archive.revocationName(name));
    assertThatThrownBy(archive::revocations).hasMessageContaining("delete that object");

    List<IOException> damage = new ArrayList<>();
    archive.mendRevocation(name, name, damage::add);

    assertThat(archive.revocations()).isEqualTo(Map.of(name, name));
    assertThat(damage).hasSize(1);
  }

  @Test
  void anotherHistoryIsNeverContinued() throws IOException {
    withChunks(founded(null), 3);
    int puts = store.chunkPuts;
    ArchivedCluster fork = founded(null);
    for (int i = 0; i < 40; i++) {
      fork.commit();
    }
    for (Node node : fork.nodes) {
      node.catchUp(Long.MAX_VALUE);
      assertThatThrownBy(node::run).isInstanceOf(Archiver.AheadException.class);
    }
    assertThat(store.chunkPuts).isEqualTo(puts);
  }

  @Test
  void aRetentionKeepsTheArchiveFlatAndAllWithinItRestorable() throws IOException {
    Duration retention = Duration.ofMinutes(2);
    ArchivedCluster cluster = withChunks(founded(retention), 50);
    int objects = store.objects.size();
    withChunks(cluster, 100);
    assertThat(store.objects).hasSizeLessThan(2 * objects);
    assertThat(store.names("/log/")).hasSizeLessThan(30);
    for (Map.Entry<TxId, Long> id : cluster.times.entrySet()) {
      if (id.getValue() >= cluster.millis - retention.toMillis()) {
        assertRestores(cluster, id.getKey());
      }
    }
  }

  @Test
  void aReaderOfTheWholeLogGetsTrimmedEntriesFromTheArchive() throws IOException {
    ArchivedCluster cluster = withChunks(founded(null), 20);
    LogReader local = cluster.nodes.getFirst().log.reader();
    var log =
        new WholeLog(
            local,
            cluster::terms,
            new ArchiveReader(
                new ArchivedLog(archive, _ -> {}), cluster.retention(), Reading.WHOLE),
            () -> false);
    assertThat(local.base().seqno()).isPositive();
    var replayed = new MemoryEngine();
    while (!replayed.position().equals(cluster.committed.position())) {
      replayed.apply(log.read(replayed.position().seqno(), 100).stream().map(Batches::of).toList());
    }
    assertThat(StateDigest.of(replayed.view())).isEqualTo(StateDigest.of(cluster.committed.view()));
  }

  @Test
  void anEarlierIncarnationThatIsCopiedInIsReadAtOnce() throws IOException {
    ArchivedCluster first = withChunks(founded(null), 1);
    var engine = new MemoryEngine();
    TermHistory terms = restore(ArchiveRestore.to(archive, first.committed.position()), engine);
    LogPosition start = Restoration.resume(engine, terms, 1000, Map.of());
    ArchivedCluster second =
        withChunks(new ArchivedCluster(archive.in(1000), engine, start, null, random, scratch), 1);
    var other = new FaultyStore(random);
    var log = new ArchivedLog(new Archive(other, KEY, "c", 2000), _ -> {});
    var appends = new ArchivedLog(new Archive(other, KEY, "c", 2000), _ -> {});
    assertThat(log.read(second.terms(), start.seqno(), 1000)).isEmpty();
    assertThat(appends.readAppends(second.terms(), start.seqno(), 1000)).isEmpty();

    other.objects.putAll(store.objects);

    assertThat(log.read(second.terms(), start.seqno(), 1000)).isNotEmpty();
    assertThat(appends.readAppends(second.terms(), start.seqno(), 1000)).isNotEmpty();
  }

  @Test
  void theLastOfManyChunksIsFoundWithoutListingThemAll() throws IOException {
    for (int chunks : new int[] {1, 499, 500, 1000, 1001, 20_000}) {
      for (long last = 1; last <= chunks; last++) {
        store.objects.put(archive.nameOf(new Archive.Span(7 * last - 6, 7 * last)), new byte[0]);
      }
      assertThat(archive.lastSpan().orElseThrow().last()).isEqualTo(7L * chunks);
    }
  }

  private ArchivedCluster founded(@Nullable Duration retention) {
    return new ArchivedCluster(
        archive, new MemoryEngine(), LogPosition.ORIGIN, retention, random, scratch);
  }

  @CanIgnoreReturnValue
  private static ArchivedCluster withChunks(ArchivedCluster cluster, int chunks)
      throws IOException {
    for (int i = 0; i < chunks; i++) {
      cluster.commit();
      cluster.millis += 5;
      cluster.commit();
      cluster.settle();
    }
    return cluster;
  }

  private TxId anyId(ArchivedCluster cluster) {
    return List.copyOf(cluster.times.keySet()).get(random.nextInt(cluster.times.size()));
  }

  private void assertRestores(ArchivedCluster cluster, TxId id) throws IOException {
    var engine = new MemoryEngine();
    assertThat(restore(ArchiveRestore.to(archive, id), engine))
        .isEqualTo(cluster.terms().truncateAfter(id.seqno()));
    assertThat(StateDigest.of(engine.view()))
        .isEqualTo(StateDigest.of(cluster.committed.viewAt(id)));
  }

  @CanIgnoreReturnValue
  private TermHistory restore(ArchiveRestore plan, MemoryEngine engine) throws IOException {
    return plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
  }
}
