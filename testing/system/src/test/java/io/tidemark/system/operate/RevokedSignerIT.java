package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Json;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node has signed files that the folder never saw, and is then revoked. */
class RevokedSignerIT {
  @TempDir static Path folder;
  private static Shell shell;

  @BeforeAll
  static void revokeASigner() throws IOException {
    shell = new Shell(folder);
    try (var cluster =
        LocalCluster.options()
            .folder(folder.resolve("c"))
            .voters(3)
            .small()
            .archiveInFolder(null)
            .start()) {
      String signer = " --dir c --timeout 100 --node " + cluster.file().names().getLast();
      String other = " --dir c --timeout 100 --node " + cluster.file().names().getFirst();
      shell.ok("tidemark archive sync --wait 200" + other);
      shell.ok("tidemark init --dir spare --from c");
      shell.ok("tidemark export extract" + signer);
      String saved = shell.ok("tidemark backup --json saved" + signer);
      String serial = Json.MAPPER.readTree(saved).at("/signed/certificate").asText();
      shell.eventually(
          "sh -c 'tidemark cert revoke --dir c --force --serial %s && echo SUCCEEDED'"
              .formatted(serial),
          "SUCCEEDED");
      // Release 0.3.0 listed a revocation in the folder, and had no such file.
      Files.delete(folder.resolve("c/certs/signatures"));
      shell.ok("sh -c 'mkdir untold && tar -C c -c certs cluster.json | tar -C untold -x'");
      shell.ok("tidemark init --dir heir --from c --no-archive");
      shell.ok("tidemark init --dir renewed --from c --no-archive --new-authority");
      shell.eventually(
          "sh -c 'tidemark status --dir c; cat c/certs/signatures'", "revoked " + serial);
    }
  }

  @Test
  void aRevocationThatTheFolderHadListedBeforeCounts() throws IOException {
    assertThat(shell.run("tidemark backup --check --authority c/certs/ca.pem saved").output())
        .contains("was revoked before");
    assertThat(shell.run("tidemark export --check --authority c/certs/ca.pem extract").output())
        .contains("signer is revoked")
        .doesNotContain("damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"untold", "heir", "renewed"})
  void aListedRevocationCountsBeforeAnyStatusAndInTheFoldersThatAreMadeThen(String cluster)
      throws IOException {
    String check = "tidemark backup --check --authority %s/certs/ca.pem saved".formatted(cluster);
    assertThat(shell.run(check).output()).contains("was revoked before");
  }

  @Test
  void aSpareFolderLearnsOfItFromTheArchive() throws IOException {
    assertThat(shell.run("tidemark restore --rehearsal saved spare/east-1/node.toml").output())
        .contains("was revoked before");
  }
}
