package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Inventory;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Jars and addresses reach the nodes through the cluster. The nodes run from the folder {@code c},
 * and all commands from a copy of it, {@code admin}, so no running node's file ever changes.
 */
class NoFilesCopiedIT {
  private static final String MINT = "mint '{\"from\": 0, \"count\": 3}'";

  private final Map<String, Shell.Job> nodes = new HashMap<>();
  @TempDir Path folder;
  private Shell shell;

  @BeforeEach
  void openShell() {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopNodes() throws IOException {
    nodes.values().forEach(Shell.Job::close);
    for (String node : nodes.keySet()) {
      LocalCluster.delete(ConfigFile.read(folder.resolve(node + "/node.toml")).witness());
    }
  }

  @Test
  void aDeployedJarAndANewMemberReachEveryNodeAndARestoreBringsTheJar() throws IOException {
    int port = Ports.find(15);
    String archive = Files.createDirectory(folder.resolve("archive")).toUri().toString();
    shell.ok(
        "tidemark init --dir c --memory 128MiB --archive %s a=%s,%s,%s"
            .formatted(archive, at(port), at(port + 3), at(port + 6)));
    shell.ok("cp -a c admin");
    start("c/a-1", "c/a-2", "c/a-3");
    shell.eventually("tidemark status --dir admin", "1 more failure");

    String version = Vault.writeJar(folder.resolve("vault.jar"), Vault.class);
    shell.ok("tidemark cert issue --dir admin ops --role operator");
    Files.writeString(folder.resolve("broken.jar"), "text");
    assertThat(shell.run("tidemark app deploy --dir admin --as ops vault.jar").output())
        .contains("only an admin may supply a jar");
    assertThat(shell.run("tidemark app deploy --dir admin broken.jar").output())
        .contains("broken.jar is not a jar");
    nodes.get("c/a-3").close();
    assertThat(shell.ok("tidemark app deploy --dir admin --timeout 60 vault.jar"))
        .contains(version);
    assertThat(shell.ok("tidemark call --dir admin " + MINT)).contains("first");

    // The node that is down misses both changes, and comes back to a leader that it never knew.
    shell.ok("tidemark member add --dir admin b-1 b=" + at(port + 9));
    start("admin/b-1");
    awaitGold("admin", "b-1");
    shell.eventually("tidemark member promote --dir admin b-1", "b-1 votes");
    shell.eventually("tidemark transfer-leader --dir admin b-1", "b-1 leads now");
    start("c/a-3");
    awaitGold("admin", "a-3");
    assertThat(Inventory.read(folder.resolve("c")).names()).doesNotContain("b-1");

    shell.ok("tidemark archive sync --dir admin");
    nodes.values().forEach(Shell.Job::close);
    shell.ok("tidemark init --dir r --from admin --memory 128MiB z=" + at(port + 12));
    shell.ok("tidemark restore --rehearsal --archive %s r/z-1/node.toml".formatted(archive));
    start("r/z-1");
    awaitGold("r", "z-1");
    assertThat(shell.run("tidemark status --dir r").output())
        .contains("z-1")
        .doesNotContain("b-1 ");

    shell.ok("tidemark app remove --dir r vault");
    assertThat(shell.run("tidemark call --dir r " + MINT).output()).contains("no procedure");
  }

  /** Only a node that has the jar can read the application's table. */
  private void awaitGold(String dir, String node) {
    shell.eventually(
        "tidemark scan --dir %s --node %s --view linearizable --json gold".formatted(dir, node),
        "\"key\"");
  }

  private void start(String... folders) throws IOException {
    for (String node : folders) {
      nodes.put(node, shell.start(Shell.PATIENTLY + "tidemark start " + node + "/node.toml"));
    }
  }

  private static String at(int port) {
    return "127.0.0.1:" + port;
  }
}
