package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RereadingTest {
  @Test
  void itComesRoundAgainThoughNewChunksComeAsFastAsItReads(@TempDir Path scratch)
      throws IOException {
    var random = new Random(1);
    var store = new FaultyStore(random);
    var archive = new Archive(store, ArchiveKey.generate(), "c", 0);
    var cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    ArchivedCluster.Node writer = cluster.nodes.getFirst();

    for (int round = 0; round < 200; round++) {
      if (round == 30) {
        store.damage(store.names("/log/").get(1));
      }
      cluster.commit();
      writer.catchUp(Long.MAX_VALUE);
      writer.archiver.hurry(cluster.committed.position().seqno());
      cluster.millis += 1000;
      while (writer.archiver.step()) {
        cluster.millis++;
      }
    }

    assertThat(cluster.damage).isNotEmpty();
    assertThat(archive.get(store.names("/log/").get(1))).isNotEmpty();
  }
}
