package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Head;
import io.tidemark.cli.Main;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.log.LogOptions;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.wire.v1.HeadRequest;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole copies of the state, between real processes. */
@Timeout(300)
class StateTransferIT {
  @TempDir Path folder;

  private record Run(int exit, String output) {}

  @Test
  void anEmptyReplacementCatchesUpFromACheckpointWhileWritesGoOn() throws Exception {
    var smallLog = NodeConfig.Budget.DEFAULT.withLogDisk(16 << 20);
    try (var cluster = LocalCluster.options().voters(3).budget(smallLog).small().start();
        var client = connect(cluster.file())) {
      client.write(Write.put("notes", Bytes.utf8("k"), Bytes.utf8("early")));
      Head early = client.signedHeadAsync(Duration.ofMinutes(1)).join().head();
      var stop = new AtomicBoolean();
      var written = new AtomicLong();
      var writing =
          CompletableFuture.supplyAsync(
              () -> writeUntil(stop, written, client), Thread.ofPlatform()::start);
      // Until the start of the log has left both the memory and the disk of every node.
      long cached = LogOptions.DEFAULT.cacheBytes();
      while (!writing.isDone()
          && (written.get() < 2 * cached || !everyLogIsTrimmed(cluster.file()))) {
        Thread.sleep(100);
      }
      String lost = cluster.network().others(List.of(cluster.nodes().awaitLeader())).getLast();
      cluster.replaceMachine(lost);
      cluster.start(List.of(lost));
      cluster.nodes().awaitHealthy(cluster.file().names());
      stop.set(true);

      Run compared = run("compare", "--at", writing.get(), "--dir", cluster.folder().root());
      assertThat(compared.output()).contains("3 of 3", "agree");
      assertThat(Files.readString(cluster.process(lost).log()))
          .containsOnlyOnce("Installed the checkpoint");

      // It has no hash of that entry, and asks its peers.
      var altered = new Head(early.epoch(), early.id(), ~early.logHash());
      Await.until(
          "a false head to be refused",
          Duration.ofMinutes(1),
          () -> show(altered, cluster, lost) == Status.Code.DATA_LOSS);
      Await.until(
          "the true head to pass",
          Duration.ofMinutes(1),
          () -> show(early, cluster, lost) == Status.Code.OK);
    }
  }

  private static Status.Code show(Head head, LocalCluster cluster, String node) {
    var shown = new Metadata();
    shown.put(
        Metadata.Key.of("tidemark-head", Metadata.ASCII_STRING_MARSHALLER),
        CarriedHead.unsigned(head).token());
    try {
      var _ =
          cluster
              .nodes()
              .stub(node, Duration.ofMinutes(1))
              .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(shown))
              .getHead(HeadRequest.getDefaultInstance());
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }

  @Test
  void aBackupBecomesANewClusterThatKeepsItsIdsAndCallsLaterOnesLost() throws Exception {
    Path backup = folder.resolve("state.backup");
    Write payment = Write.put("notes", Bytes.utf8("k"), Bytes.utf8("kept"));
    TxId saved;
    TxId afterBackup;
    try (var old = LocalCluster.options().voters(3).small().start();
        var client = connect(old.file())) {
      saved = client.write(payment).id();
      afterBackup = client.write(Write.put("notes", Bytes.utf8("k"), Bytes.utf8("lost"))).id();
      Path root = old.folder().root();
      assertThat(run("backup", backup, "--at", saved, "--dir", root).output())
          .contains("version " + saved);
      assertThat(run("backup", backup, "--dir", root).output()).contains("never overwrites");
      assertThat(run("backup", "-", "--dir", root).output()).contains("needs a file");
      Path ownNode = old.folder().configFile(old.file().names().getFirst());
      assertThat(run("restore", "--take-over", backup, ownNode).output()).contains("has never run");
    }

    Path root = folder.resolve("new");
    Run restored = run("restore", "--take-over", backup, configureFirstNode(root));
    assertThat(restored.exit()).as(restored.output()).isZero();
    try (var fresh = LocalCluster.options().folder(root).voters(3).small().start();
        var client = connect(fresh.file())) {
      var row = client.get("notes", Bytes.utf8("k"), View.LINEARIZABLE).value();
      assertThat(row.orElseThrow().value()).isEqualTo(Bytes.utf8("kept"));
      Outcome again = client.write(payment);
      assertThat(again.duplicate()).isTrue();
      assertThat(again.id()).isEqualTo(saved);
      assertThat(client.status(saved)).isEqualTo(TxStatus.COMMITTED);
      assertThat(client.get("notes", Bytes.utf8("k"), View.at(saved)).value()).isEqualTo(row);
      assertThatThrownBy(() -> client.get("notes", Bytes.utf8("k"), View.at(afterBackup)))
          .hasMessageContaining("was lost");
      assertThat(run("tx", afterBackup, "--dir", root).output()).contains("LOST");
      assertThat(run("compare", "--dir", root).output()).contains("3 of 3", "agree");
    }

    byte[] bytes = Files.readAllBytes(backup);
    bytes[bytes.length / 2] ^= 1;
    Run checked = run("backup", "--check", Files.write(backup, bytes));
    assertThat(checked.exit()).isEqualTo(1);
    assertThat(checked.output()).contains("damaged").hasLineCount(1);
  }

  @Test
  void aBackupIsNotResumedWhileItsFirstRunLives() throws Exception {
    var shell = new Shell(folder);
    shell.ok("tidemark init --dir c a=127.0.0.1:" + Ports.find(3));
    String resume = "tidemark backup --dir c --timeout 0.1 --resume saved";
    try (var _ = shell.start("tidemark backup --dir c --timeout 600 saved")) {
      Await.until(
          "the first run",
          Duration.ofMinutes(2),
          () -> Files.exists(folder.resolve("saved.partial")));

      assertThat(shell.run(resume).output()).contains("another backup is writing");
    }
    assertThat(shell.run(resume).output()).contains("UNAVAILABLE");
    assertThat(folder).isDirectoryNotContaining("glob:**/saved*");
  }

  @Test
  void backupAndCompareNeitherLeaveOutCommitsNorHangWhenAFollowerIsCutOff() throws Exception {
    var usual = NodeConfig.Budget.DEFAULT;
    var noHistory =
        new NodeConfig.Budget(
            usual.memoryBytes(),
            Duration.ofSeconds(1),
            16 << 20,
            usual.logDiskBytes(),
            usual.requestRetention(),
            usual.recordRetention());
    try (var cluster = LocalCluster.options().voters(3).budget(noHistory).small().start();
        var client = connect(cluster.file())) {
      Path root = cluster.folder().root();
      for (int i = 0; i < 80; i++) {
        client.write(Write.put("cold", Bytes.utf8("k" + i), Bytes.wrap(new byte[1_000_000])));
      }
      var stop = new AtomicBoolean();
      var written = new AtomicLong();
      var writing =
          CompletableFuture.supplyAsync(
              () -> writeUntil(stop, written, client), Thread.ofPlatform()::start);
      assertThat(run("compare", "--dir", root).output()).contains("3 of 3", "agree");

      // A reader so slow that its version leaves the history, and who then breaks off.
      Path slow = folder.resolve("slow");
      TxId before = client.write(Write.put("notes", Bytes.utf8("k"), Bytes.utf8("1"))).id();
      try (var file = Files.newOutputStream(folder.resolve("slow.partial"))) {
        var breaking =
            new FilterOutputStream(file) {
              @Override
              public void write(byte[] bytes, int offset, int length) throws IOException {
                out.write(bytes, offset, length);
                if (length > 100_000) {
                  TxId now = client.version(View.LINEARIZABLE);
                  cluster.file().names().forEach(node -> awaitHistoryPast(client, node, now));
                  throw new IOException("broken off");
                }
              }
            };
        assertThatThrownBy(() -> client.admin().backup(null, breaking)).hasMessage("broken off");
      }
      stop.set(true);
      writing.get();
      assertThat(run("backup", slow, "--dir", root).output()).contains("--resume");
      assertThat(versionIn(run("backup", slow, "--resume", "--json", "--dir", root)))
          .isGreaterThanOrEqualTo(before);

      String leader = cluster.nodes().awaitLeader();
      String behind = cluster.network().others(List.of(leader)).getFirst();
      cluster.network().partition(List.of(behind));
      TxId paid = client.write(Write.put("notes", Bytes.utf8("k"), Bytes.utf8("2"))).id();
      Run stale = run("backup", folder.resolve("stale"), "--node", behind, "--json", "--dir", root);
      assertThat(stale.exit() != 0 || versionIn(stale).compareTo(paid) >= 0)
          .as(stale.output())
          .isTrue();
      // Before the next backup, whose row in the audit trail lets that version leave the history.
      assertThat(run("compare", "--at", paid, "--timeout", 5, "--dir", root).output())
          .contains("2 of 3", "incomplete");
      assertThat(versionIn(run("backup", folder.resolve("new"), "--json", "--dir", root)))
          .isGreaterThanOrEqualTo(paid);
    }
  }

  private static void awaitHistoryPast(TidemarkClient client, String node, TxId version) {
    while (client.admin().status(node).getOldestAvailable().getSeqno() <= version.seqno()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  private static TxId versionIn(Run backup) {
    var version = Pattern.compile("\"version\":\"([0-9.]+)\"").matcher(backup.output());
    assertThat(backup.exit() == 0 && version.find()).as(backup.output()).isTrue();
    return TxId.parse(version.group(1));
  }

  private Path configureFirstNode(Path root) throws IOException {
    var any = Address.loopback(1);
    var self = new NodeConfig.Member("east-1", "east", any, any.httpsUrl());
    var cluster = ClusterFolder.openOrCreate(root);
    NodeConfig config =
        cluster.configure(
            self.name(),
            new NodeConfig.Listen(any, Address.loopback(2), Address.loopback(3)),
            List.of(self),
            List.of(),
            NodeConfig.Budget.DEFAULT);
    cluster.write(config);
    return cluster.configFile(self.name());
  }

  private static TxId writeUntil(AtomicBoolean stop, AtomicLong written, TidemarkClient client) {
    var random = new Random(1);
    TxId last = TxId.ZERO;
    while (!stop.get()) {
      written.addAndGet(500_000);
      byte[] value = new byte[500_000];
      random.nextBytes(value);
      last =
          client
              .write(Write.put("blobs", Bytes.utf8("k" + random.nextInt(40)), Bytes.wrap(value)))
              .id();
    }
    return last;
  }

  private static boolean everyLogIsTrimmed(ClusterFile cluster) {
    return cluster.nodes().stream()
        .noneMatch(node -> Files.exists(Path.of(node.data(), "log", "000000000001.seg")));
  }

  private static TidemarkClient connect(ClusterFile cluster) {
    var builder =
        TidemarkClient.builder()
            .identity(
                Path.of(cluster.ca()),
                Path.of(cluster.admin().cert()),
                Path.of(cluster.admin().key()));
    cluster.nodes().forEach(node -> builder.node(node.name(), node.url().toString()));
    return builder.build();
  }

  private static Run run(Object... words) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    String[] arguments = Arrays.stream(words).map(Object::toString).toArray(String[]::new);
    int exit = Main.commandLine().setOut(writer).setErr(writer).execute(arguments);
    return new Run(exit, output.toString());
  }
}
