package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.NodeProcess;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Some file systems find that they are full only when a folder is synced. */
class FullFolderIT {
  @Test
  void aNodeResumesAfterAFlushHasFailedToSyncItsFolder() throws IOException {
    assumeTrue(FaultyDisk.isAvailable(), "filling a disk takes a C compiler");
    try (var cluster = Notes.withShortLog().voters(1).faultyDisks(true).start();
        var notes = Notes.in(cluster)) {
      String name = cluster.file().names().getFirst();
      NodeProcess node = cluster.process(name);
      node.disk().orElseThrow().fillForNamesOf(".blob");
      notes.write(1);
      Await.until("a complaint", Notes.PATIENCE, () -> node.logTail().contains("The disk is full"));

      node.disk().orElseThrow().mend();
      notes.outgrowTheLogOf(List.of(name), 40); // Only a flush lets the log be trimmed.

      assertThat(node.crash()).as(node.logTail()).isEmpty();
      notes.assertHasTheFirst();
    }
  }
}
