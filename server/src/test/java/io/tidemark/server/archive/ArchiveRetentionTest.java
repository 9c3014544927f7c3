package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The retention deletes nothing that a restore within it still needs. */
class ArchiveRetentionTest {
  private static final Duration RETENTION = Duration.ofMinutes(4);

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private ArchivedCluster cluster;

  @TempDir Path scratch;

  @BeforeEach
  void found() {
    cluster =
        new ArchivedCluster(
            archive, new MemoryEngine(), LogPosition.ORIGIN, RETENTION, random, scratch);
  }

  @Test
  void aShortJumpOfEveryClockDeletesNothing() throws IOException {
    commitUntilThereAreCopies(1);
    TxId recent = cluster.committed.position();
    commitUntilThereAreCopies(2);

    cluster.jumpMillis = Duration.ofDays(60).toMillis();
    cluster.millis += cluster.jumpMillis;
    commitUntilThereAreCopies(3);

    assertRestores(recent);
  }

  @Test
  void theMendingOfClocksThatWereAllSlowDeletesNothing() throws IOException {
    commitUntilThereAreCopies(1);
    TxId recent = cluster.committed.position();
    commitUntilThereAreCopies(2);

    cluster.runFor(15); // Every node dates the copy by its slow clock.
    cluster.unrunMillis = Duration.ofDays(60).toMillis();
    cluster.millis += cluster.unrunMillis;
    commitUntilThereAreCopies(3);
    assertRestores(recent);

    commitFor(RETENTION.multipliedBy(3));
    assertThat(archive.reachAfter(0)).isZero();
  }

  @Test
  void aLastingStepOfEveryClockExcusesNoHole() throws IOException {
    commitUntilThereAreCopies(2);
    cluster.runFor(15);
    cluster.unrunMillis = Duration.ofDays(60).toMillis();
    cluster.millis += cluster.unrunMillis;
    commitUntilThereAreCopies(3);

    assertThat(cluster.retention().deletedLogThrough(cluster.terms())).isZero();
    assertThat(cluster.retention().unwantedRowsThrough(cluster.terms())).isZero();
    assertThat(edgeOf(cluster)).isEmpty();
  }

  @Test
  void whatTheSecondReleaseDeletedWithoutARecordIsGivenUpOnlyForReaders() throws IOException {
    commitFor(RETENTION.multipliedBy(3));
    GivenUp.Edge edge = edgeOf(cluster).orElseThrow();
    store.objects.keySet().removeIf(name -> name.contains("/identity/") || name.contains("/seen/"));

    assertGivenUpThrough(edge);
    assertThat(cluster.retention().unwantedRowsThrough(cluster.terms())).isZero();
  }

  @Test
  void theTimeThatANodeHasRunAddsUpAcrossRestartsWithinOnePart() {
    var notes = cluster.nodes.getFirst().notes;
    var nanos = new AtomicLong();
    for (int start = 0; start < 2; start++) {
      var timer = new RetentionTimer(RETENTION, 0, notes, nanos::get);
      timer.see(7);
      assertThat(timer.expiredThrough()).isZero();
      nanos.addAndGet(RETENTION.toNanos() / 2);
      timer.see(9);
      nanos.set(0);
    }

    assertThat(new RetentionTimer(RETENTION, 0, notes, nanos::get).expiredThrough()).isEqualTo(7);
    assertThat(new RetentionTimer(RETENTION, 1, notes, nanos::get).expiredThrough()).isZero();
  }

  @Test
  void theLogIsKeptWhileTheCopyThatWouldReplaceItIsDamaged() throws IOException {
    commitUntilThereAreCopies(2);
    store.names("/pieces/").forEach(store::damage);
    TxId within = cluster.committed.position();
    commitUntilThereAreCopies(4);

    assertRestores(within);
  }

  @Test
  void aDamagedPieceThatTheNextCopySharesIsSentAgain() throws IOException {
    cluster.commit();
    cluster.committed.flush();
    copyState("n");
    List<String> pieces = store.names("/pieces/");
    pieces.forEach(store::damage);

    copyState("n");

    assertThat(store.names("/pieces/")).isNotEmpty().isEqualTo(pieces);
    for (String piece : pieces) {
      assertThat(archive.get(piece)).isNotEmpty();
    }
  }

  @Test
  void anUnreadablePieceThatTheNextCopySharesIsSentAgain() throws IOException {
    cluster.commit();
    cluster.committed.flush();
    copyState("n");
    assertThat(store.unreadable.addAll(store.names("/pieces/"))).isTrue();

    copyState("n");

    assertThat(store.unreadable).isEmpty();
    assertThat(store.copyPuts).isEqualTo(2);
  }

  @Test
  void aRestoreToWhatItHasDeletedSaysSo() throws IOException {
    commitUntilThereAreCopies(1);
    TxId early = cluster.committed.position();
    commitFor(RETENTION.multipliedBy(3));
    TxId oldest = StateCopy.list(archive).getFirst().position();

    assertThatThrownBy(() -> assertRestores(early))
        .hasMessageContainingAll("retention", "state is at " + oldest);
    assertRestores(oldest);
  }

  @Test
  void aCopyRestoresThoughTheChunkThatHoldsItsIdIsDamaged() throws IOException {
    commitUntilThereAreCopies(4);
    cluster.commit();
    cluster.settle();
    TxId copied = StateCopy.list(archive).getFirst().position();
    archive.chunksFrom(copied.seqno()).stream()
        .filter(span -> span.first() <= copied.seqno())
        .forEach(span -> store.damage(archive.nameOf(span)));

    assertRestores(copied);
  }

  @Test
  void theStateThatARemovedMemberCopiedIsDeleted() throws IOException {
    assertPiecesAreDeleted("removed");
  }

  @Test
  void theStateThatAMemberCopiedIsDeletedThoughItWritesNoMore() throws IOException {
    assertPiecesAreDeleted("n1");
  }

  private void assertPiecesAreDeleted(String node) throws IOException {
    cluster.commit();
    cluster.committed.flush();
    copyState(node);
    String pieces = "/pieces/" + node + "/";
    assertThat(store.names(pieces)).isNotEmpty();

    commitFor(RETENTION.multipliedBy(3));

    assertThat(StateCopy.list(archive)).noneMatch(copy -> copy.node().equals(node));
    assertThat(store.names(pieces)).isEmpty();
    assertRestores(StateCopy.list(archive).getFirst().position());
  }

  @Test
  void theWriterLeavesThePiecesThatAnotherLiveMemberIsUploading() throws IOException {
    commitFor(RETENTION.multipliedBy(2));
    cluster.nodes.remove(1);
    String piece = StateCopy.pieceFolder(archive, "n1") + "0".repeat(64);
    archive.put(piece, new byte[1]);

    commitUntilThereAreCopies(store.copyPuts + 1);

    assertThat(store.objects).containsKey(piece);
  }

  @Test
  void aNodeWithNoBookmarkDoesNotWriteAgainWhatTheRetentionHasDeleted() throws IOException {
    cluster.keepsLog = true;
    commitFor(RETENTION.multipliedBy(3));
    List<String> chunks = store.names("/log/");

    cluster.nodes.getLast().restart(TxId.ZERO);
    cluster.settle();

    assertThat(store.names("/log/")).isEqualTo(chunks);
    assertThat(cluster.damage).isEmpty();
  }

  @Test
  void aDamagedListOfACopyDoesNotStopTheRetention() throws IOException {
    commitUntilThereAreCopies(1);
    String first = store.names("/state/").getFirst();
    store.damage(first);

    commitFor(RETENTION.multipliedBy(3));

    assertThat(store.objects).doesNotContainKey(first);
    assertThat(archive.reachAfter(0)).isZero();
  }

  @Test
  void aReaderIsToldWhatTheRetentionGaveUpAndPassesOverItIfThatIsEarlyEnough() throws IOException {
    commitFor(RETENTION.multipliedBy(3));
    assertGivenUpThrough(edgeOf(cluster).orElseThrow());
  }

  @Test
  void aReaderOfARestoredClusterIsToldWhatItsParentsRetentionGaveUp() throws IOException {
    commitFor(RETENTION.multipliedBy(3));
    GivenUp.Edge edge = edgeOf(cluster).orElseThrow();
    long millis = cluster.millis;

    cluster = restored(cluster);
    cluster.commit();
    cluster.settle();
    cluster.millis = millis;

    assertGivenUpThrough(edge);
  }

  @Test
  void aReaderStillPassesOverWhatWasGivenUpOnceTheRetentionIsRaised() throws IOException {
    for (int minute = 0; minute < 3 * RETENTION.toMinutes(); minute++) {
      commitFor(Duration.ofMinutes(1));
      cluster.retiredThrough = cluster.committed.position();
      cluster.sealPeriod();
    }
    StateCopy oldest = StateCopy.list(archive).getFirst().readIfWhole(archive).orElseThrow();
    var raised = new ArchiveRetention(archive, Duration.ofDays(1), cluster::wall);
    assertThat(archive.reachAfter(0)).isZero();
    assertThat(readFromTheStart(cluster.millis)).isNotEmpty();

    assertThat(readFromTheStart(raised, cluster.millis))
        .as("the read past what was given up")
        .map(LogEntry::lastId)
        .containsExactly(oldest.position());
    assertThatThrownBy(() -> readFromTheStart(raised, 0))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.version()).contains(oldest.position()));
  }

  @Test
  void twinsBringBackWhatIsLostButNotWhatAnEarlierReleasesRetentionDeleted() throws IOException {
    Map<String, byte[]> everStored = new TreeMap<>();
    for (int minute = 0; minute < 3 * RETENTION.toMinutes(); minute++) {
      commitFor(Duration.ofMinutes(1));
      everStored.putAll(store.objects);
    }
    var twinned = new Archive(new TwinStore(store), archive.key(), "c", 0);
    var deleted = Set.copyOf(Sets.difference(everStored.keySet(), store.objects.keySet()));
    StateCopy.Listed oldest = StateCopy.list(archive).getFirst();
    List<String> lost =
        List.of(
            oldest.name(),
            oldest.read(archive).pieceNames(archive).getFirst(),
            store.names("/log/").getFirst());
    for (var object : everStored.entrySet()) {
      twinned.store().put(object.getKey(), object.getValue());
    }
    deleted.forEach(store.objects::remove);
    lost.forEach(store.objects::remove);
    List<IOException> reported = new ArrayList<>();

    new LoneObjects(twinned.mending(() -> true, reported::add), _ -> {}, reported::add).copyAll();

    assertThat(store.objects.keySet()).containsAll(lost).doesNotContainAnyElementsOf(deleted);
    assertThat(reported).hasSameSizeAs(lost);
  }

  @Test
  void theCopiesOfAnotherHistoryGiveUpNothing() throws IOException {
    commitUntilThereAreCopies(1);
    ArchivedCluster rehearsal = restored(cluster);
    store.names("/state/").forEach(store.objects::remove);
    commitFor(RETENTION.multipliedBy(3));

    assertThat(edgeOf(cluster)).isPresent();
    assertThat(edgeOf(rehearsal)).isEmpty();
  }

  @Test
  void whatCameBeforeATakeOverIsDeletedOnceItIsTooOld() throws IOException {
    commitUntilThereAreCopies(2);
    TxId before = cluster.committed.position();
    cluster = restored(cluster);
    cluster.takeOver();

    commitFor(RETENTION.minusMinutes(1));
    assertRestores(before);

    commitFor(RETENTION.multipliedBy(2));
    assertThat(archive.incarnations()).containsExactly(cluster.archive.incarnation());
    assertRestores(cluster.committed.position());
    assertGivenUpThrough(edgeOf(cluster).orElseThrow());
  }

  @Test
  void theRestoreOfAnOldStateDoesNotShortenTheParentsRetention() throws IOException {
    commitUntilThereAreCopies(1);
    ArchivedCluster parent = cluster;
    ArchivedCluster next = restored(parent);
    commitFor(RETENTION.multipliedBy(2));
    next.lagMillis = parent.millis - next.millis;
    cluster = next;
    next.takeOver();
    commitFor(Duration.ofSeconds(1));

    advanceTime();
    commitFor(RETENTION.dividedBy(2));

    cluster = parent;
    assertRestores(parent.committed.position());
    cluster = next;
    commitFor(RETENTION.multipliedBy(2));
    assertThat(archive.incarnations()).containsExactly(next.archive.incarnation());
  }

  @Test
  void aParentsLogThatArrivesLateIsKeptForAWholeRetention() throws IOException {
    commitUntilThereAreCopies(1);
    ArchivedCluster parent = cluster;
    ArchivedCluster next = restored(parent);
    next.takeOver();
    for (int minute = 0; minute < 3 * RETENTION.toMinutes(); minute++) {
      cluster = next;
      commitFor(Duration.ofMinutes(1));
      parent.millis = next.millis;
      parent.commit();
    }
    assertThat(archive.incarnations()).containsExactly(next.archive.incarnation());
    var old = new FaultyStore(random);
    parent
        .branchAt(Long.MAX_VALUE, new Archive(old, archive.key(), "c", 0))
        .withoutCycles()
        .settle();
    store.objects.putAll(old.objects);

    commitFor(RETENTION.minusMinutes(1));
    cluster = parent;
    assertRestores(parent.committed.position());

    cluster = next;
    commitFor(RETENTION.multipliedBy(2));
    assertThat(archive.incarnations()).containsExactly(next.archive.incarnation());
  }

  @Test
  void whatASlowClockDatedAndArchivedIsKeptForTheWholeRetention() throws IOException {
    cluster.lagMillis = RETENTION.multipliedBy(3).toMillis();
    cluster.nodes.getFirst().slowMillis = cluster.lagMillis;
    commitUntilThereAreCopies(1);
    TxId misdated = cluster.committed.position();
    commitUntilThereAreCopies(2);
    commitFor(Duration.ofSeconds(1));

    cluster.nodes.getFirst().slowMillis = 0;
    advanceTime();
    commitUntilThereAreCopies(3);

    assertRestores(misdated);
    assertThat(edgeOf(cluster)).isEmpty();
  }

  @Test
  void whatAParentGaveUpAfterTheRestoredPointExcusesNothingInItsSuccessor() throws IOException {
    commitUntilThereAreCopies(1);
    long kept = cluster.committed.position().seqno();
    ArchivedCluster next = restored(cluster);
    next.takeOver();
    ArchiveIdentity.giveUpThrough(archive, kept + 1000);

    assertThat(
            ArchiveIdentity.read(archive).givenUpThrough(next.archive.incarnation(), next.terms()))
        .isEqualTo(kept);
  }

  private void advanceTime() {
    cluster.millis += cluster.lagMillis;
    cluster.lagMillis = 0;
  }

  @Test
  void withoutATakeOverNothingOfARunningParentIsDeleted() throws IOException {
    commitUntilThereAreCopies(1);
    TxId early = cluster.committed.position();
    ArchivedCluster live = restored(cluster, null);
    live.commit();
    live.settle();
    cluster = restored(live);

    for (int minute = 0; minute < 3 * RETENTION.toMinutes(); minute++) {
      commitFor(Duration.ofMinutes(1));
      live.millis = cluster.millis;
      live.commit();
      live.settle();
    }

    assertThat(cluster.archive.chunksFrom(0).getFirst().first()).isGreaterThan(early.seqno() + 20);
    assertRestores(early);
  }

  @Test
  void withoutATakeOverNothingOfAQuietParentIsDeleted() throws IOException {
    commitUntilThereAreCopies(1);
    cluster = restored(cluster);
    var chunks = archive.chunksFrom(0);

    commitFor(RETENTION.multipliedBy(3));

    assertThat(archive.chunksFrom(0)).isNotEmpty().isEqualTo(chunks);
  }

  private ArchivedCluster restored(ArchivedCluster old) throws IOException {
    return restored(old, RETENTION);
  }

  private ArchivedCluster restored(ArchivedCluster old, @Nullable Duration retention)
      throws IOException {
    var engine = new MemoryEngine();
    TermHistory terms = restore(old.committed.position(), engine);
    LogPosition start = Restoration.resume(engine, terms, old.millis, Map.of());
    var next =
        new ArchivedCluster(archive.in(old.millis), engine, start, retention, random, scratch);
    next.millis = old.millis;
    return next;
  }

  private Optional<GivenUp.Edge> edgeOf(ArchivedCluster reader) throws IOException {
    return cluster.retention().edgeFor(Reading.WHOLE, reader.terms());
  }

  private void assertGivenUpThrough(GivenUp.Edge edge) throws IOException {
    assertThatThrownBy(() -> readFromTheStart(edge.millis()))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.version()).contains(edge.last()));
    assertThat(readFromTheStart(edge.millis() + 1))
        .map(LogEntry::lastId)
        .containsExactly(edge.last());
  }

  private List<LogEntry> readFromTheStart(long sinceMillis) throws IOException {
    return readFromTheStart(cluster.retention(), sinceMillis);
  }

  private List<LogEntry> readFromTheStart(ArchiveRetention retention, long sinceMillis)
      throws IOException {
    var reading = new Reading(false, true, sinceMillis);
    return new ArchiveReader(new ArchivedLog(archive, _ -> {}), retention, reading)
        .read(cluster.terms(), 0, 1000);
  }

  private void commitFor(Duration time) throws IOException {
    for (long end = cluster.millis + time.toMillis(); cluster.millis < end; ) {
      cluster.commit();
      cluster.settle();
    }
  }

  private void copyState(String node) throws IOException {
    cluster.millis += Duration.ofDays(2).toMillis();
    var due = new Archiver.Progress(cluster.committed.position(), true, true, cluster.millis, 0);
    InstantSource clock = () -> Instant.ofEpochMilli(cluster.millis);
    var one = new AtOnce(Runnable::run, 1);
    new StateCopier(
            archive,
            node,
            cluster.committed,
            scratch.resolve("copy"),
            null,
            () -> due,
            clock,
            clock,
            one,
            cluster.damage::add)
        .step();
  }

  private void commitUntilThereAreCopies(int count) throws IOException {
    while (store.copyPuts < count) {
      cluster.commit();
      cluster.settle();
    }
  }

  private TermHistory restore(TxId id, MemoryEngine engine) throws IOException {
    return ArchiveRestore.to(archive, id)
        .into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
  }

  private void assertRestores(TxId id) throws IOException {
    var engine = new MemoryEngine();
    var _ = restore(id, engine);
    assertThat(StateDigest.of(engine.view()))
        .isEqualTo(StateDigest.of(cluster.committed.viewAt(id)));
  }
}
