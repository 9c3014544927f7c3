package io.tidemark.system.front;

import static io.tidemark.system.front.HeadsIT.SIGNED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Inventory;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.operate.TakeOver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a restored cluster says of commits that it lacks. It shares an authority with its parent, so
 * each can verify the other's heads.
 */
@Timeout(400)
class RestoredHeadsIT {
  private final Shell shell;

  RestoredHeadsIT(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void deleteWitnesses() throws IOException {
    for (String node : List.of("live-1", "copy-1")) {
      LocalCluster.delete(NodeConfig.defaultWitness(inventory("live").cluster(), node));
    }
  }

  @Test
  void aCommandFollowsARestoreAndReturnsAndNeitherClusterStopsAtTheOthersHead() throws IOException {
    shell.ok("tidemark init --dir live live=127.0.0.1:" + Ports.find(3));
    try (var _ = shell.start("tidemark start live/live-1/node.toml")) {
      awaitWrites("live");
      String kept = put("live", "early").split(" ", 2)[0];
      shell.ok("tidemark backup --dir live saved");
      String lost = put("live", "late").split(" ", 2)[0];

      shell.ok("tidemark init --dir copy --from live copy=127.0.0.1:" + Ports.find(3));
      TakeOver.acceptingLosses(shell, "tidemark restore saved copy/copy-1/node.toml");
      try (var _ = shell.start("tidemark start copy/copy-1/node.toml")) {
        awaitWrites("copy");
        assertThat(shell.ok("tidemark tx --dir copy --heads early " + kept))
            .contains("another history", kept + " Committed")
            .doesNotContain("LOST");
        assertThat(put("copy", "late")).contains("another history", "is LOST");
        assertThat(put("copy", "late")).doesNotContain("warning");

        assertThat(putShowing("copy", signedHead("live"))).isEqualTo("LOST");
        assertThat(putShowing("live", signedHead("copy"))).isEqualTo("LOST");
        put("copy", "late");
      }
      assertThat(shell.ok("tidemark tx --dir live --heads late " + lost))
          .contains(lost + " Committed")
          .doesNotContain("LOST");
      assertThat(put("live", "late")).doesNotContain("warning");
    }
  }

  @Test
  void aRestoreOfOneSideOfAnUnnoticedForkCallsTheOtherSidesCommitLostToACallerWithoutHeads()
      throws IOException {
    shell.ok(
        "tidemark init --dir live --own-disk --archive file://%s/archive live=127.0.0.1:%d"
            .formatted(shell.folder(), Ports.find(3)));
    String paid = forkAndBackUpTheSideThatLacksACommit();

    shell.ok("tidemark init --dir copy --from live copy=127.0.0.1:" + Ports.find(3));
    TakeOver.acceptingLosses(shell, "tidemark restore saved copy/copy-1/node.toml");
    try (var _ = shell.start("tidemark start copy/copy-1/node.toml")) {
      awaitWrites("copy");
      assertThat(curl("copy", "", "/v1/tx/" + paid).text("error")).isEqualTo("LOST");
    }
  }

  /** Sets the machine and its archive back to an image. Returns the ID that was displaced. */
  private String forkAndBackUpTheSideThatLacksACommit() throws IOException {
    String paid;
    try (var node = shell.start("tidemark start live/live-1/node.toml")) {
      shell.eventually("tidemark archive sync --dir live --no-heads", "through");
      shell.ok(
          "sh -c 'kill -STOP %d; tar cSf image.tar live/live-1/data archive; kill -CONT %1$d'"
              .formatted(node.process().pid()));
      paid = put("live", "paid").split(" ", 2)[0];
    }
    shell.ok("rm -r live/live-1/data archive .logbooks");
    shell.ok("tar xf image.tar --exclude 'born-*'");
    deleteWitnesses();
    try (var _ = shell.start("tidemark start live/live-1/node.toml")) {
      awaitWrites("live");
      shell.ok("tidemark backup --dir live saved");
    }
    return paid;
  }

  private void awaitWrites(String cluster) {
    shell.eventually("tidemark put notes first x --dir " + cluster, " Committed\n");
  }

  private String put(String cluster, String headFile) throws IOException {
    return shell.ok("tidemark put notes k v --dir %s --heads %s".formatted(cluster, headFile));
  }

  private String signedHead(String cluster) throws IOException {
    return Https.encode(curl(cluster, "", "/v1/head").text("note"));
  }

  /** Returns the write's error code. */
  private String putShowing(String cluster, String head) throws IOException {
    String options = "-X PUT -d v -H '%s: %s'".formatted(SIGNED, head);
    return curl(cluster, options, "/v1/kv/notes/k").text("error");
  }

  private Https.Answer curl(String cluster, String options, String target) throws IOException {
    Inventory file = inventory(cluster);
    String command =
        "curl -sS --cacert '%s' --cert '%s' --key '%s' %s %s%s"
            .formatted(
                file.ca(),
                file.admin().cert(),
                file.admin().key(),
                options,
                file.nodes().getFirst().url(),
                target);
    return new Https.Answer(200, shell.ok(command));
  }

  private Inventory inventory(String cluster) throws IOException {
    return Inventory.read(shell.folder().resolve(cluster));
  }
}
