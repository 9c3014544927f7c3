package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.LogPosition;
import io.tidemark.server.provenance.Signers;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that is lost in a round may leave later chunks without an earlier one. */
class TakeOverPastAHoleTest {
  private static final long RESTORED = 2_000_000_000;
  private static final Duration LATER = Duration.ofHours(1);
  private static final URI PLACE = URI.create("s3://place");

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private final List<TxId> ends = new ArrayList<>();
  private final List<Instant> times = new ArrayList<>();

  @TempDir Path scratch;

  @Test
  void itIsRefusedBeforeAnythingIsLoadedAndNamesAllOptionsThatItNeeds() throws IOException {
    archiveChunks(founded(), 4);
    store.objects.remove(store.names("/log/").get(2));

    for (String to : new String[] {null, ends.getLast().toString()}) {
      assertThatIOException()
          .isThrownBy(() -> judged(to, null))
          .withMessageContaining("give --to %s --give-up %s", ends.get(1), ends.getLast());
    }
    assertThat(loaded(judged(ends.get(1).toString(), ends.getLast()))).isEqualTo(ends.get(1));
  }

  @Test
  void aHoleBeforeTheNewestCopyOfTheStateDoesNoHarm() throws IOException {
    ArchivedCluster cluster = founded();
    archiveChunks(cluster, 4);
    cluster.millis += Duration.ofDays(2).toMillis();
    archiveChunks(cluster, 2);
    store.objects.remove(store.names("/log/").get(2));

    assertThat(loaded(judged(null, null))).isEqualTo(ends.getLast());
  }

  @Test
  void aRestoreToATimeIsRefusedAsEarlyUnlessItEndsBeforeTheHole() throws IOException {
    archiveChunks(founded(), 6);
    store.objects.remove(store.names("/log/").get(3));

    assertThatIOException()
        .isThrownBy(() -> judged(times.get(4).toString(), null))
        .withMessageContaining("give --to %s --give-up %s", ends.get(2), ends.getLast());
    assertThat(loaded(rehearsed(times.get(1).toString(), LATER))).isEqualTo(ends.get(1));
  }

  @Test
  void aCopyOfTheStateFromAfterTheTimeBridgesNoHole() throws IOException {
    ArchivedCluster cluster = founded();
    archiveChunks(cluster, 4);
    cluster.millis += Duration.ofDays(2).toMillis();
    archiveChunks(cluster, 4);
    store.objects.remove(store.names("/log/").get(2));

    assertThatIOException()
        .isThrownBy(() -> judged(times.get(3).toString(), null))
        .withMessageContaining("give --to %s", ends.get(1));
    assertThat(loaded(rehearsed(times.get(6).toString(), LATER))).isEqualTo(ends.get(6));
  }

  @Test
  void aRehearsalIsRefusedAsEarlyUnlessItsClusterMayYetFillTheHole() throws IOException {
    archiveChunks(founded(), 4);
    String name = store.names("/log/").get(2);
    byte[] chunk = store.objects.remove(name);

    assertThatIOException()
        .isThrownBy(() -> rehearsed(null, LATER))
        .withMessageEndingWith("give --to " + ends.get(1));

    ArchiveRestore plan = rehearsed(null, Duration.ofMinutes(1));
    store.objects.put(name, chunk);
    assertThat(loaded(plan)).isEqualTo(ends.getLast());
  }

  @Test
  void aRestoreToATimeAnnouncesTheIdThatItKeepsWhereverAChunkIsMissingOrDamaged()
      throws IOException {
    archiveChunks(founded(), 12);
    for (String name : store.names("/log/").subList(3, 11)) {
      byte[] chunk = store.objects.remove(name);
      assertThat(rehearsed(times.get(1).toString(), LATER).preview().id()).isEqualTo(ends.get(1));
      store.objects.put(name, chunk.clone());
      store.damage(name);
      assertThat(rehearsed(times.get(1).toString(), LATER).preview().id()).isEqualTo(ends.get(1));
      store.objects.put(name, chunk);
    }
  }

  @Test
  void chunksOnTheirWayHinderNoRehearsalAndATakeOverMustNameThem() throws IOException {
    archiveChunks(founded(), 4);
    store.names("/log/").subList(1, 4).forEach(store.objects::remove);
    store.names("/checked/").forEach(store.objects::remove);

    assertThat(loaded(rehearsed(null, Duration.ZERO))).isEqualTo(ends.getFirst());
    String to = ends.getFirst().toString();
    assertThatIOException()
        .isThrownBy(() -> judged(to, null))
        .withMessageEndingWith("give --give-up " + ends.getLast());
    assertThat(loaded(judged(to, ends.getLast()))).isEqualTo(ends.getFirst());
    assertThat(LogReach.endOf(archive, TxId.ZERO)).map(LogPosition::id).contains(ends.getLast());
  }

  @Test
  void aTakeOverThatWasRedoneToALaterPointGaveNothingUp() throws IOException {
    archiveChunks(founded(), 3);
    Archive heirs = archive.in(RESTORED - 10);
    Succession.of(heirs).takeOver(RESTORED - 9, ends.get(0), 0);
    Succession.of(heirs).takeOver(RESTORED - 8, ends.get(2), 0);
    Succession.of(heirs).register(new HistoryId("0".repeat(32)));

    assertThat(loaded(judged(ends.get(1).toString(), ends.get(2)))).isEqualTo(ends.get(1));
  }

  private ArchivedCluster founded() {
    var cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    cluster.keepsDatesInOrder = true;
    return cluster;
  }

  private void archiveChunks(ArchivedCluster cluster, int chunks) throws IOException {
    for (int i = 0; i < chunks; i++) {
      times.add(Instant.ofEpochMilli(cluster.millis));
      cluster.commit();
      cluster.settle();
      ends.add(cluster.committed.position());
    }
  }

  private ArchiveRestore judged(@Nullable String to, @Nullable TxId giveUp) throws IOException {
    return judged(new Restorer.Order(PLACE, true, true, false, giveUp, false), to, Duration.ZERO);
  }

  private ArchiveRestore rehearsed(@Nullable String to, Duration sinceTheLastCommit)
      throws IOException {
    return judged(
        new Restorer.Order(PLACE, false, false, false, null, false), to, sinceTheLastCommit);
  }

  private ArchiveRestore judged(
      Restorer.Order order, @Nullable String to, Duration sinceTheLastCommit) throws IOException {
    var restorer =
        new Restorer(
            order,
            new Restorer.Folder(
                RESTORED,
                List.of(),
                new ParentCluster(0, List.of(), TxId.ZERO, 0),
                new SeenArchive(TxId.ZERO, PLACE)),
            new Heir(_ -> archive.in(RESTORED), PLACE),
            InstantSource.fixed(times.getLast().plus(sinceTheLastCommit)),
            _ -> {});
    var _ = restorer.survey(Signers.UNKNOWN);
    ArchiveRestore plan = restorer.plan(archive.in(RESTORED), new Restorer.Target(to, null, false));
    restorer.judge(plan.preview());
    return plan;
  }

  private TxId loaded(ArchiveRestore plan) throws IOException {
    var engine = new MemoryEngine();
    var _ = plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    return engine.position();
  }
}
