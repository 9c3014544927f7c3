package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No row leaves the nodes unless the archive has just given it back. */
class UnbrokenLogTest {
  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private final ArchiveHealth health = new ArchiveHealth(Duration.ofSeconds(10));
  private ArchivedCluster cluster;

  /** The archive that each voter reaches. The leader is n0. */
  private final Map<String, Archive> voters = new TreeMap<>(Map.of("n0", archive));

  @TempDir Path scratch;

  @BeforeEach
  void found() throws IOException {
    cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    addChunks(20);
  }

  @Test
  void aWholeLogNeedsNothingMore() throws IOException {
    assertThat(retirable(unbroken(cluster.committed, null))).isEqualTo(last());
    assertThat(store.names("/appends/")).isEmpty();
    assertArchiveHasEveryRow();
  }

  @Test
  void nothingRetiresPastAHoleOrADamagedChunkThatTheStateCannotFill() throws IOException {
    List<String> chunks = store.names("/log/");
    long beforeSecond = archive.chunksFrom(0).getFirst().last();
    store.damage(chunks.get(1));
    assertThat(retirable(unbroken(new MemoryEngine(), null))).isEqualTo(beforeSecond);

    store.objects.remove(chunks.getFirst());
    assertThat(retirable(unbroken(new MemoryEngine(), null))).isZero();
  }

  @Test
  void theRowsOfADamagedChunkAreStoredAgainBeforeTheyRetire() throws IOException {
    store.damage(store.names("/log/").get(1));

    assertThat(retirable(unbroken(cluster.committed, null))).isEqualTo(last());
    assertThat(store.names("/appends/")).hasSize(1);
    assertArchiveHasEveryRow();
  }

  @Test
  void rowsFromBeforeALateArchiveAreStoredWhateverTheirTermsAndSize() throws IOException {
    cluster.term++;
    cluster.appendedBytes = 1 << 20;
    for (int i = 0; i < 10; i++) {
      cluster.commit();
    }
    cluster.settle();
    emptyTheArchive();

    assertThat(retirable(unbroken(cluster.committed, null))).isEqualTo(last());
    assertThat(store.names("/appends/")).hasSizeGreaterThan(2);
    assertArchiveHasEveryRow();
  }

  @Test
  void nothingRetiresToAPlaceThatOnlyTheLeaderOfSeveralHasReached() throws IOException {
    cluster.nodes.subList(1, 3).clear();
    emptyTheArchive();
    var empty = new Archive(new FaultyStore(random), archive.key(), "c", 0);
    voters.putAll(Map.of("n1", empty, "n2", new Archive(store, ArchiveKey.generate(), "c", 0)));

    assertNothingRetires();
  }

  @Test
  void nothingRetiresToAFullCopyOfTheArchiveThatOnlyAMinorityReaches() throws IOException {
    emptyTheArchive();
    var real = new FaultyStore(random);
    real.objects.putAll(store.objects);
    var theirs = new Archive(real, archive.key(), "c", 0);
    voters.putAll(Map.of("n1", archive, "n2", theirs, "n3", theirs));

    assertNothingRetires();
    assertThat(store.objects.keySet()).isEqualTo(real.objects.keySet());
  }

  private void assertNothingRetires() {
    UnbrokenLog unbroken = unbroken(cluster.committed, null);
    assertThatThrownBy(() -> retirable(unbroken)).hasMessageContaining("leads to a copy");
    assertThat(unbroken.reachAfter(0, last())).isZero();
  }

  @Test
  void aHoleIsFilledInAClusterOfSeveralToo() throws IOException {
    var empty = new Archive(new FaultyStore(random), archive.key(), "c", 0);
    voters.putAll(Map.of("n1", archive, "n2", empty));
    emptyTheArchive();

    assertThat(retirable(unbroken(cluster.committed, null))).isEqualTo(last());
    assertArchiveHasEveryRow();
  }

  @Test
  void rowsInAHoleAreStoredHoweverOldTheClocksMakeThem() throws IOException {
    emptyTheArchive();
    Duration retention = Duration.ofDays(1);
    cluster.millis += retention.multipliedBy(60).toMillis();

    assertThat(retirable(unbroken(new MemoryEngine(), retention))).isZero();
    assertThat(retirable(unbroken(cluster.committed, retention))).isEqualTo(last());
    assertArchiveHasEveryRow();
  }

  @Test
  void rowsWhoseLogTheRetentionHasDeletedAreNotStoredAgain() throws IOException {
    Duration retention = Duration.ofMinutes(1);
    runUnderRetention(retention);

    assertThat(retirable(unbroken(cluster.committed, retention))).isEqualTo(last());
    assertThat(store.names("/appends/")).isEmpty();
  }

  @Test
  void rowsWhoseLogAShorterRetentionDeletedAreStoredBeforeTheyRetire() throws IOException {
    assertStoredAfterAShorterRetention();
  }

  private void runUnderRetention(Duration retention) throws IOException {
    store.objects.clear();
    cluster =
        new ArchivedCluster(
            archive, new MemoryEngine(), LogPosition.ORIGIN, retention, random, scratch);
    addChunks(40);
    assertThat(archive.reachAfter(0)).isZero();
  }

  private void assertStoredAfterAShorterRetention() throws IOException {
    runUnderRetention(Duration.ofMinutes(1));

    assertThat(retirable(unbroken(cluster.committed, Duration.ofDays(1)))).isEqualTo(last());
    assertArchiveHasEveryRow();
  }

  @Test
  void aLossOfSuchRowsDoesNotPassForThatRetentionsWork() throws IOException {
    assertStoredAfterAShorterRetention();
    store.names("/appends/").forEach(store.objects::remove);

    var raised = new ArchiveRetention(archive, Duration.ofDays(1), cluster::wall);
    assertThat(raised.edgeFor(Reading.APPENDS, cluster.terms()))
        .map(GivenUp.Edge::last)
        .contains(TxId.ZERO);
  }

  @Test
  void aStateThatHasRetiredRowsFillsNoHoleAmongThem() throws IOException {
    emptyTheArchive();
    retireFiveTransactions(cluster.committed);

    assertThat(retirable(unbroken(cluster.committed, null))).isZero();
  }

  @Test
  void retiredRowsThatTheArchiveLacksAreNamedUntilTheyAreBack() throws IOException {
    MemoryEngine state = stateWithRetiredRows();
    HoleSearch holes = holes();
    assertThat(problemWithRetiredRows(state, holes)).isEmpty();
    var all = Map.copyOf(store.objects);
    emptyTheArchive();

    assertThat(problemWithRetiredRows(state, holes)).contains("lacks rows that have retired");

    store.objects.putAll(all);
    assertThat(problemWithRetiredRows(state, holes)).isEmpty();
  }

  @Test
  void retiredRowsThatWereGivenUpAreNoProblem() throws IOException {
    MemoryEngine state = stateWithRetiredRows();
    emptyTheArchive();
    ArchiveIdentity.giveUpThrough(archive, 5);

    assertThat(problemWithRetiredRows(state, holes())).isEmpty();
  }

  private MemoryEngine stateWithRetiredRows() {
    var state = new MemoryEngine();
    state.replaceWith(cluster.committed.durableBatches());
    retireFiveTransactions(state);
    return state;
  }

  @Test
  void aHoleInTheLogIsNamedUntilItIsGivenUp() throws IOException {
    Archive.Span lost = archive.chunksFrom(0).get(3);
    store.objects.remove(archive.nameOf(lost));

    assertThatThrownBy(() -> holes().requireWholeLog(cluster.terms(), last()))
        .hasMessageContaining(
            "after sequence number %d, through %d", lost.first() - 1, lost.last());

    ArchiveIdentity.giveUpThrough(archive, lost.last());
    holes().requireWholeLog(cluster.terms(), last());
  }

  @Test
  void neitherALateStartNorARetentionLeavesAHole() throws IOException {
    emptyTheArchive();
    assertThatCode(() -> holes().requireWholeLog(cluster.terms(), last()))
        .doesNotThrowAnyException();

    runUnderRetention(Duration.ofMinutes(1));
    assertThatCode(() -> holes().requireWholeLog(cluster.terms(), last()))
        .doesNotThrowAnyException();
  }

  @Test
  void aNodeWhoseLogBeginsBeyondTheArchiveDoesNotClaimThatItReachesThere() throws IOException {
    TxId archived = cluster.committed.position();
    cluster.commit();
    ArchivedCluster.Node joiner = cluster.nodes.getLast();
    joiner.catchUp(Long.MAX_VALUE);
    joiner.log.log().reset(joiner.log.reader().positionAt(last()));
    joiner.log.writer().step();
    joiner.restart(joiner.log.reader().base());

    assertThat(joiner.archiver.checkedThrough(archived)).isEqualTo(archived);
    assertThat(joiner.archiver.checkedThrough(TxId.ZERO)).isEqualTo(TxId.ZERO);
  }

  @Test
  void aSearchOfAllTimesPassesOnlyTheRowsThatALostArchiveHad() throws IOException {
    assertThat(lacking().givenUpBefore(Long.MAX_VALUE)).isZero();
    emptyTheArchive();
    ArchiveIdentity.giveUpThrough(archive, last());
    UnbrokenLog unbroken = unbroken(cluster.committed, null);
    long retired = 5;
    do {
      var _ = unbroken.reachAfter(retired, last());
    } while (unbroken.survey(cluster.terms(), last()));

    assertThat(lacking().givenUpBefore(Long.MAX_VALUE)).isEqualTo(retired);
    assertThat(lacking().givenUpBefore(cluster.millis)).isZero();
  }

  @Test
  void aSearchPassesALaterHoleThatWasGivenUpAndHidesNoRowsFromTheNext() throws IOException {
    Archive.Span lost = archive.chunksFrom(0).get(3);
    store.objects.remove(archive.nameOf(lost));
    LackingRows search = lacking();
    assertThat(search.givenUpBefore(Long.MAX_VALUE)).isZero();
    assertThat(search.meet(lost.first() - 1)).isFalse();
    assertThat(search.givenUpBefore(Long.MAX_VALUE)).isZero();

    ArchiveIdentity.giveUpThrough(archive, last());
    LackingRows statement = lacking();
    assertThat(statement.meet(lost.first() - 1)).isFalse();
    assertThat(statement.givenUpBefore(cluster.millis)).isZero();
    assertThat(search.meet(lost.first() - 1)).isFalse();

    assertThat(search.givenUpBefore(Long.MAX_VALUE)).isEqualTo(lost.last());
    assertThat(lacking().givenUpBefore(Long.MAX_VALUE)).isZero();
  }

  @Test
  void aDamagedChunkIsAHoleOnceItWasGivenUp() throws IOException {
    for (Archive.Span lost :
        List.of(archive.chunksFrom(0).get(3), archive.lastSpan().orElseThrow())) {
      store.damage(archive.nameOf(lost));
      assertThatThrownBy(() -> readRowsOf(lost)).isInstanceOf(DamagedObjectException.class);
      assertThat(passedOnMeeting(lost)).isZero();

      ArchiveIdentity.giveUpThrough(archive, lost.last());

      assertThat(readRowsOf(lost)).isEmpty();
      assertThat(passedOnMeeting(lost)).isEqualTo(lost.last());
    }
  }

  @Test
  void aSearchPassesNoRowsOfADamagedChunkThatWereStoredAgain() throws IOException {
    cluster.commit();
    cluster.commit();
    cluster.settle();
    Archive.Span lost = archive.lastSpan().orElseThrow();
    store.damage(archive.nameOf(lost));
    ArchiveIdentity.giveUpThrough(archive, last());
    UnbrokenLog unbroken = unbroken(cluster.committed, null);
    do {
      var _ = unbroken.reachAfter(lost.first(), last());
    } while (unbroken.survey(cluster.terms(), last()));

    assertThat(passedOnMeeting(lost)).isEqualTo(lost.first()).isLessThan(lost.last());
  }

  @Test
  void aSearchPassesNoChunkThatIsWholeAgain() throws IOException {
    ArchiveIdentity.giveUpThrough(archive, last());

    assertThat(passedOnMeeting(archive.chunksFrom(0).get(3))).isZero();
  }

  @Test
  void aChunkThatMayYetBeWholeIsNoHole() throws IOException {
    ArchiveIdentity.giveUpThrough(archive, last());
    var cold =
        DamagedObjectException.unreadable("a chunk", new IOException("it is in cold storage"));

    assertThat(
            LogReach.ofRows(new ArchivedLog(archive, _ -> {}), cluster.terms()).isGivenUp(cold, 0))
        .isFalse();
  }

  private List<LogEntry> readRowsOf(Archive.Span chunk) throws IOException {
    return new ArchiveReader(
            new ArchivedLog(archive, _ -> {}), cluster.retention(), Reading.APPENDS)
        .read(cluster.terms(), chunk.first() - 1, 1000);
  }

  private long passedOnMeeting(Archive.Span hole) throws IOException {
    LackingRows search = lacking();
    assertThat(search.givenUpBefore(Long.MAX_VALUE)).isZero();
    assertThat(search.meet(hole.first() - 1)).isFalse();
    return search.givenUpBefore(Long.MAX_VALUE);
  }

  /** What the status says once the archive was surveyed and searched, as a leader does. */
  private String problemWithRetiredRows(Engine state, HoleSearch holes) throws IOException {
    var _ = retirable(unbroken(state, null));
    try {
      holes.requireRetiredRows(cluster.terms(), 5);
      health.succeeded("holes");
    } catch (IOException e) {
      health.failed("holes", e);
    }
    return health.problem();
  }

  private HoleSearch holes() {
    return new HoleSearch(archive, cluster.retention(), () -> 0);
  }

  private LackingRows lacking() {
    return new LackingRows(new ArchivedLog(archive, _ -> {}), cluster.retention(), cluster.terms());
  }

  private void retireFiveTransactions(MemoryEngine state) {
    var writer = new BatchWriter();
    writer.begin(cluster.term, state.position().seqno() + 1, 0);
    var horizon = new Horizon(1, 0, 0, 1, new TxId(1, 5), 0, 0, 0, List.of());
    writer.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(horizon).array());
    writer.endTransaction();
    state.apply(List.of(writer.seal()));
  }

  @Test
  void whatWasReadCountsNoMoreOnceItIsGoneDoubtedOrOld() throws IOException {
    UnbrokenLog unbroken = unbroken(new MemoryEngine(), null);
    assertThat(retirable(unbroken)).isEqualTo(last());
    unbroken.doubt();
    assertThat(unbroken.reachAfter(0, last())).isZero();

    assertThat(retirable(unbroken)).isEqualTo(last());
    cluster.millis += Duration.ofDays(1).toMillis();
    assertThat(unbroken.reachAfter(0, last())).isZero();

    assertThat(retirable(unbroken)).isEqualTo(last());
    store.objects.remove(store.names("/log/").getFirst());
    assertThat(retirable(unbroken)).isZero();
  }

  @Test
  void aRestoredClusterReadsWhatTheEarlierOneStored() throws IOException {
    emptyTheArchive();
    assertThat(retirable(unbroken(cluster.committed, null))).isEqualTo(last());
    var engine = new MemoryEngine();
    TermHistory terms =
        ArchiveRestore.to(archive, new TxId(cluster.term, last() - 1))
            .into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    LogPosition start = Restoration.resume(engine, terms, 1000, Map.of());
    cluster = new ArchivedCluster(archive.in(1000), engine, start, null, random, scratch);
    addChunks(5);

    assertThat(retirable(unbroken(new MemoryEngine(), null))).isEqualTo(last());
    assertArchiveHasEveryRow();

    store.objects.keySet().removeIf(name -> name.startsWith("c/000000000000000/"));
    assertThat(retirable(unbroken(new MemoryEngine(), null))).isZero();
    assertThat(retirable(unbroken(cluster.committed, null))).isEqualTo(last());
    assertArchiveHasEveryRow();
  }

  private void emptyTheArchive() throws IOException {
    store.objects.clear();
    cluster.nodes.forEach(node -> node.restart(node.log.reader().base()));
    addChunks(10);
  }

  private void addChunks(int count) throws IOException {
    cluster.appendedBytes = 20;
    for (int i = 0; i < count; i++) {
      cluster.commit();
      cluster.settle();
    }
  }

  private long last() {
    return cluster.committed.position().seqno();
  }

  private UnbrokenLog unbroken(Engine state, @Nullable Duration kept) {
    var retention = new ArchiveRetention(cluster.archive, kept, cluster::wall);
    return new UnbrokenLog(
        cluster.archive,
        retention,
        state,
        new SharedPlace(cluster.archive, "n0", new AskedVoters()),
        () -> cluster.millis * 1_000_000,
        health::damaged);
  }

  private final class AskedVoters implements SharedPlace.Voters {
    @Override
    public List<String> names() {
      return List.copyOf(voters.keySet());
    }

    @Override
    public CompletableFuture<Boolean> ask(String voter, UUID token) {
      return CompletableFuture.completedFuture(
          new SharedPlace(voters.get(voter), voter, this).finds(token));
    }
  }

  private long retirable(UnbrokenLog unbroken) throws IOException {
    do {
      var _ = unbroken.reachAfter(0, last());
    } while (unbroken.survey(cluster.terms(), last()));
    return unbroken.reachAfter(0, last());
  }

  private void assertArchiveHasEveryRow() throws IOException {
    Space record = ArchivedCluster.RECORD;
    Map<Bytes, Bytes> expected = new TreeMap<>();
    try (Cursor rows = cluster.committed.view().scan(record.start(), record.end())) {
      while (rows.next()) {
        expected.put(Bytes.wrap(rows.key()), rows.value().bytes());
      }
    }
    Map<Bytes, Bytes> archived = new TreeMap<>();
    var log = new ArchivedLog(cluster.archive, _ -> {});
    for (long seqno = 0; seqno < last(); ) {
      List<LogEntry> entries = log.readAppends(cluster.terms(), seqno, 1000);
      for (LogEntry entry : entries) {
        for (var rows = new BatchReader().open(Batches.of(entry)); rows.next(); ) {
          if (record.contains(rows.keyArray())) {
            byte[] value = Objects.requireNonNull(rows.copyValue());
            archived.put(Bytes.wrap(rows.copyKey()), Bytes.wrap(value));
          }
        }
      }
      seqno = entries.getLast().lastSeqno();
    }
    assertThat(archived).isNotEmpty().isEqualTo(expected);
  }
}
