package io.tidemark.server.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.archive.OldPlaces.Lead;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveMoveTest {
  private static final URI OLD_URL = URI.create("s3://old/place");
  private static final URI NEW_URL = URI.create("s3://new/place");
  private static final AtOnce IN_TURN = new AtOnce(Runnable::run, 3);

  private final Random random = new Random(1);
  private final FaultyStore oldStore = new FaultyStore(random);
  private final FaultyStore newStore = new FaultyStore(random);
  private final Archive source = new Archive(oldStore, ArchiveKey.generate(), "c", 0);
  private final Archive target = new Archive(newStore, source.key(), "c", 0);
  private ArchivedCluster cluster;

  @TempDir Path scratch;

  @BeforeEach
  void found() throws IOException {
    cluster =
        new ArchivedCluster(source, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    Succession.of(source).register(Ancestry.of(cluster.terms(), "c").id());
    for (int chunk = 0; chunk < 5; chunk++) {
      addChunkAndCopy();
    }
  }

  @Test
  void whatIsArchivedDuringAMoveComesAlongAndTheOldPlaceNamesTheNew() throws IOException {
    Bytes bank = Bytes.utf8("bank");
    source.putRevocation(bank, bank);

    moveTo(target).from(inUse(source), this::addChunkAndCopy);

    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
    assertThat(newStore.names("/log/")).isEqualTo(oldStore.names("/log/"));
    assertThat(target.revocations()).containsOnlyKeys(bank);
    assertThatThrownBy(() -> restoredFrom(source)).hasMessageContaining("moved to " + NEW_URL);
  }

  @Test
  void aMoveThatFailsLeavesNoArchiveAndGoesOnWhenItIsRunAgain() throws IOException {
    newStore.isWriteOnce = true;
    int failures = 0;
    while (ArchiveIdentity.read(target).historyOf(0).isEmpty()) {
      assertThatThrownBy(() -> restoredFrom(target)).isInstanceOf(IOException.class);
      newStore.faults = 0.03;
      try {
        moveTo(target).from(inUse(source), () -> {});
      } catch (IOException e) {
        assertThat(e).hasMessage("it is down");
        failures++;
      }
      newStore.faults = 0;
    }

    assertThat(failures).isPositive();
    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
    for (String name : oldStore.names("/000000000000000/")) {
      assertThat(target.get(name)).isEqualTo(source.get(name));
    }
  }

  @Test
  void theNewPlaceFollowsTheHistoryThatARecoveryKept() throws IOException {
    TxId kept = cluster.committed.position();
    addChunkAndCopy();
    addChunkAndCopy();

    recoverAfter(kept);
    moveTo(target).from(inUse(source), () -> {});

    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
    var lost = new TxId(kept.term(), kept.seqno() + 1);
    assertThatThrownBy(() -> ArchiveRestore.to(target, lost)).hasMessageContaining("given up");
  }

  @Test
  void aFetchLeavesOutWhatARecoveryUnderAnEarlierReleaseGaveUp() throws IOException {
    TxId kept = cluster.committed.position();
    newStore.objects.putAll(oldStore.objects);
    addChunkAndCopy();
    addChunkAndCopy();
    cluster = cluster.branchAt(kept.seqno(), target);
    cluster.recover();
    cluster.nodes.forEach(node -> node.cycle = null);
    cluster.commit();
    cluster.settle();

    moveTo(target).from(oldPlace(source, Lead.ASKED_FOR), () -> {});

    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
    var lost = new TxId(kept.term(), kept.seqno() + 1);
    assertThatThrownBy(() -> ArchiveRestore.to(target, lost)).isInstanceOf(IOException.class);
  }

  @Test
  void aNodeFinishesAMoveThatLeftARecoveryBehind() throws IOException {
    TxId kept = cluster.committed.position();
    newStore.objects.putAll(oldStore.objects);
    addChunkAndCopy();
    recoverAfter(kept);
    var notes = cluster.nodes.getFirst().notes;
    HalfMove half = HalfMove.into(target, new Bookmark(notes, NEW_URL)).orElseThrow();
    Heir.Places places = url -> url.equals(NEW_URL) ? target : source;
    assertThatThrownBy(() -> half.finish(places, IN_TURN)).hasMessageContaining("move --from");
    Succession.of(source).leaveFor(NEW_URL);

    half.finish(places, IN_TURN);

    assertThat(HalfMove.into(target, new Bookmark(notes, NEW_URL))).isEmpty();
    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
  }

  @Test
  void commitsThatTheClusterLacksStopItInTheNewPlace() throws IOException {
    TxId image = cluster.committed.position();
    addChunkAndCopy();
    TxId archived = cluster.committed.position();
    cluster = cluster.branchAt(image.seqno(), target);
    cluster.term++;
    cluster.commit();

    moveTo(target).from(inUse(source), () -> {});
    cluster.runFor(1);

    assertThat(requireNonNull(cluster.nodes.getFirst().cycle).aheadBy()).contains(archived);
  }

  @Test
  void aMoveThatADisasterInterruptedFollowsTheRecovery() throws IOException {
    TxId kept = cluster.committed.position();
    addChunkAndCopy();
    interruptAMove();
    cluster = cluster.branchAt(kept.seqno(), target);
    cluster.recover();
    cluster.commit();

    moveTo(target).from(inUse(source), () -> {});
    cluster.settle();

    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
  }

  @Test
  void aDamagedObjectIsNamedAndLeftOut() throws IOException {
    String chunk = oldStore.names("/log/").get(1);
    oldStore.damage(chunk);
    ArchiveMove move = moveTo(target);

    move.from(inUse(source), () -> {});

    assertThat(move.damaged()).containsExactly(chunk);
    assertThat(newStore.objects).doesNotContainKey(chunk);
  }

  @Test
  void aDamagedObjectOfTheNewPlaceIsReplaced() throws IOException {
    moveTo(target).from(inUse(source), () -> {});
    String chunk = newStore.names("/log/").get(1);
    newStore.damage(chunk);
    ArchiveMove again = moveTo(target);

    again.from(inUse(source), () -> {});

    assertThat(again.copied()).isOne();
    assertThat(target.get(chunk)).isEqualTo(source.get(chunk));
  }

  @Test
  void everyKindOfObjectComesAlongEvenAfterARecovery() throws IOException {
    TxId kept = cluster.committed.position();
    addChunkAndCopy();
    List<String> names =
        List.of(source.folder("record") + "file/0000", source.folder("novel") + "x", "c/novel/x");
    for (String name : names) {
      source.put(name, new byte[] {1});
    }

    recoverAfter(kept);
    moveTo(target).from(inUse(source), () -> {});

    assertThat(newStore.objects.keySet()).containsAll(names);
  }

  @Test
  void aParentThatAnEarlierMoveLeftBehindIsNoticedAndFetched() throws IOException {
    MemoryEngine engine = restoredFrom(source);
    long now = cluster.millis;
    LogPosition start = Restoration.resume(engine, cluster.terms(), now, Map.of());
    cluster = new ArchivedCluster(target.in(now), engine, start, null, random, scratch);
    moveTo(target.in(now)).from(inUse(source.in(now)), () -> {});
    newStore.names(source.root()).forEach(newStore.objects::remove);
    var check = new LeftBehind(target.in(now));

    assertThatThrownBy(check::requireNothing).hasMessageContaining("objects of incarnation 0");

    moveTo(target.in(now)).from(inUse(source.in(now)), () -> {});
    check.requireNothing();
  }

  @Test
  void aMoveToTheSamePlaceUnderAnotherUrlDoesNotCloseIt() throws IOException {
    moveTo(source).from(inUse(source), () -> {});

    assertThat(restoredFrom(source).position()).isEqualTo(cluster.committed.position());
  }

  @Test
  void aRehearsalCopiesItsParentsArchiveAndCannotMoveIntoIt() throws IOException {
    var before = Map.copyOf(oldStore.objects);
    MemoryEngine engine = restoredFrom(source);
    long now = cluster.millis;
    LogPosition start = Restoration.resume(engine, cluster.terms(), now, Map.of());
    cluster = new ArchivedCluster(target.in(now), engine, start, null, random, scratch);

    assertThatThrownBy(() -> moveTo(source.in(now)).begin(inUse(source.in(now)), 1, false))
        .hasMessageContaining("another history's archive");
    moveTo(target.in(now)).from(inUse(source.in(now)), () -> {});
    addChunkAndCopy();

    assertThat(oldStore.objects).isEqualTo(before);
    assertThat(newStore.names("/log/")).containsAll(oldStore.names("/log/"));
    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
  }

  @Test
  void givingUpWhatIsLackingIsNoRetentionThoughACopyOfTheStateIsAtThatPoint() throws IOException {
    long copied = StateCopy.list(source).getLast().position().seqno();

    moveTo(source).begin(new OldPlaces(_ -> source, OLD_URL), copied, true);

    assertThat(ArchiveIdentity.read(source).givenUpThrough(0, cluster.terms())).isEqualTo(copied);
    assertThat(new GivenUp(source).log(cluster.terms())).isEmpty();
  }

  @Test
  void aPlaceThatWasGivenUpAsLostNamesTheNewOneToARestore() throws IOException {
    moveTo(target).begin(inUse(source), cluster.committed.position().seqno(), true);

    assertThatThrownBy(() -> restoredFrom(source)).hasMessageContaining("moved to " + NEW_URL);
  }

  @Test
  void anEmptyMountIsNotCopiedAsIfItWereTheArchive() {
    oldStore.objects.clear();

    assertThatThrownBy(() -> moveTo(target).from(inUse(source), () -> {}))
        .hasMessageContaining("has no archive");
    assertThat(newStore.objects).isEmpty();
  }

  @Test
  void aPlaceThatNoNodeHasComparedWithItsLogIsNotGivenUp() throws IOException {
    assertThatThrownBy(() -> moveTo(target).begin(inUse(source), 1, false))
        .hasMessageContaining("may hold commits that the nodes lack");

    assertThat(newStore.objects).isEmpty();
    assertThat(restoredFrom(source).position()).isEqualTo(cluster.committed.position());
  }

  @Test
  void aClusterThatWasTakenOverGetsNoNewArchive() throws IOException {
    takeOver(source);
    var before = Map.copyOf(oldStore.objects);

    assertThatThrownBy(() -> moveTo(target).begin(inUse(source), 1, true))
        .hasMessageContaining("taken over");

    assertThat(newStore.objects).isEmpty();
    assertThat(oldStore.objects).isEqualTo(before);
  }

  @Test
  void aTakeOverThatRacesWithAMoveKeepsItFromEnding() throws IOException {
    String takeOver = cluster.millis + "-" + cluster.committed.position();
    ArchiveMove.Pause race =
        () ->
            ArchiveIdentity.add(
                source.in(cluster.millis), ArchiveIdentity.Kind.TAKEOVER, takeOver, new byte[0]);

    assertThatThrownBy(() -> moveTo(target).from(inUse(source), race))
        .hasMessageContaining("taken over");

    assertThat(ArchiveIdentity.read(target).historyOf(0)).isEmpty();
  }

  @Test
  void aTakeOverThatAWholeMoveOvertakesIsRefused() throws IOException {
    Succession stalled = Succession.of(source.in(cluster.millis));
    moveTo(target).from(inUse(source), () -> {});

    Throwable refusal =
        catchThrowable(
            () -> stalled.takeOver(cluster.millis, cluster.committed.position(), cluster.millis));

    assertThat(refusal)
        .as("the take-over of a place that was left")
        .hasMessageContaining("moved to " + NEW_URL);
    assertThat(Succession.of(source).successor()).isEmpty();
  }

  @Test
  void aRecordThatIsMadeDuringAMoveComesAlong() throws IOException {
    moveTo(target)
        .from(
            inUse(source),
            () -> ArchiveIdentity.add(source, ArchiveIdentity.Kind.FORKED, "7", new byte[0]));

    assertThat(ArchiveIdentity.read(target).all(ArchiveIdentity.Kind.FORKED)).hasSize(1);
  }

  @Test
  void aCorrectedMoveCopiesAndClosesThePlaceThatItPassesOver() throws IOException {
    moveTo(target).from(inUse(source), () -> {});
    cluster = cluster.branchAt(Long.MAX_VALUE, target);
    addChunkAndCopy();
    Archive third = placeIn(new FaultyStore(random));
    var olds =
        new OldPlaces(url -> url.equals(OLD_URL) ? source : target, URI.create("s3://third"));

    moveTo(third).from(olds.add(OLD_URL, Lead.IN_USE), () -> {});

    assertThat(restoredFrom(third).position()).isEqualTo(cluster.committed.position());
    for (Archive old : List.of(source, target)) {
      assertThatThrownBy(() -> restoredFrom(old)).hasMessageContaining("moved to s3://third;");
    }
  }

  @Test
  void aMirrorThatIsFetchedFromIsOnlyRead() throws IOException {
    newStore.objects.putAll(oldStore.objects);
    var before = Map.copyOf(oldStore.objects);

    for (String chunk : oldStore.names(source.folder("log"))) {
      newStore.objects.remove(chunk);
      moveTo(target).from(oldPlace(source, Lead.ASKED_FOR), () -> {});
      assertThat(newStore.objects).containsKey(chunk);
    }

    assertThat(oldStore.objects).isEqualTo(before);
  }

  @Test
  void aPlaceInUseIsClosedThoughTheNewOneIsItsMirror() throws IOException {
    newStore.objects.putAll(oldStore.objects);

    moveTo(target).from(inUse(source), () -> {});

    assertThatThrownBy(() -> restoredFrom(source)).hasMessageContaining("moved to " + NEW_URL);
  }

  @Test
  void aLostPlaceThatIsFetchedFromIsClosedUntilItMirrorsTheNewOne() throws IOException {
    oldStore.faults = 1;
    OldPlaces lost = inUse(source);
    moveTo(target).begin(lost, 1, false);
    assertThat(lost.unmarked()).singleElement().asString().contains("it is down");
    oldStore.faults = 0;

    moveTo(target).from(oldPlace(source, Lead.ASKED_FOR), () -> {});
    assertThatThrownBy(() -> restoredFrom(source)).hasMessageContaining("moved to " + NEW_URL);

    oldStore.objects.putAll(newStore.objects);
    assertThat(restoredFrom(source).position()).isEqualTo(cluster.committed.position());
  }

  @Test
  void aMirrorIsOnlyReadThoughItLacksALaterFetch() throws IOException {
    moveTo(target).from(inUse(source), () -> {});
    var mirror = new FaultyStore(random);
    mirror.objects.putAll(newStore.objects);
    var before = Map.copyOf(mirror.objects);
    moveTo(target).from(oldPlace(source, Lead.ASKED_FOR), () -> {});

    var mirrored = new Archive(mirror, source.key(), "c", 0);
    moveTo(target).from(oldPlace(mirrored, Lead.ASKED_FOR), () -> {});

    assertThat(mirror.objects).isEqualTo(before);
  }

  @Test
  void aMoveThatHasClosedTheOldPlaceCanBeEndedWithoutANode() throws IOException {
    assertThat(ArchiveMove.Cluster.thatLeft(source, NEW_URL)).isEmpty();
    interruptAMove();

    var described = ArchiveMove.Cluster.thatLeft(source, NEW_URL).orElseThrow();
    new ArchiveMove(target, described, IN_TURN, _ -> {}).from(inUse(source), () -> {});

    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
    takeOver(target);
  }

  static OldPlaces inUse(Archive old) throws IOException {
    return oldPlace(old, Lead.IN_USE);
  }

  private static OldPlaces oldPlace(Archive old, Lead lead) throws IOException {
    return new OldPlaces(_ -> old, NEW_URL).add(OLD_URL, lead);
  }

  private void interruptAMove() {
    ArchiveMove.Pause disaster =
        () -> {
          throw new IOException("every machine is lost");
        };
    assertThatThrownBy(() -> moveTo(target).from(inUse(source), disaster))
        .hasMessage("every machine is lost");
  }

  private Archive placeIn(FaultyStore store) {
    return new Archive(store, source.key(), "c", 0);
  }

  private void takeOver(Archive place) throws IOException {
    Succession.of(place.in(cluster.millis))
        .takeOver(cluster.millis, cluster.committed.position(), cluster.millis);
  }

  private ArchiveMove moveTo(Archive place) {
    TermHistory terms = cluster.terms();
    Ancestry ancestry = Ancestry.of(terms, "c");
    TxId restored = ancestry.parent().map(Ancestry.Ancestor::cutAt).orElse(TxId.ZERO);
    var described = new ArchiveMove.Cluster(ancestry.id(), terms.incarnation().term(), restored);
    return new ArchiveMove(place, described, IN_TURN, _ -> {});
  }

  private void recoverAfter(TxId kept) throws IOException {
    cluster = cluster.branchAt(kept.seqno(), source);
    cluster.recover();
    cluster.settle();
  }

  private void addChunkAndCopy() throws IOException {
    cluster.millis += Duration.ofDays(2).toMillis();
    cluster.commit();
    cluster.settle();
  }

  private MemoryEngine restoredFrom(Archive place) throws IOException {
    var engine = new MemoryEngine();
    var _ =
        ArchiveRestore.to(place, Long.MAX_VALUE)
            .into(engine, scratch.resolve("restored"), IN_TURN, _ -> {});
    return engine;
  }
}
