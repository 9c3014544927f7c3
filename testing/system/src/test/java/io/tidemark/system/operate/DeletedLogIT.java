package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.api.Bytes;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.NodeProcess;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Somebody frees a disk by deleting the segments of a running node. */
class DeletedLogIT {
  private static final int WRITES = 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneNodeKeepsWhatItHadConfirmed(boolean isFull, @TempDir Path folder) throws IOException {
    assumeTrue(!isFull || FaultyDisk.isAvailable(), "filling a disk takes a C compiler");
    var options = LocalCluster.options().voters(1).small().faultyDisks(isFull);
    try (var cluster = options.folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      String node = cluster.file().names().getFirst();
      for (int i = 0; i < WRITES; i++) {
        notes.client().write(Write.put("notes", Bytes.ofLong(i), Bytes.EMPTY));
      }

      NodeProcess process = cluster.process(node);
      if (isFull) {
        process.disk().orElseThrow().fill();
      }
      var log = new FileDisk(notes.data(node, "log"));
      log.list().stream().filter(name -> name.endsWith(".seg")).forEach(log::delete);
      if (isFull) {
        await("the node to find its log gone, and then its disk full")
            .atMost(Notes.PATIENCE)
            .until(
                () ->
                    Files.readString(process.log())
                        .matches(
                            "(?s).*opens its storage again.*The disk is full[.,] (The node|and the log).*"));
        process.disk().orElseThrow().mend();
      }

      shell.eventually("tidemark status --dir c", "empty or damaged");
      shell.ok("tidemark recover --dir c --accept-risk " + node);
      for (int i = 0; i < WRITES; i++) {
        assertThat(notes.client().get("notes", Bytes.ofLong(i), View.LINEARIZABLE).value())
            .isPresent();
      }
    }
  }
}
