package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.Await;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.client.Answer;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries, the tools that show what is slow, and calls that would kill a node. */
class ProceduresIT {
  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static TidemarkClient client;
  private static Shell shell;

  @BeforeAll
  static void start() throws IOException {
    Path jar = folder.resolve("workshop.jar");
    var _ = Vault.writeJar(jar, Workshop.class);
    cluster =
        LocalCluster.options()
            .voters(3)
            .small()
            .folder(folder.resolve("c"))
            .application(jar)
            .start();
    client = ApplicationUpgradeIT.connect(cluster.file());
    shell = new Shell(folder);
    shell.ok("tidemark cert issue --dir c north");
    shell.ok("tidemark cert issue --dir c eve --role auditor");
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  private static Write call(String procedure, String key) {
    return Write.call(procedure, new Workshop.Of(key));
  }

  private static List<String> dead() {
    return cluster.file().names().stream()
        .filter(node -> !cluster.process(node).isAlive())
        .toList();
  }

  @Test
  void aQueryReadsAnyVersionAndWritesNothing() throws IOException {
    var of = new Workshop.Of("asked");
    TxId first = client.write(call("raise", of.key())).id();
    TxId second = client.write(call("raise", of.key())).id();

    Answer now = client.query("count", of, View.LINEARIZABLE);
    assertThat(now.result(Long.class)).isEqualTo(2);
    assertThat(now.asOf()).isGreaterThanOrEqualTo(second);
    assertThat(client.query("count", of, View.at(first)).result(Long.class)).isEqualTo(1);
    assertThat(client.query("count", new Workshop.Of("absent"), View.CURRENT).declined()).isTrue();
    assertThatThrownBy(() -> client.query("raise", of, View.CURRENT))
        .hasMessageContaining("not a query");
    assertThatThrownBy(() -> client.query("dishonest", of, View.CURRENT))
        .hasMessageContaining("only read");
    assertThatThrownBy(() -> client.write(call("dishonest", of.key())))
        .hasMessageContaining("only read");
    assertThat(client.write(call("count", of.key())).result(Long.class)).isEqualTo(2);

    String json = "'{\"key\":\"asked\"}'";
    assertThat(shell.ok("tidemark query --dir c --as eve --json --view linearizable count " + json))
        .contains("\"result\":2");
    assertThat(
            shell.ok(
                "curl -sS --noproxy '*' --cacert c/certs/ca.pem --cert c/certs/eve.pem --key c/certs/eve.key -d %s '%s/v1/query/count?view=linearizable'"
                    .formatted(json, cluster.file().nodes().getFirst().url())))
        .contains("\"result\":2", "\"as_of\"");
  }

  @Test
  void aKeyThatIsFoughtOverIsNamedToThoseWhoMayReadIt() throws IOException {
    Stream.generate(() -> client.writeAsync(call("raise", "south/busy")))
        .limit(500)
        .toList()
        .forEach(CompletableFuture::join);
    shell.ok("tidemark transfer-leader --dir c");

    assertThat(shell.ok("tidemark hot --dir c --json").lines().findFirst().orElseThrow())
        .contains("\"table\":\"counts\"", "\"key\":\"south/busy\"", "\"procedures\":[\"raise\"]");
    assertThat(shell.ok("tidemark hot --dir c --as north")).doesNotContain("south");
    var metrics = new StringBuilder();
    for (var node : cluster.file().nodes()) {
      try (InputStream page = node.operations().resolve("/metrics").toURL().openStream()) {
        metrics.append(new String(page.readAllBytes(), StandardCharsets.UTF_8));
      }
    }
    for (String name : List.of("calls", "runs", "reruns")) {
      assertThat(metrics)
          .containsPattern("tidemark_procedure_" + name + "_total.procedure=\"raise\". [1-9]");
    }
  }

  @Test
  void anExceptionWhoseMessageCannotBeMadeKillsNoNode() {
    assertThatThrownBy(() -> client.write(call("mumble", "")))
        .isInstanceOfSatisfying(
            TidemarkException.class,
            e -> assertThat(e.code()).isEqualTo(ErrorCode.PROCEDURE_FAILED))
        .hasMessageContaining("Mumbled");
    assertThat(dead()).isEmpty();
  }

  @Test
  void aCallThatAsksForMoreThanTheHeapKillsNoNode() {
    assertThatThrownBy(() -> client.write(call("huge", "")))
        .isInstanceOfSatisfying(
            TidemarkException.class,
            e -> assertThat(e.code()).isEqualTo(ErrorCode.PROCEDURE_FAILED));
    assertThat(dead()).isEmpty();
  }

  /** It is compiled here, since a node rewrites no class that is on its class path. */
  @Test
  void aCallThatFillsTheHeapBitByBitKillsNoNode() throws IOException {
    Files.writeString(
        folder.resolve("Glutton.java"),
        """
        import io.tidemark.api.procedure.*;
        import java.util.*;

        public class Glutton implements Application {
          public String name() { return "glutton"; }
          public List<Table> tables() { return List.of(); }
          public List<Procedure<?>> procedures() {
            return List.of(new Procedure<>("eat", Boolean.class, (_, _) -> {
              List<byte[]> kept = new LinkedList<>();
              for (long n = Runtime.getRuntime().maxMemory() / 10_000; n >= 0; n--) {
                kept.add(new byte[10_000]);
              }
              return kept.size();
            }));
          }
        }
        """);
    Path services = Files.createDirectories(folder.resolve("META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), "Glutton");
    String tools = System.getProperty("java.home") + "/bin/";
    shell.ok(
        tools
            + "javac -proc:none -cp '"
            + System.getProperty("java.class.path")
            + "' Glutton.java");
    shell.ok(tools + "jar cf glutton.jar Glutton.class META-INF");
    shell.ok("tidemark app deploy --dir c glutton.jar");

    assertThatThrownBy(() -> client.write(Write.call("eat", true)))
        .hasMessageFindingMatch("OutOfMemoryError|time limit|took much of a node's memory");

    assertThat(client.write(call("raise", "after")).result(Long.class)).isOne();
    assertThat(dead()).isEmpty();
  }

  @Test
  void aLargeWriteThatOnlyMetACrashIsResent() throws IOException {
    Write unlucky = call("unlucky", folder.resolve("crashed").toString());

    assertThat(client.write(unlucky).result(Long.class)).isOne();

    // The resend may be answered while the first process is still ending.
    Await.until("a node to die", Duration.ofMinutes(1), () -> !dead().isEmpty());
    assertThat(dead()).hasSize(1);
    cluster.start(dead());
    cluster.nodes().awaitHealthy(cluster.file().names());
  }

  @Test
  void aCallThatKilledOneNodeIsTriedOnNoOtherAlsoAfterItsRestart() throws IOException {
    Write hog = call("hog", "");
    assertThatThrownBy(() -> client.write(hog)).isInstanceOf(TidemarkException.class);
    // The call may run out of time just before it ends its node.
    Await.until("a node to die", Duration.ofMinutes(1), () -> !dead().isEmpty());
    assertThat(dead()).hasSize(1);

    cluster.start(dead());
    cluster.nodes().awaitHealthy(cluster.file().names());
    assertThatThrownBy(() -> client.write(hog))
        .hasMessageContaining("took much of a node's memory");
    assertThat(dead()).isEmpty();
  }
}
