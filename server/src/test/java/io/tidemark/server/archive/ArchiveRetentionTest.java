package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.Entry;
import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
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
    copyState();
    List<String> pieces = store.names("/pieces/");
    pieces.forEach(store::damage);

    copyState();

    assertThat(store.names("/pieces/")).isNotEmpty().isEqualTo(pieces);
    for (String piece : pieces) {
      assertThat(archive.get(piece)).isNotEmpty();
    }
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
    StateCopy edge = cluster.retention().edge().orElseThrow();

    assertThatThrownBy(() -> readFromTheStart(edge.millis()))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.version()).contains(edge.position()));
    assertThat(readFromTheStart(edge.millis() + 1))
        .map(Entry::lastId)
        .containsExactly(edge.position());
  }

  private List<Entry> readFromTheStart(long sinceMillis) throws IOException {
    var reading = new Reading(false, true, sinceMillis);
    return new ArchiveReader(new ArchivedLog(archive, _ -> {}), cluster.retention(), reading)
        .read(cluster.terms(), 0, 1000);
  }

  private void commitFor(Duration time) throws IOException {
    for (long end = cluster.millis + time.toMillis(); cluster.millis < end; ) {
      cluster.commit();
      cluster.settle();
    }
  }

  private void copyState() throws IOException {
    cluster.millis += Duration.ofDays(2).toMillis();
    var due = new Archiver.Progress(cluster.committed.position(), true, true, cluster.millis, 0);
    InstantSource clock = () -> Instant.ofEpochMilli(cluster.millis);
    var one = new AtOnce(Runnable::run, 1);
    new StateCopier(
            archive,
            "n",
            cluster.committed,
            scratch.resolve("copy"),
            null,
            () -> due,
            clock,
            clock,
            one)
        .step();
  }

  private void commitUntilThereAreCopies(int count) throws IOException {
    while (store.copyPuts < count) {
      cluster.commit();
      cluster.settle();
    }
  }

  private void assertRestores(TxId id) throws IOException {
    var engine = new MemoryEngine();
    var _ =
        ArchiveRestore.to(archive, id)
            .into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    assertThat(StateDigest.of(engine.view()))
        .isEqualTo(StateDigest.of(cluster.committed.viewAt(id)));
  }
}
