package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's first day, as docs/operations.md describes it. */
class OperateIT {
  private final List<Shell.Job> nodes = new ArrayList<>();
  @TempDir Path folder;

  @AfterEach
  void stopNodes() throws IOException {
    nodes.forEach(Shell.Job::close);
    ClusterFile cluster = ClusterFile.read(folder.resolve("c"));
    for (String name : cluster.names()) {
      LocalCluster.delete(NodeConfig.defaultWitness(cluster.cluster(), name));
    }
  }

  @Test
  void aClusterIsCreatedItsCertificatesChangeAndAMachineIsReplaced() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(12);
    shell.ok(
        "tidemark init --dir c --memory 128MiB a=127.0.0.1:%d,127.0.0.1:%d b=127.0.0.1:%d"
            .formatted(port, port + 3, port + 6));
    shell.ok("cp -r c pristine");
    for (String node : List.of("a-1", "a-2", "b-1")) {
      nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/" + node + "/node.toml"));
    }
    shell.eventually("tidemark put --dir c notes bank/k v", "Committed");

    assertThat(ClusterFolder.wasFounded(folder.resolve("pristine/b-1/node.toml"))).isFalse();
    shell.eventually("tidemark status --dir pristine", "1 more failure");
    assertThat(ClusterFolder.wasFounded(folder.resolve("pristine/b-1/node.toml")))
        .as("the office's copy")
        .isTrue();

    shell.ok("tidemark cert issue --dir c bank");
    Files.copy(folder.resolve("c/certs/bank.pem"), folder.resolve("old.pem"));
    Files.copy(folder.resolve("c/certs/bank.key"), folder.resolve("old.key"));
    String read =
        "curl -sS --cacert c/certs/ca.pem --cert %1$s.pem --key %1$s.key https://127.0.0.1:%2$d/v1/kv/notes/bank%%2Fk";
    shell.eventually(read.formatted("old", port), "\"value\"");
    shell.ok(adviceIn(shell.ok("tidemark cert rotate --dir c bank")));
    shell.eventually(read.formatted("old", port), "revoked");
    shell.eventually(read.formatted("c/certs/bank", port), "\"value\"");

    assertThat(shell.run("tidemark cert revoke --dir c --name bnak").output())
        .contains("did not issue bnak");

    // A node's old certificate can be revoked only once the node has taken up the new one.
    shell.copyWithoutData("c", "office");
    String retire = adviceIn(shell.ok("tidemark cert rotate --dir office a-1"));
    assertThat(shell.run(retire).output()).contains("a-1 still uses this certificate");
    shell.ok("cp office/a-1/node.key office/a-1/node.pem c/a-1/");
    shell.eventually(retire, "revoked at");
    assertThat(shell.ok("env TIDEMARK_DIR=office tidemark cert list"))
        .containsPattern("bank +member .* revoked")
        .containsPattern("a-1 +node .* revoked")
        .containsPattern("a-1 +node .* current");

    assertThat(shell.run("tidemark replace --dir c a-2 127.0.0.1:" + (port + 9)).output())
        .contains("a-2 is running");
    assertThat(shell.run("tidemark start c/a-2/node.toml").output().lines().toList().getLast())
        .startsWith("tidemark: the data folder");
    // The lost machine never got this one, so it holds the one before.
    String held = ClusterFolder.open(folder.resolve("c")).serial("b-1");
    shell.ok("tidemark cert rotate --dir c b-1");
    nodes.getLast().close();
    LocalCluster.delete(folder.resolve("c/b-1/data"));
    shell.ok("tidemark replace --dir c b-1 127.0.0.1:" + (port + 9));
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/b-1/node.toml"));
    shell.eventually(read.formatted("c/certs/bank", port + 9), "\"value\"");
    shell.ok("tidemark compare --dir c");
    shell.eventually("tidemark scan --dir c sys.revoked", held);

    // A second administrator takes over from the first.
    shell.ok("tidemark cert issue --dir c boss --role admin");
    shell.ok("tidemark cert revoke --dir c --as boss --name admin");
    shell.eventually("tidemark cert revoke --dir c --name nobody --force", "admin is revoked");
    shell.ok("tidemark cert revoke --dir c --as boss --name bank");
    shell.ok("tidemark cert revoke --dir c --as boss --serial abc123 --force");
    shell.ok("tidemark init --dir successor --from c");
    assertThat(Files.readAllLines(folder.resolve("successor/a-1/revoked")))
        .as("what a restore revokes, however old the backup")
        .contains("name/bank", "abc123");
    for (String verb : List.of("status", "put notes k late", "cert revoke --name late --force")) {
      var refused = shell.run("tidemark " + verb + " --dir successor --as boss");
      assertThat(refused.exitCode()).as(verb).isNotZero();
      assertThat(refused.output())
          .as(verb)
          .contains("left over from before the cluster was restored");
    }
    assertThat(ClusterFolder.wasFounded(folder.resolve("successor/a-1/node.toml"))).isFalse();
    shell.ok("tidemark member add --dir c --as boss b-2 b=127.0.0.1:" + (port + 6));
    shell.ok("tidemark replace --dir c --as boss b-2 127.0.0.1:" + (port + 6));

    assertThat(shell.ok("tidemark init --dir voters --from c")).contains("b-2 did not vote");
    assertThat(folder.resolve("voters/a-1/node.toml"))
        .content()
        .contains("b-1")
        .doesNotContain("b-2");
  }

  @Test
  void mistakesAreNamedAndChangeNothing() throws IOException {
    var shell = new Shell(folder);
    assertThat(shell.run("tidemark init --dir c a=127.0.0.1,127.0.0.1").output())
        .contains("two nodes would use port 7400");
    assertThat(shell.run("tidemark init --dir c a=localhost,db2").output())
        .contains("cannot reach a node on loopback");
    assertThat(shell.run("tidemark init --dir c --data /srv/tm a=db1,db1:7500").output())
        .contains("put {node} in --data");
    shell.ok("tidemark init --dir c a=127.0.0.1");
    shell.ok("tidemark init --dir far a=db1");
    assertThat(folder.resolve("far/a-1/node.toml"))
        .content()
        .contains("data = \"/var/lib/tidemark/a-1\"");
    shell.ok("cp far/certs/admin.pem c/certs/far.pem");
    assertThat(shell.run("tidemark status --dir c --as far").output()).contains("not signed by");
    assertThat(shell.ok("tidemark --version")).isEqualTo(shell.ok("tidemark version"));
    assertThat(shell.run("tidemark init --dir c a=127.0.0.1").output())
        .contains("holds a cluster already");
    assertThat(shell.run("tidemark demo --dir c").output()).contains("a cluster that init made");
    assertThat(shell.run("tidemark cert issue --dir c ca").output()).contains("exists");
    Path config = folder.resolve("c/a-1/node.toml");
    Files.writeString(folder.resolve("findmnt"), "#!/bin/sh\necho rw,noexec\n");
    shell.ok("chmod +x findmnt");
    assertThat(shell.run("env PATH=\"$PWD:$PATH\" tidemark start " + config).output())
        .contains("Set TMPDIR");
    try (var other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String taken = "127.0.0.1:" + other.getLocalPort();
      Files.writeString(config, Files.readString(config).replace("127.0.0.1:7400", taken));
      assertThat(shell.run("tidemark start " + config).output())
          .contains("tidemark: cannot listen on " + taken + ", which is 'listen.client'");
    }
    Files.writeString(config, Files.readString(config).replace("log_disk", "memroy"));
    Shell.Result start = shell.run("tidemark start " + config);
    assertThat(start.exitCode()).isEqualTo(2);
    assertThat(start.output()).contains("'budget.memroy' is unknown");
  }

  /** The command that a rotation ends with. A warning about the audit trail may follow it. */
  private static String adviceIn(String output) {
    return output.lines().filter(line -> line.startsWith("  tidemark ")).findFirst().orElseThrow();
  }
}
