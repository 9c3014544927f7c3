package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.grpc.StatusException;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Json;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A rehearsal beside the real cluster, with one node that was restored and one that joined. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RehearsalIT {
  private static final String REFUSAL = "rehearsal of a restore";

  private final List<Shell.Job> nodes = new ArrayList<>();
  private Path folder;
  private Shell shell;
  private LocalCluster real;
  private Inventory drill;

  /** The real cluster committed it after the restored point. */
  private String lateId;

  @BeforeAll
  void rehearse(@TempDir Path temporary) throws IOException {
    folder = temporary;
    shell = new Shell(folder);
    URI archive = URI.create("file://" + folder.resolve("archive"));
    real =
        LocalCluster.options()
            .folder(folder.resolve("real"))
            .voters(1)
            .small()
            .archive(archive, null)
            .start();
    shell.ok("tidemark cert issue --dir real --role member north");
    shell.ok("tidemark cert issue --dir real --role auditor eve");
    shell.ok("tidemark put --dir real notes k early");
    shell.ok("tidemark backup --dir real saved");
    lateId =
        Json.MAPPER
            .readTree(shell.ok("tidemark put --dir real --json notes k late"))
            .get("txid")
            .asText();

    int port = Ports.find(6);
    shell.ok("tidemark init --dir drill --from real --memory 256MiB east=127.0.0.1:" + port);
    shell.ok("tidemark restore --rehearsal saved drill/east-1/node.toml");
    start("east-1");
    shell.eventually("tidemark status --dir drill --json", "\"writable\":true");
    shell.ok("tidemark member add --dir drill west-1 west=127.0.0.1:" + (port + 3));
    start("west-1");
    shell.eventually("tidemark get --dir drill --node west-1 notes k", "early");
    drill = Inventory.read(folder.resolve("drill"));
  }

  @AfterAll
  void stop() throws IOException {
    nodes.forEach(Shell.Job::close);
    real.close();
    for (String node : drill.names()) {
      LocalCluster.delete(
          ConfigFile.read(folder.resolve("drill/" + node + "/node.toml")).witness());
    }
  }

  @Test
  void everyNodeServesAuditorsAndNoBankAndSaysSo() throws IOException {
    for (Inventory.Node node : drill.nodes()) {
      assertThat(curl("north", node.url() + "/v1/kv/notes/north/k -X PUT -d v"))
          .contains(" 503", REFUSAL);
      assertThat(curl("north", node.url() + "/v1/status")).contains(" 503", REFUSAL);
      assertThat(curl("eve", node.url() + "/v1/kv/notes/k")).contains(" 200");
      assertThat(curl("eve", node.operations() + "/readyz")).contains(" 503", REFUSAL);
    }
    assertThat(shell.run(as("north", "put --timeout 3 notes north/k v", drill.nodes())).output())
        .contains("UNAVAILABLE", REFUSAL);
    assertThat(shell.ok("tidemark status --dir drill")).contains("REHEARSAL");
    assertThat(shell.ok("tidemark status --dir real --json")).contains("\"rehearsal\":false");
  }

  @Test
  void aCommandThatListsBothSitesKeepsToTheRealOne() throws IOException {
    List<Inventory.Node> both = List.of(drill.node("east-1"), real.file().nodes().getFirst());

    assertThat(shell.ok(as("admin", "tx " + lateId, both))).contains("Committed");
    shell.ok(as("admin", "put notes both v", both));
    assertThat(shell.ok("tidemark get --dir real notes both")).contains("v");
  }

  @Test
  void aVisitCallsNoRealCommitLostAndLeavesTheHeadsAsTheyAre() throws IOException {
    shell.ok(as("admin", "put --heads kept notes visit real", real.file().nodes()));
    String before = Files.readString(folder.resolve("kept"));

    assertThat(shell.ok(as("admin", "put --heads kept notes visit trial", drill.nodes())))
        .doesNotContain("warning");
    assertThat(shell.run(as("admin", "tx --heads kept " + lateId, drill.nodes())).output())
        .contains("NOT_FOUND", REFUSAL);
    assertThat(folder.resolve("kept")).hasContent(before);

    URI url = drill.node("east-1").url();
    assertThat(curl("admin", url + "/v1/kv/notes/k -i"))
        .doesNotContainIgnoringCase("tidemark-head");
    String head =
        before
            .lines()
            .filter(line -> line.startsWith("head "))
            .findFirst()
            .orElseThrow()
            .substring(5);
    assertThat(curl("admin", url + "/v1/kv/notes/k -H 'Tidemark-Head: " + head + "'"))
        .contains(" 503", REFUSAL);
  }

  @Test
  void aSessionThatDoesNotReadThePurposeIsNotGreeted() throws IOException {
    try (var admin = new Nodes(() -> drill)) {
      Duration patience = Duration.ofMinutes(1);
      var session =
          TidemarkGrpc.newBlockingV2Stub(admin.stub("west-1", patience).getChannel())
              .withDeadlineAfter(patience)
              .session();

      assertThatExceptionOfType(StatusException.class)
          .isThrownBy(session::read)
          .withMessageContaining("UNAVAILABLE")
          .withMessageContaining("0.5.0");
    }
  }

  @Test
  void aBackupOfARehearsalCannotTakeOver() throws IOException {
    shell.ok("tidemark backup --dir drill rehearsed");
    shell.ok(
        "tidemark init --dir next --from drill --memory 256MiB east=127.0.0.1:" + Ports.find(3));

    Shell.Result refused =
        shell.run(
            "tidemark restore --take-over --old-nodes-stopped rehearsed next/east-1/node.toml");

    assertThat(refused.output()).contains("of a rehearsal");
    assertThat(refused.exitCode()).isNotZero();
    shell.ok("tidemark put --dir real notes still real");
  }

  private void start(String node) throws IOException {
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start drill/" + node + "/node.toml"));
  }

  private static String as(String identity, String verb, List<Inventory.Node> addresses) {
    return "tidemark %s --url %s --ca real/certs/ca.pem --cert real/certs/%3$s.pem --key real/certs/%3$s.key"
        .formatted(
            verb,
            String.join(",", addresses.stream().map(node -> node.url().toString()).toList()),
            identity);
  }

  private String curl(String identity, String rest) throws IOException {
    return shell.ok(
        "curl -sS -w ' %%{http_code}' --cacert real/certs/ca.pem --cert real/certs/%1$s.pem --key real/certs/%1$s.key %2$s"
            .formatted(identity, rest));
  }
}
