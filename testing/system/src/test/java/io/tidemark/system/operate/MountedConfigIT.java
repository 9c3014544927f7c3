package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node's files as an orchestrator mounts them: read-only links into a hidden folder. */
class MountedConfigIT {
  @Test
  void aNodeServesWithoutWritingBesideItsConfigurationAndSaysThatItHasNoLogbook(
      @TempDir Path folder) throws IOException {
    var shell = new Shell(folder);
    shell.ok(
        "tidemark init --dir c --memory 256MiB --data %s/volume --own-disk --archive file://%1$s/archive a=127.0.0.1:%d"
            .formatted(folder, Ports.find(3)));
    shell.ok(
        "sh -c 'mkdir mount && cp -r c/a-1 mount/..data && cd mount && ln -s ..data/* . && chmod -R a-w .'");
    // The superuser can write there all the same, so the test also compares two listings.
    String listing = "ls -lAR --full-time mount";
    String before = shell.ok(listing);
    String start = "env TIDEMARK_LOGBOOKS=/dev/null/logbooks tidemark start ";
    assertThat(shell.ok(start + "--check mount/node.toml"))
        .contains("its logbook has no lasting place");

    try (var node = shell.start(start + "mount/node.toml")) {
      node.awaitOutput("its logbook has no lasting place");
      shell.eventually("tidemark put --dir c notes k v", "Committed");
      shell.ok("tidemark archive sync --dir c");

      assertThat(shell.ok("tidemark status --dir c"))
          .contains("a-1: its logbook has no lasting place");
      assertThat(shell.ok(listing)).isEqualTo(before);
    } finally {
      LocalCluster.delete(ConfigFile.read(folder.resolve("c/a-1/node.toml")).witness());
    }
  }
}
