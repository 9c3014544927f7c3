package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.Await;
import io.tidemark.api.TxId;
import io.tidemark.client.Feed;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's upgrade, and the way back, while a client writes. */
class ApplicationUpgradeIT {
  private static final int BARS = 2_000;

  @TempDir Path folder;

  @Test
  void oneVersionRunsAtATimeAndItsIndexIsRight() throws IOException {
    var shell = new Shell(folder);
    Path jar = folder.resolve("vault.jar");
    String first = Vault.writeJar(jar, Vault.class);
    var options = LocalCluster.options().voters(3).small().folder(folder.resolve("c"));
    try (LocalCluster cluster = options.application(jar).start();
        TidemarkClient client = connect(cluster.file())) {
      String second = Vault.writeJar(jar, Vault.Second.class); // Over the running nodes' jar.
      client.write(Write.call("mint", new Vault.Bars(0, BARS)));
      var stop = new AtomicBoolean();
      CompletableFuture<List<String>> ranBy =
          CompletableFuture.supplyAsync(() -> mint(client, stop));

      restart(cluster, "west-1");
      shell.ok("tidemark transfer-leader --dir c west-1");
      assertThat(shell.ok("tidemark app list --dir c"))
          .containsPattern(first + " +active")
          .containsPattern(second + " +inactive +west-1 +west-1");

      // Sooner than the restarts would, from a leader that lacks the version and so hands over.
      shell.ok("tidemark transfer-leader --dir c east-1");
      shell.ok("tidemark app activate --dir c " + second.substring(0, 12));
      assertIndexed(client);
      shell.ok("tidemark app activate --dir c " + first);
      assertIndexed(client);

      restart(cluster, "central-1");
      restart(cluster, "east-1");
      shell.eventually("tidemark status --dir c", second.substring(0, 12) + " is active");
      assertIndexed(client);

      stop.set(true);
      List<String> versions = ranBy.join();
      assertThat(changes(versions)).containsExactly("first", "second", "first", "second");
      assertThat(count(client)).isEqualTo(BARS + versions.size());
      assertThat(shell.run("tidemark put --dir c gold k forged").exitCode()).isNotZero();
      assertThat(shell.run("tidemark app activate --dir c abc").output())
          .contains("no running node");
      assertThat(shell.ok("tidemark history --dir c sys.set.applications vault")).contains(second);
    }
  }

  /** It has no row on the nodes, as when all of them have been retired. */
  @Test
  void aRecordTableThatAVersionLeftOutStillHasItsFeed() throws Exception {
    var shell = new Shell(folder);
    Path jar = folder.resolve("diary.jar");
    String first = Vault.writeJar(jar, Diary.class);
    var options = LocalCluster.options().voters(1).small().folder(folder.resolve("c"));
    try (LocalCluster cluster = options.application(jar).start();
        TidemarkClient client = connect(cluster.file())) {
      shell.eventually("tidemark status --dir c", first.substring(0, 12) + " is active");
      String second = Vault.writeJar(jar, Diary.Second.class);
      restart(cluster, cluster.file().names().getFirst());
      shell.eventually("tidemark status --dir c", second.substring(0, 12) + " is active");

      TxId now = client.version(View.LINEARIZABLE);
      try (Feed left = client.feed(TxId.ZERO, List.of("diary.notes"));
          Feed mistyped = client.feed(TxId.ZERO, List.of("diary.note"))) {
        while (left.position().compareTo(now) < 0) {
          assertThat(left.poll(Duration.ofSeconds(1))).isEmpty();
        }
        assertThatThrownBy(() -> mistyped.poll(Duration.ofMinutes(1)))
            .hasMessageContaining("there is no table");
      }
    }
  }

  @Test
  void aRowThatWasPutBeforeItsTableBecameARecordIsRestated() throws Exception {
    assertThat(receiptOfANote(Diary.Early.class, Diary.class)).containsExactly("old, restated");
  }

  @Test
  void aRowThatWasPutIsRestatedThoughItsTransactionAppendedAnother() throws Exception {
    assertThat(receiptOfANote(Diary.EarlyWithCopies.class, Diary.WithCopies.class))
        .containsExactly("copy", "old, restated");
  }

  /** Makes a note under one version, and returns the values in its receipt under the next. */
  private List<String> receiptOfANote(Class<? extends Diary> first, Class<? extends Diary> next)
      throws Exception {
    var shell = new Shell(folder);
    Path jar = folder.resolve("diary.jar");
    String early = Vault.writeJar(jar, first);
    try (LocalCluster cluster =
            LocalCluster.options()
                .voters(1)
                .small()
                .folder(folder.resolve("c"))
                .application(jar)
                .start();
        TidemarkClient client = connect(cluster.file())) {
      var policy = client.receipts().policy();
      shell.eventually("tidemark status --dir c", early.substring(0, 12) + " is active");
      TxId noted = client.write(Write.call("diary.note", "old")).id();
      String later = Vault.writeJar(jar, next);
      restart(cluster, cluster.file().names().getFirst());
      shell.eventually("tidemark status --dir c", later.substring(0, 12) + " is active");

      return client.receipts().get(noted).verify(policy).rows().stream()
          .map(row -> row.value().asUtf8() + (row.restatedAt() == null ? "" : ", restated"))
          .toList();
    }
  }

  /** Mints a bar at a time, and returns which version minted each. */
  private static List<String> mint(TidemarkClient client, AtomicBoolean stop) {
    List<String> versions = new ArrayList<>();
    boolean isLast = false;
    while (!isLast) {
      isLast = stop.get();

      Outcome outcome = client.write(Write.call("mint", new Vault.Bars(BARS + versions.size(), 1)));
      versions.add(outcome.result(String.class));
    }
    return versions;
  }

  private static List<String> changes(List<String> versions) {
    List<String> changes = new ArrayList<>(List.of(versions.getFirst()));
    for (String version : versions) {
      if (!version.equals(changes.getLast())) {
        changes.add(version);
      }
    }
    return changes;
  }

  private static int count(TidemarkClient client) {
    return client.write(Write.call("count", new Vault.Bars(0, 0))).result(Integer.class);
  }

  /** Also waits until the active version has minted a bar. */
  private static void assertIndexed(TidemarkClient client) {
    int before = count(client);
    assertThat(before).isGreaterThan(BARS);
    Await.until("another bar", Duration.ofSeconds(30), () -> count(client) > before);
  }

  static TidemarkClient connect(ClusterFile cluster) throws IOException {
    var builder =
        TidemarkClient.builder()
            .identity(
                Path.of(cluster.ca()),
                Path.of(cluster.admin().cert()),
                Path.of(cluster.admin().key()));
    cluster.nodes().forEach(node -> builder.node(node.name(), node.url().toString()));
    return builder.build();
  }

  private static void restart(LocalCluster cluster, String node) throws IOException {
    cluster.process(node).stop();
    cluster.start(List.of(node));
    cluster.nodes().awaitHealthy(cluster.file().names());
  }
}
