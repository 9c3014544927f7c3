package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive that was copied in part may lack its last chunks, which leaves no hole. */
class MissingEndTest {
  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreToTheEndDoesNotStopShortInSilence(boolean isWriteOnce) throws IOException {
    store.isWriteOnce = isWriteOnce;
    ArchivedCluster cluster = founded();
    cluster.commit();
    TxId early = cluster.committed.position();
    long earlyMillis = cluster.millis;
    cluster.millis += 5;
    cluster.commit();
    cluster.settle();
    TxId kept = cluster.committed.position();
    int chunks = store.names("/log/").size();
    cluster.millis += 5;
    cluster.commit();
    cluster.settle();
    TxId last = cluster.committed.position();
    assertThat(restored(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(last);
    assertThat(store.refusals).isZero();

    store.names("/log/").stream().skip(chunks).forEach(store.objects::remove);

    for (long millis : new long[] {Long.MAX_VALUE, cluster.millis}) {
      assertThatThrownBy(() -> ArchiveRestore.to(archive, millis))
          .hasMessageContainingAll("once reached " + last, "restore to " + kept);
    }
    assertThat(restored(ArchiveRestore.to(archive, kept))).isEqualTo(kept);
    assertThat(restored(ArchiveRestore.to(archive, earlyMillis))).isEqualTo(early);

    store.names("/log/").forEach(store.objects::remove);
    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContaining("once reached " + last);
  }

  @Test
  void announcementsShowThatTheEndIsMissingThoughItsHeadsAreGoneToo() throws IOException {
    ArchivedCluster cluster = founded();
    List<TxId> ends = new ArrayList<>();
    for (int chunk = 0; chunk < 3; chunk++) {
      cluster.commit();
      cluster.settle();
      ends.add(cluster.committed.position());
    }
    store.names("/checked/").forEach(store.objects::remove);

    // A cluster that dies between an announcement and its chunk leaves this much.
    store.objects.remove(store.names("/log/").getLast());
    assertThat(restored(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(ends.get(1));

    store.objects.remove(store.names("/log/").getLast());
    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContainingAll("last chunks are missing", "restore to " + ends.get(0));
  }

  @Test
  void aRestoreToAnIdInAMissingChunkSaysThatItIsMissing() throws IOException {
    ArchivedCluster cluster = founded();
    List<TxId> ends = new ArrayList<>();
    for (int chunk = 0; chunk < 4; chunk++) {
      cluster.commit();
      cluster.settle();
      ends.add(cluster.committed.position());
    }
    List<String> chunks = store.names("/log/");
    store.objects.remove(chunks.get(1));
    store.objects.remove(chunks.get(3));

    assertThatThrownBy(() -> ArchiveRestore.to(archive, ends.get(1)))
        .hasMessageContainingAll("lacks the log", "is missing", "before it is " + ends.get(0));
    assertThatThrownBy(() -> ArchiveRestore.to(archive, ends.get(3)))
        .hasMessageContainingAll("once reached " + ends.get(3), "restore to " + ends.get(2));
    for (TxId never : List.of(new TxId(2, ends.get(1).seqno()), new TxId(1, 1000))) {
      assertThatThrownBy(() -> ArchiveRestore.to(archive, never))
          .hasMessageContaining("has no Committed transaction " + never);
    }
  }

  @Test
  void aTimeThatTheArchiveHasNotPassedIsRefused() throws IOException {
    ArchivedCluster cluster = founded();
    long archivedMillis = cluster.millis;
    cluster.commit();
    cluster.settle();
    TxId archived = cluster.committed.position();
    long lostMillis = cluster.millis;
    cluster.commit();

    for (long millis : new long[] {archivedMillis, lostMillis}) {
      assertThatThrownBy(() -> ArchiveRestore.to(archive, millis).requireLogPastTheTime())
          .hasMessageContainingAll("may be missing", "restore to " + archived);
    }

    cluster.settle();
    ArchiveRestore plan = ArchiveRestore.to(archive, lostMillis - 1);
    plan.requireLogPastTheTime();
    assertThat(restored(plan)).isEqualTo(archived);
  }

  @Test
  void aLastChunkThatHasNoHeadAndCannotBeReadIsPassedOnlyByANodeThatHasReadIt() throws IOException {
    ArchivedCluster cluster = founded();
    cluster.commit();
    cluster.settle();
    TxId early = cluster.committed.position();
    cluster.commit();
    cluster.settle();
    TxId last = cluster.committed.position();
    store.names("/checked/").forEach(store.objects::remove);
    store.names("/announced/").forEach(store.objects::remove); // Release 0.2.0 wrote neither.
    assertThat(LogReach.endOf(archive, early)).map(LogPosition::id).contains(last);
    store.unreadable.add(store.names("/log/").getLast());

    assertThatCode(() -> LogReach.endOf(archive, last)).doesNotThrowAnyException();
    assertThatThrownBy(() -> LogReach.endOf(archive, early)).hasMessageContaining("cannot be read");
  }

  @Test
  void aCopyOfTheStateShowsWhereTheLogReachedIfThereIsNoHead() throws IOException {
    ArchivedCluster cluster = founded();
    cluster.commit();
    cluster.settle();
    TxId kept = cluster.committed.position();
    cluster.millis += Duration.ofDays(2).toMillis();
    cluster.commit();
    cluster.settle();
    TxId copied = StateCopy.list(archive).getLast().position();
    store.names("/checked/").forEach(store.objects::remove);
    assertThat(restored(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(copied);

    store.objects.remove(store.names("/log/").getLast());

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContainingAll("once reached " + copied, "restore to " + kept);
  }

  @Test
  void aDamagedHeadDoesNotPassForNone() throws IOException {
    ArchivedCluster cluster = founded();
    cluster.commit();
    cluster.settle();
    TxId kept = cluster.committed.position();
    cluster.commit();
    cluster.settle();
    store.names("/checked/").forEach(store::damage);
    store.objects.remove(store.names("/log/").getLast());

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContainingAll("may be missing", "restore to " + kept);
    assertThat(restored(ArchiveRestore.to(archive, kept))).isEqualTo(kept);
  }

  @Test
  void aTimeDoesNotFallToTheIncarnationBeforeOneWhoseLogIsGone() throws IOException {
    ArchivedCluster old = founded();
    old.commit();
    old.settle();
    var engine = new MemoryEngine();
    TermHistory terms =
        ArchiveRestore.to(archive, Long.MAX_VALUE)
            .into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    long restoredAt = old.millis + 60_000;
    LogPosition start = Restoration.resume(engine, terms, restoredAt, Map.of());
    var next = new ArchivedCluster(archive.in(old.millis), engine, start, null, random, scratch);
    next.millis = restoredAt;
    next.commit();
    next.settle();

    store.names(next.archive.folder("log")).forEach(store.objects::remove);

    assertThatThrownBy(() -> ArchiveRestore.to(archive, next.millis))
        .hasMessageContaining("once reached " + next.committed.position());
    assertThat(restored(ArchiveRestore.to(archive, restoredAt - 1)))
        .isEqualTo(old.committed.position());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnreadableLastChunkIsWrittenAgainFromALogThatHasItsHead(boolean isWriteOnce)
      throws IOException {
    store.isWriteOnce = isWriteOnce;
    ArchivedCluster cluster = founded();
    cluster.keepsLog = true;
    cluster.commit();
    cluster.settle();
    TxId lastRead = cluster.committed.position();
    cluster.commit();
    cluster.settle();
    store.unreadable.add(store.names("/log/").getLast());

    assertThatCode(() -> LogReach.endOf(archive, lastRead)).doesNotThrowAnyException();
    TxId last = cluster.committed.position();
    assertThat(LogReach.endOf(archive, lastRead)).map(LogPosition::id).contains(last);

    cluster.nodes.forEach(node -> node.restart(lastRead));
    cluster.settle();
    assertThat(restored(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(last);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnreadableLastChunkIsWrittenAgainThoughItsWriterDiedBeforeTheHead(boolean isWriteOnce)
      throws IOException {
    store.isWriteOnce = isWriteOnce;
    ArchivedCluster cluster = founded();
    cluster.commit();
    cluster.settle();
    TxId lastRead = cluster.committed.position();
    List<String> heads = store.names("/checked/");
    cluster.commit();
    TxId last = cluster.committed.position();
    ArchivedCluster.Node writer = cluster.nodes.getFirst();
    writer.catchUp(Long.MAX_VALUE);
    writer.archiver.hurry(last.seqno());
    writer.run();
    assertThat(store.names("/checked/")).isEqualTo(heads);
    store.unreadable.add(store.names("/log/").getLast());

    assertThat(LogReach.endOf(archive, lastRead)).map(LogPosition::id).contains(last);

    cluster.nodes.forEach(node -> node.restart(lastRead));
    cluster.settle();
    assertThat(restored(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(last);
  }

  @Test
  void aLoneNodesMissingEndIsNoticed() throws IOException {
    ArchivedCluster cluster = founded();
    cluster.nodes.subList(1, 3).clear();
    for (int chunk = 0; chunk < 3; chunk++) {
      cluster.commit();
      cluster.settle();
    }
    store.objects.remove(store.names("/log/").getLast());

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContaining("once reached " + cluster.committed.position());
  }

  @Test
  void anUnreadableLastChunkStopsOnlyTheRestoresThatNeedIt() throws IOException {
    ArchivedCluster cluster = founded();
    cluster.commit();
    cluster.settle();
    TxId early = cluster.committed.position();
    cluster.commit();
    cluster.settle();
    store.unreadable.add(store.names("/log/").getLast());

    assertThat(archive.highestTerm()).isEqualTo(cluster.term);
    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContainingAll("cannot be read", "before it is " + early);

    store.unreadable.addAll(store.names("/log/"));
    assertThat(archive.highestTerm()).isEqualTo(cluster.term);
    store.unreadable.addAll(store.names("/checked/"));
    store.names("/state/").forEach(store.objects::remove);
    assertThatThrownBy(archive::highestTerm).hasMessageContaining("cannot be read");
  }

  private ArchivedCluster founded() {
    return new ArchivedCluster(
        archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
  }

  private TxId restored(ArchiveRestore plan) throws IOException {
    var engine = new MemoryEngine();
    var _ = plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    return engine.position();
  }
}
