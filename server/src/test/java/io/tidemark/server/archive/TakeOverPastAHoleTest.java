package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.server.provenance.Signers;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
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
  private static final URI PLACE = URI.create("s3://place");

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private final List<TxId> ends = new ArrayList<>();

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

  private ArchivedCluster founded() {
    return new ArchivedCluster(
        archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
  }

  private void archiveChunks(ArchivedCluster cluster, int chunks) throws IOException {
    for (int i = 0; i < chunks; i++) {
      cluster.commit();
      cluster.settle();
      ends.add(cluster.committed.position());
    }
  }

  private ArchiveRestore judged(@Nullable String to, @Nullable TxId giveUp) throws IOException {
    var restorer =
        new Restorer(
            new Restorer.Order(PLACE, true, true, false, giveUp, false),
            new Restorer.Folder(
                RESTORED,
                List.of(),
                new ParentCluster(0, List.of(), TxId.ZERO, 0),
                new SeenArchive(TxId.ZERO, PLACE)),
            new Heir(_ -> archive.in(RESTORED), PLACE),
            InstantSource.system(),
            _ -> {});
    var _ = restorer.survey(Signers.UNKNOWN);
    ArchiveRestore plan = restorer.plan(archive.in(RESTORED), to, null);
    restorer.judge(plan.preview());
    return plan;
  }

  private TxId loaded(ArchiveRestore plan) throws IOException {
    var engine = new MemoryEngine();
    var _ = plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    return engine.position();
  }
}
