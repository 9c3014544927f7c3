package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A copy of the archive lags, and the folder at hand has not seen how far the archive went. */
@Timeout(400)
class RestoreFromCopyIT {
  @Test
  void aTakeOverFromItsEndLeavesNothingBehindThatTheArchiveHas(@TempDir Path folder)
      throws IOException {
    var shell = new Shell(folder);
    try (var _ =
        LocalCluster.options()
            .folder(folder.resolve("old"))
            .voters(1)
            .small()
            .archive(folder.resolve("archive").toUri(), null)
            .start()) {
      shell.ok("tidemark put --dir old notes k first");
      shell.ok("tidemark archive sync --dir old --wait 200");
      for (String cluster : new String[] {"real", "rehearsal"}) {
        shell.ok(
            "tidemark init --dir %s --from old east=127.0.0.1:%d"
                .formatted(cluster, Ports.find(3)));
      }
      for (String place : new String[] {"renamed", "copy"}) {
        shell.ok(
            "tidemark init --dir to-%s --from old --archive %s east=127.0.0.1:%d"
                .formatted(place, folder.resolve(place).toUri(), Ports.find(3)));
      }
      shell.eventually("sh -c 'rm -rf copy; cp -r archive copy && echo COPIED'", "COPIED");
      shell.ok("tidemark put --dir old notes k second");
      shell.ok("tidemark archive sync --dir old --wait 200");
    }
    String restore = "tidemark restore %s/east-1/node.toml --archive %s";
    String takeOver = " --take-over --old-nodes-stopped";

    assertThat(
            shell.ok(
                restore.formatted("rehearsal", folder.resolve("copy").toUri()) + " --rehearsal"))
        .contains("is LOST");
    var refused = shell.run(restore.formatted("real", folder.resolve("copy").toUri()) + takeOver);
    assertThat(refused.exitCode()).as(refused.output()).isOne();
    assertThat(refused.output()).contains("is LOST", "is refused", "--give-up");

    shell.ok("mv archive renamed");
    assertThat(
            shell
                .run(
                    restore.formatted("to-renamed", folder.resolve("copy").toUri())
                        + takeOver
                        + " --old-archive-lost")
                .output())
        .as("with the archive under the new cluster's own URL")
        .contains("is LOST", "is refused", "--give-up");
    shell.ok("mv renamed archive");

    shell.ok("cp -r archive sound");
    // A link to itself cannot be read, even by root.
    shell.ok("find archive -path '*/log*' -type f -exec sh -c 'rm $0; ln -s $PWD/$0 $0' {} ';'");
    String fromCopy = restore.formatted("to-copy", folder.resolve("copy").toUri()) + takeOver;
    assertThat(shell.run(fromCopy).exitCode()).as("beside an unreadable archive").isOne();
    assertThat(shell.ok(fromCopy + " --old-archive-lost")).contains("taken the archive over");

    shell.ok("sh -c 'rm -r archive; mv sound archive'");
    assertThat(shell.ok(restore.formatted("real", folder.resolve("archive").toUri()) + takeOver))
        .contains("taken the archive over")
        .doesNotContain("LOST");
  }
}
