package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.history.SignedHead;
import io.tidemark.consensus.history.ArchiveEvidence.State;
import io.tidemark.log.LogPosition;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.archive.ArchiveAccess.Self;
import io.tidemark.server.archive.ArchiveAccess.Use;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.server.heads.HeadVerifier;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may write to an archive, and what the replica is told of it. */
class ArchiveAccessTest {
  private static final long RESTORED_AT = 5000;
  private static final TxId CUT = new TxId(1, 1);
  private static final Self FOUNDED = new Self(history('a'), 0, false, false);
  private static final Self RESTORED = new Self(history('b'), RESTORED_AT, false, false);

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private final Archive successors = archive.in(4000);
  private long nanos;

  @TempDir Path scratch;

  @Test
  void onlyTheFounderWithThePermitBeginsAnArchiveAndOnlyOnce() throws IOException {
    assertThatThrownBy(() -> use(archive, FOUNDED)).hasMessageContaining("is not there");
    assertThat(store.objects).isEmpty();

    found();
    assertThat(use(archive, FOUNDED)).isEqualTo(Use.WRITES);

    store.objects.clear();
    assertThatThrownBy(() -> use(archive, FOUNDED)).hasMessageContaining("is not there");
    assertThat(store.objects).isEmpty();
  }

  @Test
  void thePermitOutlastsAnOutageAtTheFounding() throws IOException {
    permit().grant();
    store.faults = 1;
    assertThatThrownBy(() -> use(archive, FOUNDED)).hasMessage("it is down");

    store.faults = 0;
    assertThat(use(archive, FOUNDED)).isEqualTo(Use.WRITES);
  }

  @Test
  void aSecondFoundingIsRefusedAndStopsIfItHappensAnyway() throws IOException {
    found();
    var before = Map.copyOf(store.objects);
    var again = new Self(history('0'), 0, false, false);

    assertThat(NewArchive.objection(archive, ArchiveIdentity.read(archive), again.history()))
        .hasValueSatisfying(text -> assertThat(text).contains(FOUNDED.history().hex()));
    assertThat(use(archive, again)).isEqualTo(Use.STOPS);
    permit().grant();
    assertThat(use(archive, again)).isEqualTo(Use.STOPS);
    assertThat(store.objects).isEqualTo(before);
  }

  @Test
  void aNodeWithAnotherKeyIsKeptOutEvenIfEveryObjectIsDamaged() throws IOException {
    found();
    store.names("/").forEach(store::damage);

    assertThat(use(archive, FOUNDED)).isEqualTo(Use.WRITES);
    assertThatThrownBy(() -> use(new Archive(store, ArchiveKey.generate(), "c", 0), FOUNDED))
        .hasMessageContaining("another key");
  }

  @Test
  void aRehearsalWritesNothingAndATakeOverStopsTheParent() throws IOException {
    found();
    var before = Map.copyOf(store.objects);
    assertThat(use(successors, RESTORED)).isEqualTo(Use.READS);
    var byAnEarlierRelease = new Self(history('e'), RESTORED_AT, true, false);
    assertThat(use(successors, byAnEarlierRelease)).isEqualTo(Use.READS);
    assertThat(use(archive, FOUNDED)).isEqualTo(Use.WRITES);
    assertThat(store.objects).isEqualTo(before);

    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);

    assertThat(use(successors, RESTORED)).isEqualTo(Use.WRITES);
    assertThat(use(archive, FOUNDED)).isEqualTo(Use.STOPS);
    var fromACopyOfTheFolder = new Self(history('c'), RESTORED_AT + 1, false, false);
    assertThat(use(successors, fromACopyOfTheFolder)).isEqualTo(Use.READS);
    var fromACopyOfTheDisk = new Self(history('0'), RESTORED_AT, false, false);
    assertThat(use(successors, fromACopyOfTheDisk)).isEqualTo(Use.STOPS);
  }

  @Test
  void aTakeOverCanBeRedoneUntilItsClusterRunsAndTheFirstRestoreThenStops() throws IOException {
    found();
    TxId end = archived(cluster());
    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);

    ArchiveRestore.to(successors, Long.MAX_VALUE).requireEndAtOrAfter(end);
    assertThat(Succession.of(successors).highestTermInUse()).isEqualTo(end.term());
    Succession.of(successors).takeOver(RESTORED_AT + 1, CUT, RESTORED_AT + 1);

    var redone = new Self(history('c'), RESTORED_AT + 1, false, false);
    assertThat(use(successors, RESTORED)).isEqualTo(Use.STOPS);
    assertThat(use(successors, redone)).isEqualTo(Use.WRITES);
    assertThatThrownBy(() -> Succession.of(successors).takeOver(RESTORED_AT + 2, CUT, 0))
        .hasMessageContaining("has used the archive");
  }

  @Test
  void aTakeOverIntoANewPlaceFollowsTheParentsMoveAndStopsTheParent() throws IOException {
    found();
    Map<URI, FaultyStore> stores = new HashMap<>(Map.of(URI.create("s3://second"), store));
    var heir =
        new Heir(
            url ->
                new Archive(
                    stores.computeIfAbsent(url, _ -> new FaultyStore(random)),
                    archive.key(),
                    "c",
                    successors.incarnation()),
            URI.create("s3://new"));
    URI first = URI.create("s3://first");
    assertThatThrownBy(() -> heir.findParent(first)).hasMessageContaining("has nothing");
    Succession.of(heir.places().open(first).in(0)).leaveFor(URI.create("s3://second"));

    heir.succeed(heir.findParent(first), RESTORED_AT, CUT, RESTORED_AT);

    assertThat(use(archive, FOUNDED)).isEqualTo(Use.STOPS);
    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE))
        .hasMessageContaining("moved to s3://new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "000000000000001-takeover-1-1.1",
        "000000000000000-history-00000000000000000000000000000000",
        "000000000000000-left-0000000000000000000000000000000000000000000000000000000000000000",
        "000000000000000-recovery-9000-1.1-1",
        "000000000000000-lost-9000"
      })
  void aFileThatWasMadeWithoutTheKeyStopsNoNodeAndARestoreNamesIt(String name) throws IOException {
    found();
    var records = ArchiveIdentity.read(archive).records();
    store.objects.put("c/identity/" + name, new byte[0]);

    assertThat(use(archive, FOUNDED)).isEqualTo(Use.WRITES);
    assertThat(ArchiveIdentity.read(archive).records()).isEqualTo(records);
    assertThatThrownBy(() -> ArchiveRestore.to(archive, Long.MAX_VALUE)).hasMessageContaining(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTakeOverWhoseRecordIsDamagedStillStopsTheParent(boolean hasProof) throws IOException {
    found();
    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);
    if (!hasProof) {
      assertThat(use(successors, RESTORED)).isEqualTo(Use.WRITES);
      store.names("-proof-").forEach(store.objects::remove);
    }
    store.names("-takeover-").forEach(store::damage);

    assertThat(use(archive, FOUNDED)).isEqualTo(Use.STOPS);
  }

  @Test
  void aTakeOverAlsoStopsAParentThatOnlyReads() throws IOException {
    found();
    Succession.of(archive.in(6000)).takeOver(7000, CUT, 7000);

    assertThat(use(successors, RESTORED)).isEqualTo(Use.STOPS);
  }

  @Test
  void aSuccessorTakesNeitherAnEmptyMountNorAnOldCopyForItsArchive() throws IOException {
    assertThatThrownBy(() -> use(successors, RESTORED)).hasMessageContaining("is not there");

    found();
    var hasArchived = new Self(RESTORED.history(), RESTORED_AT, false, true);
    assertThatThrownBy(() -> use(successors, hasArchived)).hasMessageContaining("is not there");
  }

  @Test
  void anUpgradedClusterAdoptsItsArchiveButNeverAnEmptyMount() throws IOException {
    var upgraded = new Self(history('d'), 0, true, true);
    assertThatThrownBy(() -> use(archive, upgraded)).hasMessageContaining("is not there");
    var _ = archived(cluster());

    assertThat(use(archive, upgraded)).isEqualTo(Use.WRITES);
    assertThat(ArchiveIdentity.read(archive).historyOf(0)).contains(upgraded.history());
  }

  @Test
  void anArchiveThatHasMovedOnCountsAsDown() throws IOException {
    found();
    Succession.of(archive).leaveFor(URI.create("s3://next/place"));

    assertThatThrownBy(() -> use(archive, FOUNDED)).hasMessageContaining("s3://next/place");
  }

  @Test
  void theReplicaIsShownTheNewestHeadOnlyWhileTheArchiveAnswers() throws IOException {
    found();
    ArchivedCluster cluster = cluster();
    ArchiveWatch watch = watch(archive);
    assertThat(watch.evidence().state()).isEqualTo(State.NOT_REACHED);

    for (int chunk = 0; chunk < 2; chunk++) {
      TxId last = archived(cluster);
      watch.look(FOUNDED, TxId.ZERO, false, null);
      assertThat(watch.evidence().heads()).map(Head::id).containsExactly(last);
    }

    nanos += Duration.ofMinutes(1).toNanos();
    assertThat(watch.evidence().state()).isEqualTo(State.NOT_REACHED);
  }

  @Test
  void aChunksHeadIsSignedAndNamesTheCommitThatTheReplicaIsShown() throws IOException {
    var authority = CertificateAuthority.create("c");
    var tls =
        authority.issue(new Principal("n0", Role.NODE), List.of("localhost"), Duration.ofDays(1));
    var verifier = new HeadVerifier("c", () -> List.of(authority.certificate()), _ -> false);
    found();
    ArchivedCluster cluster = cluster();
    cluster.signer = new HeadSigner("n0", () -> tls);
    var _ = archived(cluster);
    ArchiveWatch watch = watch(archive);
    watch.look(FOUNDED, TxId.ZERO, false, null);

    ChunkHead stored = ChunkHead.newest(archive, ChunkHead.Listed::byWriter).orElseThrow();

    assertThat(verifier.verify(stored.note()))
        .map(SignedHead::head)
        .contains(watch.evidence().heads().getFirst());
  }

  @Test
  void aWaiverLastsUntilTheArchiveIsNextReached() throws IOException {
    found();
    ArchiveWatch watch = watch(archive);
    assertThat(watch.waive()).isTrue();
    failALook(watch);
    assertThat(watch.evidence().state()).isEqualTo(State.WAIVED);

    watch.look(FOUNDED, TxId.ZERO, false, null);
    assertThat(watch.waive()).isFalse();
    failALook(watch);
    assertThat(watch.evidence().state()).isEqualTo(State.NOT_REACHED);
  }

  @Test
  void neitherAnOutageNorAWaiverLiftsATakeOver() throws IOException {
    found();
    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);
    ArchiveWatch watch = watch(archive);
    watch.look(FOUNDED, TxId.ZERO, false, null);

    failALook(watch);
    assertThat(watch.waive()).isFalse();
    assertThat(watch.evidence().state()).isEqualTo(State.TAKEN_OVER);
  }

  @Test
  void aTakeOverOutlastsARestartWithoutTheArchiveUntilItIsUndone() throws IOException {
    found();
    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);
    watch(archive).look(FOUNDED, TxId.ZERO, false, null);

    ArchiveWatch restarted = watch(archive);
    failALook(restarted);
    assertThat(restarted.waive()).isFalse();
    assertThat(restarted.evidence().state()).isEqualTo(State.TAKEN_OVER);
    assertThat(restarted.evidence().detail()).contains("restored through " + CUT);

    store.names("-takeover-").forEach(store.objects::remove);
    restarted.look(FOUNDED, TxId.ZERO, false, null);
    assertThat(restarted.evidence().state()).isEqualTo(State.REACHED);
    assertThat(watch(archive).evidence().state()).isEqualTo(State.NOT_REACHED);
  }

  @Test
  void anotherPlaceDoesNotLiftATakeOver() throws IOException {
    found();
    var stale = new FaultyStore(random);
    stale.objects.putAll(store.objects);
    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);
    watch(archive).look(FOUNDED, TxId.ZERO, false, null);

    ArchiveWatch restarted = watch(new Archive(stale, archive.key(), "c", 0), "s3://stale");
    restarted.look(FOUNDED, TxId.ZERO, false, null);

    assertThat(restarted.evidence().state()).isEqualTo(State.TAKEN_OVER);
    assertThat(restarted.evidence().detail()).contains("recorded in s3://place");
  }

  @Test
  void theMoveOfAClusterThatWasTakenOverDoesNotBarItsSuccessorsArchive() throws IOException {
    found();
    var _ = archived(cluster());
    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);
    assertThat(use(successors, RESTORED)).isEqualTo(Use.WRITES);
    Succession.of(archive).leaveFor(URI.create("s3://stale"));
    Archive third = archive.in(RESTORED_AT + 1);

    assertThat(Succession.of(third).parentsNextPlace()).isEmpty();
    Succession.of(third).takeOver(RESTORED_AT + 2, CUT, RESTORED_AT + 2);

    assertThat(use(successors, RESTORED)).isEqualTo(Use.STOPS);
  }

  @Test
  void aSuccessorsWordStopsANodeUntilItFallsSilentAndTheArchiveShowsTheTakeOverUndone()
      throws IOException {
    found();
    ArchiveWatch watch = watch(archive);
    watch.dismiss("taken over");
    assertThat(watch.evidence().state()).isEqualTo(State.TAKEN_OVER);
    watch.look(FOUNDED, TxId.ZERO, false, null);
    assertThat(watch(archive).evidence().state()).isEqualTo(State.TAKEN_OVER);

    nanos += Duration.ofMinutes(1).toNanos();
    failALook(watch);
    assertThat(watch.evidence().state()).isEqualTo(State.TAKEN_OVER);

    // The take-over may be recorded in a mirror only.
    for (ArchiveWatch each : List.of(watch, watch(archive))) {
      each.look(FOUNDED, TxId.ZERO, false, null);
      assertThat(each.evidence().state()).isEqualTo(State.TAKEN_OVER);
    }

    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);
    watch.look(FOUNDED, TxId.ZERO, false, null);
    for (var record : ArchiveIdentity.read(archive).all(ArchiveIdentity.Kind.TAKEOVER)) {
      record.deleteFrom(archive);
    }
    watch.look(FOUNDED, TxId.ZERO, false, null);
    assertThat(watch.evidence().state()).isEqualTo(State.REACHED);
  }

  /** It sees what it would see if only the bucket were down. */
  @Test
  void aReplacedParentThatIsCutOffFromEverythingGoesOn() throws IOException {
    found();
    ArchiveWatch watch = watch(archive);
    watch.look(FOUNDED, TxId.ZERO, false, null);
    Succession.of(successors).takeOver(RESTORED_AT, CUT, RESTORED_AT);

    nanos += Duration.ofHours(1).toNanos();
    failALook(watch);

    assertThat(watch.evidence().state())
        .as("a parent that hears nothing")
        .isEqualTo(State.NOT_REACHED);
  }

  @Test
  void nodesThatTheFolderDoesNotListAreNotTakenForStopped() throws IOException {
    found();
    Succession succession = Succession.of(successors);
    assertThatThrownBy(() -> oldNodes().requireNoneCanRun(succession))
        .hasMessageContaining("does not list");
    succession.takeOver(RESTORED_AT, CUT, RESTORED_AT);
    Succession sibling = Succession.of(archive.in(2 * RESTORED_AT));
    assertThatThrownBy(() -> oldNodes("127.0.0.1:1").requireNoneCanRun(sibling))
        .hasMessageContaining("does not list");
  }

  @Test
  void onlyAnAddressOfLoopbackThatTheSuccessorHasNeedsNoWord() throws IOException {
    Succession succession = Succession.of(successors);

    oldNodes("127.0.0.1:1").requireNoneCanRun(succession);

    assertThatThrownBy(() -> oldNodes("a:1").requireNoneCanRun(succession))
        .hasMessageContaining("[a:1] may still run");
  }

  /** As a successor on the same addresses sees them. */
  private static OldNodes oldNodes(String... peers) {
    return new OldNodes(
        new ParentCluster(0, List.of(peers), TxId.ZERO, 0),
        Stream.of(peers)
            .map(Address::parse)
            .map(peer -> new NodeConfig.Member("east-1", "east", peer, peer.httpsUrl()))
            .toList());
  }

  @Test
  void aLongOutageWithoutATakeOverStopsNobody() throws IOException {
    found();
    ArchiveWatch watch = watch(archive);
    watch.look(FOUNDED, TxId.ZERO, false, null);

    nanos += Duration.ofHours(1).toNanos();
    failALook(watch);

    assertThat(watch.evidence().state()).isEqualTo(State.NOT_REACHED);
  }

  private void failALook(ArchiveWatch watch) {
    store.faults = 1;
    assertThatThrownBy(() -> watch.look(FOUNDED, TxId.ZERO, false, null)).hasMessage("it is down");
    store.faults = 0;
  }

  private void found() throws IOException {
    permit().grant();
    assertThat(use(archive, FOUNDED)).isEqualTo(Use.WRITES);
  }

  private Use use(Archive place, Self self) throws IOException {
    return new ArchiveAccess(place, permit()).decide(self).use();
  }

  private ArchiveWatch watch(Archive place) {
    return watch(place, "s3://place");
  }

  private ArchiveWatch watch(Archive place, String url) {
    return new ArchiveWatch(
        place, URI.create(url), new ArchiveAccess(place, permit()), permit().notes(), () -> nanos);
  }

  private NewArchive permit() {
    return new NewArchive(new FileDisk(scratch.resolve("archive")));
  }

  private ArchivedCluster cluster() {
    return new ArchivedCluster(
        archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
  }

  private static TxId archived(ArchivedCluster cluster) throws IOException {
    cluster.commit();
    cluster.settle();
    return cluster.committed.position();
  }

  private static HistoryId history(char digit) {
    return new HistoryId(String.valueOf(digit).repeat(2 * HistoryId.BYTES));
  }
}
