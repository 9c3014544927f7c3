package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TxId;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The newest incarnation need not be the real cluster. Those here that write without taking over
 * are clusters of release 0.2.0; {@link ArchiveAccessTest} shows that a rehearsal now writes
 * nothing.
 */
class AbandonedRestoreTest {
  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private long now = 1_000_000;
  private ArchivedCluster old;
  private TxId early;

  @TempDir Path scratch;

  @BeforeEach
  void found() throws IOException {
    old =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    early = commit(old);
    commit(old);
  }

  @Test
  void anAbandonedRestoreDoesNotHideTheClusterThatWentOn() throws IOException {
    ArchivedCluster tried = restoredTo(early);
    TxId abandoned = commit(tried);
    long whileBothRan = now - 1;
    TxId since = commit(old);
    long afterwards = now;
    TxId last = commit(old);

    for (long millis : new long[] {whileBothRan, afterwards, Long.MAX_VALUE}) {
      assertThatThrownBy(() -> ArchiveRestore.to(archive, millis))
          .hasMessageContainingAll(
              "ends at " + abandoned,
              "ends at " + last,
              "incarnation " + tried.archive.incarnation());
    }
    assertThat(reachedBy(ArchiveRestore.to(archive, last))).isEqualTo(last);
    assertThat(reachedBy(ArchiveRestore.to(archive, abandoned))).isEqualTo(abandoned);

    store.names(folderOf(tried)).forEach(store.objects::remove);
    assertThat(reachedBy(ArchiveRestore.to(archive, afterwards))).isEqualTo(since);
    assertThat(reachedBy(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(last);
  }

  @Test
  void twoAbandonedRestoresAndADamagedLastChunkDoNotHideItEither() throws IOException {
    commit(restoredTo(early));
    commit(restoredTo(early));
    TxId readable = commit(old);
    commit(old);
    store.damage(store.names(archive.folder("log")).getLast());

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContaining("incarnation 0 ends at " + readable);
  }

  @Test
  void anAbandonedRestoreDoesNotHinderTheOneThatTakesOver() throws IOException {
    commit(restoredTo(early));
    ArchivedCluster next = restoredTo(commit(old));
    next.takeOver();
    TxId last = commit(next);

    assertThat(reachedBy(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(last);
  }

  @Test
  void anOldClusterThatWasStoppedLateHindersNothing() throws IOException {
    ArchivedCluster next = restoredTo(early);
    next.takeOver();
    TxId first = commit(next);
    commit(old);
    long between = now;
    TxId last = commit(next);

    assertThat(reachedBy(ArchiveRestore.to(archive, between))).isEqualTo(first);
    assertThat(reachedBy(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(last);
  }

  @Test
  void aTimeBeforeALateTakeOverCountsInTheParent() throws IOException {
    ArchivedCluster rehearsal = restoredTo(early);
    TxId real = commit(old);
    long beforeTakeOver = now;
    commit(old);
    rehearsal.millis = now;
    rehearsal.takeOver();
    TxId first = commit(rehearsal);
    long afterTakeOver = now;
    commit(rehearsal);

    assertThat(reachedBy(ArchiveRestore.to(archive, beforeTakeOver))).isEqualTo(real);
    assertThat(reachedBy(ArchiveRestore.to(archive, afterTakeOver))).isEqualTo(first);

    // Release 0.3.0 left the record empty.
    archive.put(store.names("-takeover-").getFirst(), new byte[0]);
    assertThatThrownBy(() -> ArchiveRestore.to(archive, beforeTakeOver))
        .hasMessageContaining("--incarnation");
    assertThat(reachedBy(ArchiveRestore.to(archive, afterTakeOver))).isEqualTo(first);
  }

  @Test
  void aTimeBeforeALateTakeOverCountsInTheSuccessorIfThatWasArchivingAllAlong() throws IOException {
    ArchivedCluster next = restoredTo(commit(old));
    TxId first = commit(next);
    long beforeTakeOver = now;
    commit(next);
    next.takeOver();

    assertThat(reachedBy(ArchiveRestore.to(archive, beforeTakeOver))).isEqualTo(first);

    commit(old);
    assertThatThrownBy(() -> ArchiveRestore.to(archive, beforeTakeOver))
        .hasMessageContaining("--incarnation");
  }

  @Test
  void aLateTermDoesNotMakeAClusterSeemYounger() throws IOException {
    ArchivedCluster next = restoredTo(commit(old));
    TxId first = commit(next);
    long then = now;
    next.term += 86_400;
    commit(next);

    assertThat(reachedBy(ArchiveRestore.to(archive, then))).isEqualTo(first);
  }

  /** But for the take-over, the archive holds the same as after a late one. */
  @Test
  void aRehearsalThatWroteLastIsNotRestored() throws IOException {
    ArchivedCluster rehearsal = restoredTo(early);
    commit(rehearsal);
    TxId last = commit(old);
    TxId rehearsed = commit(rehearsal);

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContainingAll("ends at " + last, "ends at " + rehearsed, "--incarnation");
    assertThat(reachedBy(ArchiveRestore.to(archive, 0, Long.MAX_VALUE))).isEqualTo(last);

    upgrade(old);
    assertThat(reachedBy(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(last);
  }

  @Test
  void aRehearsalThatIsUpgradedFirstDoesNotPassForTheRealCluster() throws IOException {
    ArchivedCluster rehearsal = restoredTo(early);
    commit(rehearsal);
    upgrade(rehearsal);
    TxId last = commit(old);
    commit(rehearsal);

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContaining("incarnation 0 ends at " + last);
    upgrade(old);
    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContaining("incarnation 0 ends at " + last);
  }

  @Test
  void aTakeOverByAClusterThatNeverRanIsNamedAndGivesTheNextRestoreItsTerm() throws IOException {
    ArchivedCluster next = restoredTo(early);
    next.takeOver();

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContainingAll("has no log", "restored through " + early);
    assertThat(Succession.of(archive).highestTerm()).isEqualTo(next.terms().lastTerm());
  }

  @Test
  void anOldRehearsalCannotTakeOverFromALaterRestore() throws IOException {
    ArchivedCluster rehearsal = restoredTo(early);
    restoredTo(commit(old)).takeOver();

    assertThatThrownBy(rehearsal::takeOver).hasMessageContaining("restored after this cluster's");
  }

  /** The copy has the bytes of the archive of a cluster that died then. */
  @Test
  void withNoWordFromOutsideARestoreFromAnOldCopyEndsWhereTheCopyEnds() throws IOException {
    TxId mirrored = commit(old);
    var mirror = new FaultyStore(random);
    mirror.objects.putAll(store.objects);
    commit(old);

    var copy = new Archive(mirror, archive.key(), "c", 0);
    assertThat(reachedBy(ArchiveRestore.to(copy, Long.MAX_VALUE))).isEqualTo(mirrored);
  }

  private static void upgrade(ArchivedCluster cluster) throws IOException {
    Succession.of(cluster.archive).register(Ancestry.of(cluster.terms(), "c").id());
  }

  @Test
  void aParentWhoseClocksWereAheadHindersNothingIfAllOfItWasRestored() throws IOException {
    long rightTime = now;
    now += 3_600_000;
    TxId end = commit(old);
    now = rightTime;
    TxId last = commit(restoredTo(end));

    assertThat(reachedBy(ArchiveRestore.to(archive, Long.MAX_VALUE))).isEqualTo(last);
  }

  /** Commits and archives an entry, later than all before it. */
  @CanIgnoreReturnValue
  private TxId commit(ArchivedCluster cluster) throws IOException {
    cluster.millis = now + 1000;
    cluster.commit();
    cluster.settle();
    now = cluster.millis;
    return cluster.committed.position();
  }

  private ArchivedCluster restoredTo(TxId id) throws IOException {
    var engine = new MemoryEngine();
    LogPosition start =
        Restoration.resume(engine, fill(engine, ArchiveRestore.to(archive, id)), now, Map.of());
    return new ArchivedCluster(archive.in(now), engine, start, null, random, scratch);
  }

  private static String folderOf(ArchivedCluster cluster) {
    return cluster.archive.folder("log").replace("log/", "");
  }

  private TxId reachedBy(ArchiveRestore plan) throws IOException {
    var engine = new MemoryEngine();
    var _ = fill(engine, plan);
    return engine.position();
  }

  private TermHistory fill(MemoryEngine engine, ArchiveRestore plan) throws IOException {
    return plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
  }
}
