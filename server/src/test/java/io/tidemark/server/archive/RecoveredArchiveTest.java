package io.tidemark.server.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.server.transfer.Restoration.Hindsight;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a recovery, the archive follows the history that was kept. */
class RecoveredArchiveTest {
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private ArchivedCluster old;
  private TxId cut;
  @TempDir Path scratch;

  @BeforeEach
  void found() throws IOException {
    old =
        new ArchivedCluster(
                archive, new MemoryEngine(), LogPosition.ORIGIN, RETENTION, random, scratch)
            .withCycles();
    new NewArchive(old.nodes.getFirst().notes).grant();
    commit(old);
    cut = commit(old);
  }

  @Test
  void aClusterThatGaveUpArchivedCommitsGoesOnArchiving() throws IOException {
    commit(old);
    TxId lost = commit(old);
    ArchivedCluster kept = recovered();
    commit(kept);

    assertRestoresTheEndOf(kept);
    assertThatThrownBy(() -> ArchiveRestore.to(archive, lost)).hasMessageContaining("--given-up");
    assertThat(stateOf(ArchiveRestore.toEvenIfGivenUp(archive, lost)))
        .isEqualTo(StateDigest.of(old.committed.view()));
  }

  @Test
  void theArchiveTellsARestoreFromACopyWhatWasGivenUp() throws IOException {
    TxId lost = commit(old);
    commit(recovered());

    var known = RestoreGate.Evidence.in(archive, "it");
    assertThat(gateAt(lost, known).revived()).isNotNull();
    assertThat(gateAt(cut, known).revived()).isNull();
  }

  private RestoreGate gateAt(TxId id, RestoreGate.Evidence known) throws IOException {
    return RestoreGate.judge(ArchiveRestore.toEvenIfGivenUp(archive, id).preview(), List.of(known));
  }

  @Test
  void aNodeThatWasGivenUpWritesNothingAndIsShownTheNewEpoch() throws IOException {
    old.commit();
    ArchivedCluster kept = recovered();
    kept.runFor(4);
    var before = Map.copyOf(store.objects);

    old.runFor(60);

    assertThat(store.objects).isEqualTo(before);
    assertThat(cycleOf(old).evidence().heads())
        .map(head -> head.epoch().firstTerm())
        .containsExactly(kept.term);
  }

  @Test
  void whatSuchANodeWritesBeforeItNoticesIsNeverRestored() throws IOException {
    ArchivedCluster kept = recovered();
    commit(kept);
    withoutLooking(old);
    for (int i = 0; i < 5; i++) {
      commit(old);
    }
    commit(kept);

    assertRestoresTheEndOf(kept);
  }

  @Test
  void anIdThatBothSidesIssuedRestoresTheSideThatWasKept() throws IOException {
    ArchivedCluster kept = old.branchAt(cut.seqno(), archive);
    for (int copies = store.copyPuts; store.copyPuts == copies; ) {
      commit(old);
    }
    while (kept.committed.position().seqno() <= old.committed.position().seqno()) {
      kept.commit();
    }
    kept.recover();
    commit(kept);

    for (long seqno = cut.seqno(); seqno <= old.committed.position().seqno(); seqno++) {
      var id = new TxId(cut.term(), seqno);
      assertThat(stateOf(ArchiveRestore.to(archive, id)))
          .isEqualTo(StateDigest.of(kept.committed.viewAt(id)));
    }
  }

  @Test
  void aRecoveryThatHasArchivedNothingYetHidesTheOldEnd() throws IOException {
    commit(old);
    recovered().runFor(1);

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContaining("recovered after " + cut);
  }

  @Test
  void theClustersFolderShowsARecoveryThatTheArchiveNeverHeardOf() throws IOException {
    commit(old);
    ArchivedCluster kept = recovered();
    var folder = new ParentCluster(0, List.of(), kept.committed.position(), kept.term);
    TxId givenUp = ArchiveRestore.to(archive, Long.MAX_VALUE).end();
    var known = RestoreGate.Evidence.inFolder(folder, null);
    assertThat(gateAt(givenUp, known).revived()).isNotNull();

    TxId end = commit(kept);

    assertThat(gateAt(end, known).findings(end)).isEmpty();
  }

  @Test
  void aRecoveryAfterWhichAnEarlierReleaseWentOnArchivingBeginsNoPart() throws IOException {
    ArchivedCluster kept = recovered();
    withoutLooking(kept);
    commit(kept);

    commit(kept.withCycles());

    assertThat(archive.incarnations()).containsExactly(0L);
    assertRestoresTheEndOf(kept);
  }

  @Test
  void whereAnEarlierReleaseLeftBothHistoriesInOnePartTheLongerDoesNotPassForTheEnd()
      throws IOException {
    var apart = new FaultyStore(random);
    apart.objects.putAll(store.objects);
    ArchivedCluster kept = old.branchAt(cut.seqno(), new Archive(apart, archive.key(), "c", 0));
    kept.recover();
    withoutLooking(kept);
    TxId end = commit(kept);
    while (old.committed.position().seqno() <= end.seqno()) {
      old.commit();
    }
    old.settle();
    apart.objects.forEach(store.objects::putIfAbsent);

    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContaining("restore to " + end);
    assertThat(stateOf(ArchiveRestore.to(archive, end)))
        .isEqualTo(StateDigest.of(kept.committed.view()));
  }

  @Test
  void whatARehearsalCommittedBeforeItsRecoveryIsFoundAfterItsTakeOver() throws IOException {
    var engine = new MemoryEngine();
    TermHistory terms =
        ArchiveRestore.to(archive, cut)
            .into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    LogPosition mark = Restoration.resume(engine, terms, old.millis, Map.of());
    var rehearsal =
        new ArchivedCluster(archive.in(old.millis), engine, mark, null, random, scratch);
    rehearsal.commit();
    rehearsal.recover();
    rehearsal.takeOver();
    commit(rehearsal.withCycles());

    assertThat(new ArchivedLog(archive, _ -> {}).read(rehearsal.terms(), mark.seqno(), 1000))
        .isNotEmpty();
  }

  @Test
  void aPlaceToWhichOnlyTheFirstPartWasMovedIsUsedOnceItHasTheRest() throws IOException {
    ArchivedCluster kept = recovered();
    Map<String, byte[]> rest = assertAHalfMoveIsRefused(kept);

    store.objects.putAll(rest);

    commit(kept);
    assertRestoresTheEndOf(kept);
  }

  @Test
  void aPlaceToWhichOnlyTheFirstPartWasMovedIsUsedOnceTheRestHasBeenGivenUp() throws IOException {
    ArchivedCluster kept = recovered();
    var _ = assertAHalfMoveIsRefused(kept);

    ArchiveIdentity.giveUpThrough(archive, kept.committed.position().seqno());

    commit(kept);
    assertRestoresTheEndOf(kept);
  }

  /** Leaves what the command of 0.3.0 would have copied here, and returns all that there was. */
  private Map<String, byte[]> assertAHalfMoveIsRefused(ArchivedCluster kept) throws IOException {
    var copied = Set.copyOf(store.objects.keySet());
    TxId archived = commit(kept);
    var all = Map.copyOf(store.objects);
    store.objects.keySet().retainAll(copied);
    for (ArchivedCluster.Node node : kept.nodes) {
      new Bookmark(node.notes, URI.create("s3://former#" + kept.term)).write(archived);
      node.restartCycle();
    }

    assertThatThrownBy(() -> cycleOf(kept).step(List::of))
        .hasMessageContainingAll("s3://former", "archive move --from");
    assertThat(cycleOf(kept).mayWrite()).isFalse();
    assertThat(store.objects).containsOnlyKeys(copied);
    return all;
  }

  @Test
  void theEarlierEpochLeavesByTheRetention() throws IOException {
    ArchivedCluster kept = recovered();
    long recoveredMillis = kept.millis;
    while (archive.incarnations().contains(0L)) {
      assertThat(kept.millis - recoveredMillis).isLessThan(3 * RETENTION.toMillis());
      commit(kept);
    }

    assertThat(kept.millis - recoveredMillis).isGreaterThan(RETENTION.toMillis());
    kept.nodes.forEach(ArchivedCluster.Node::restartCycle);
    commit(kept);
    assertRestoresTheEndOf(kept);
    assertThat(kept.damage).isEmpty();
  }

  @Test
  void aRecoveryTakesNoCertificatesThatAnotherRestoreRevoked() throws IOException {
    archive.putRevocation(Bytes.utf8("0a"), Hindsight.BY_RESTORE);
    archive.putRevocation(Bytes.utf8("0b"), Bytes.utf8("admin"));
    archive.putRevocation(Bytes.utf8("name/north"), Hindsight.BY_RESTORE);

    assertThat(cycleOf(old).revocations(Set.of()).signed()).containsOnly("0b", "name/north");
  }

  @Test
  void aRecoveryTakesACertificateThatAnAdministratorRevokedAfterARestoreWasUndone()
      throws IOException {
    archive.putRevocation(Bytes.utf8("0a"), Hindsight.BY_RESTORE);

    archive.mendRevocation(Bytes.utf8("0a"), Bytes.utf8("admin"), old.damage::add);
    archive.mendRevocation(Bytes.utf8("0a"), Hindsight.BY_RESTORE, old.damage::add);

    assertThat(cycleOf(old).revocations(Set.of()).signed())
        .as("the revocations")
        .containsOnly("0a");
  }

  private ArchivedCluster recovered() {
    ArchivedCluster kept = old.branchAt(cut.seqno(), archive);
    kept.recover();
    return kept;
  }

  /** Has the nodes write without a look at the archive's records. */
  private static void withoutLooking(ArchivedCluster cluster) {
    cluster.nodes.forEach(node -> node.cycle = null);
  }

  private static ArchiveCycle cycleOf(ArchivedCluster cluster) {
    return requireNonNull(cluster.nodes.getFirst().cycle);
  }

  @CanIgnoreReturnValue
  private static TxId commit(ArchivedCluster cluster) throws IOException {
    cluster.commit();
    cluster.settle();
    return cluster.committed.position();
  }

  private void assertRestoresTheEndOf(ArchivedCluster cluster) throws IOException {
    assertThat(stateOf(ArchiveRestore.to(archive, Long.MAX_VALUE)))
        .isEqualTo(StateDigest.of(cluster.committed.view()));
  }

  private StateDigest stateOf(ArchiveRestore plan) throws IOException {
    var engine = new MemoryEngine();
    var _ = plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    return StateDigest.of(engine.view());
  }
}
