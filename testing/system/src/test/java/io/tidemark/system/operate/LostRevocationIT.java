package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only disk that is left for `recover` is older than a revocation. */
class LostRevocationIT {
  private static final List<String> WIPED = List.of("east-1", "central-1");

  @TempDir Path folder;

  @Test
  void whoeverTheFolderHasRevokedStaysShutOut() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start()) {
      List<String> all = cluster.file().names();
      shell.ok("tidemark cert issue --dir c leaver");
      cluster.powerOff("west-1");
      cluster.nodes().awaitLeader(WIPED);
      shell.eventually("tidemark cert revoke --dir c --name leaver", "revoked at");
      String west = cluster.folder().serial("west-1");
      shell.eventually("tidemark cert revoke --dir c --serial " + west, "revoked at");
      for (String node : WIPED) {
        cluster.powerOff(node);
        LocalCluster.delete(Path.of(cluster.file().node(node).data()));
      }
      cluster.start(all);
      for (String node : all) {
        Await.until(
            "the roll call of " + node,
            Duration.ofMinutes(1),
            () -> cluster.nodes().awaitStatus(node).getLimitedBy().contains("empty or damaged"));
      }

      assertThat(shell.ok("tidemark recover --dir c --accept-risk " + String.join(" ", all)))
          .contains(
              "revocation of name/leaver",
              "west-1 uses a certificate that this folder has revoked");

      for (String node : all) {
        assertThat(shell.run("tidemark status --dir c --as leaver --node " + node).output())
            .contains("leaver is revoked");
      }
      assertThat(shell.ok("tidemark scan --dir c sys.revoked --view linearizable"))
          .contains("name/leaver")
          .doesNotContain(west);
    }
  }
}
