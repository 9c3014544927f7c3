package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Somebody frees a disk by deleting the segments of a running node. */
class DeletedLogIT {
  private static final int WRITES = 20;

  @Test
  void aLoneNodeStopsConfirmingAndKeepsWhatItHadConfirmed(@TempDir Path folder) throws IOException {
    try (var cluster =
            LocalCluster.options().voters(1).small().folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      String node = cluster.file().names().getFirst();
      for (int i = 0; i < WRITES; i++) {
        notes.client().write(Write.put("notes", Bytes.ofLong(i), Bytes.EMPTY));
      }

      var log = new FileDisk(notes.data(node, "log"));
      log.list().stream().filter(name -> name.endsWith(".seg")).forEach(log::delete);

      shell.eventually("tidemark status --dir c", "empty or damaged");
      shell.ok("tidemark recover --dir c --accept-risk " + node);
      for (int i = 0; i < WRITES; i++) {
        assertThat(notes.client().get("notes", Bytes.ofLong(i), View.LINEARIZABLE).value())
            .isPresent();
      }
    }
  }
}
