package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The upgrade of a cluster that release 0.4.0 restored, which may be production. */
@Timeout(900)
class RestoredUpgradeIT {
  private static final String WRITABLE = "\"writable\":true";

  @TempDir Path folder;

  @AfterEach
  void deleteWitnesses() throws IOException {
    for (String cluster : List.of("old", "new")) {
      Path file = folder.resolve(cluster + "/east-1/node.toml");
      if (Files.exists(file)) {
        LocalCluster.delete(ConfigFile.read(file).witness());
      }
    }
  }

  @Test
  void itIsRefusedUntilTheClusterHasTakenOverAndThenServesBanks(@TempDir Path scratch)
      throws IOException {
    String previous = "'" + PreviousRelease.FOURTH.install(scratch).resolve("bin/tidemark") + "' ";
    var shell = new Shell(folder);
    String archive = "file://" + Files.createDirectory(folder.resolve("archive"));
    int port = Ports.find(6);
    shell.ok(
        previous
            + "init --dir old --memory 128MiB --own-disk --archive %s east=127.0.0.1:%d"
                .formatted(archive, port));
    shell.ok(previous + "cert issue --dir old --role member north");
    try (var _ = shell.start(Shell.PATIENTLY + previous + "start old/east-1/node.toml")) {
      shell.eventually(previous + "status --dir old --json", WRITABLE);
      shell.ok(previous + "archive sync --dir old");
    }
    shell.ok(previous + "init --dir new --from old --memory 128MiB east=127.0.0.1:" + (port + 3));
    shell.ok(previous + "restore --archive %s new/east-1/node.toml".formatted(archive));
    String start = "start new/east-1/node.toml";
    shell.ok("mv archive unmounted");
    try (var refused = shell.start("tidemark " + start)) {
      refused.awaitOutput("cannot see whether the cluster has taken its archive over");
      assertThat(refused.finish().exitCode()).isNotZero();
    }
    shell.ok("mv unmounted archive");
    try (var _ = shell.start(Shell.PATIENTLY + previous + start)) {
      shell.eventually(previous + "put --dir new --as north notes north/k paid", "Committed");
    }

    try (var refused = shell.start("tidemark " + start)) {
      refused.awaitOutput("start it under 0.4.0, run 'tidemark archive take-over'");
      assertThat(refused.finish().exitCode()).isEqualTo(2);
    }

    try (var _ = shell.start(Shell.PATIENTLY + previous + start)) {
      shell.eventually(previous + "status --dir new --json", WRITABLE);
      shell.ok(previous + "archive take-over --dir new --old-nodes-stopped --timeout 100");
      shell.ok(previous + "archive sync --dir new");
    }
    try (var _ = shell.start(Shell.PATIENTLY + "tidemark " + start)) {
      shell.eventually("tidemark get --dir new --as north notes north/k", "paid");
      shell.ok("tidemark put --dir new --as north notes north/k again");
    }
  }
}
