package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One founder begins the archive, and the others may look for it first. */
class FoundingTest {
  private ArchivedCluster cluster;

  @BeforeEach
  void found(@TempDir Path folder) {
    var store = new FolderStore(folder.resolve("archive"), "c");
    var archive = new Archive(store, ArchiveKey.generate(), "c", 0);
    cluster =
        new ArchivedCluster(
                archive, new MemoryEngine(), LogPosition.ORIGIN, null, new Random(1), folder)
            .withCycles();
    cluster.commit();
  }

  @Test
  void theOtherFoundersReportNoFaultWhileTheArchiveIsAboutToBegin() throws IOException {
    cluster.runFor(3);
    new NewArchive(cluster.nodes.getLast().notes).grant();

    cluster.settle();

    assertThat(cluster.archive.lastSpan()).isPresent();
  }

  @Test
  void anArchiveThatNobodyBeginsIsReportedWithinSeconds() {
    assertThatThrownBy(() -> cluster.runFor(11)).hasMessageContaining("is not there");
  }
}
