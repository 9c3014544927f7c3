package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive that was copied in part may lack its last chunks, which leaves no hole. */
class MissingEndTest {
  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);

  @TempDir Path scratch;

  @Test
  void aRestoreToTheEndDoesNotStopShortInSilence() throws IOException {
    var cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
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

  private TxId restored(ArchiveRestore plan) throws IOException {
    var engine = new MemoryEngine();
    var _ = plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    return engine.position();
  }
}
