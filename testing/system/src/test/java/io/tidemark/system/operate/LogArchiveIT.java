package io.tidemark.system.operate;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Change;
import io.tidemark.client.Event;
import io.tidemark.client.Events;
import io.tidemark.client.Feed;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Close;
import io.tidemark.ledger.Ledger;
import io.tidemark.server.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The archive of real nodes, in a folder and in a real S3 server. */
@Timeout(400)
class LogArchiveIT {
  private static final Bytes KEY = Bytes.utf8("k");
  private static final Principal AUDITOR = new Principal("auditor", Role.AUDITOR);
  private static final Principal THIEF = new Principal("thief", Role.AUDITOR);

  @TempDir Path folder;

  @Test
  void withEveryMachineLostABucketRestoresAnyIdUnderTheOldCertificates() throws Exception {
    var shell = new Shell(folder);
    try (var bucket = new Bucket(folder.resolve("s3"))) {
      Write payment = note("kept");
      Inventory first;
      TxId kept;
      TxId lost;
      try (var old = startOld(bucket.url());
          var admin = connect(old.file(), old.file().admin())) {
        first = old.file();
        old.file().identity(AUDITOR);
        old.file().identity(THIEF);
        admin.write(Write.call(Ledger.CLOSE, new Close("monday")));
        fill(admin, 20);
        kept = admin.write(payment).id();
        shell.ok("tidemark archive sync --dir old");

        bucket.freeze(true);
        lost = admin.write(note("lost")).id();
        assertThatThrownBy(() -> admin.admin().revokeIdentity(THIEF.name()))
            .hasMessageContaining("the archive lacks it");
        awaitProblem(admin, "not answered");
        assertThat(shell.run("tidemark archive sync --dir old --wait 3").exitCode()).isOne();
        bucket.freeze(false);
        shell.ok("tidemark archive sync --dir old");
      }

      shell.ok("tidemark init --dir new --from old");
      String restore = Bucket.ENV + "tidemark restore --archive '%s' --to %s new/east-1/node.toml";
      String real = restore + " --take-over";
      assertThat(shell.run(real.formatted(bucket.url(), "1.99999")).output())
          .contains("its last is");
      assertThat(shell.run(real.formatted(bucket.url(), "2999-01-01T00:00:00Z")).output())
          .contains("may be missing");
      assertThat(shell.run(real.formatted(bucket.url(), "2001-01-01T00:00:00Z")).output())
          .contains("before the cluster's first transaction");
      assertThat(shell.run(real.formatted(bucket.url(), kept)).output())
          .contains("keeps all through " + kept + ", dated", "is refused", "--give-up");
      assertThat(folder.resolve("new/east-1/data/engine")).doesNotExist();
      assertThat(TakeOver.acceptingLosses(shell, restore.formatted(bucket.url(), kept)))
          .contains("Restored through " + kept);
      Inventory restored = Inventory.read(folder.resolve("new"));
      try (var _ = startRestored(shell);
          var admin = connect(restored, first.admin());
          var auditor = connect(restored, first.keyFiles(AUDITOR.name()));
          var thief = connect(restored, first.keyFiles(THIEF.name()))) {
        assertThat(noteIn(auditor)).isEqualTo("kept");
        assertThat(admin.write(payment))
            .returns(kept, Outcome::id)
            .returns(true, Outcome::duplicate);
        assertThat(admin.status(kept)).isEqualTo(TxStatus.COMMITTED);
        assertThatThrownBy(() -> admin.status(lost)).hasMessageContaining("was lost");
        try (Events archived = auditor.events(Ledger.NAME, TxId.ZERO.toString());
            Events cutOff = auditor.events(Ledger.NAME, lost + ".1")) {
          assertThat(archived.poll(Duration.ofMinutes(1)))
              .map(Event::type)
              .containsExactly("close");
          assertThatThrownBy(() -> cutOff.poll(Duration.ofMinutes(1)))
              .hasMessageContaining("was lost");
        }
        assertThatThrownBy(() -> noteIn(thief)).hasMessageContaining("revoked");
        assertThat(notesThrough(auditor, admin.write(note("new")).id()))
            .containsExactly("kept", "new");
        shell.ok("tidemark archive sync --dir new");
        shell.ok("tidemark compare --dir new");
      }
    }
  }

  @Test
  void nothingLeavesADiskWhileTheFolderIsAwayAndOldDisksWaitForAnOperator() throws Exception {
    var shell = new Shell(folder);
    Path archive = folder.resolve("archive");
    URI url = archive.toUri();
    Instant between;
    try (var cluster = startOld(url);
        var admin = connect(cluster.file(), cluster.file().admin())) {
      List<String> nodes = cluster.file().names();
      admin.write(note("first"));
      shell.ok("tidemark backup --dir old old.backup");
      shell.ok("tidemark archive sync --dir old");
      for (String node : nodes) {
        cluster.powerOff(node);
      }
      for (String node : nodes) {
        shell.ok("cp -a old/%s/data %1$s.snapshot".formatted(node));
        // Like a snapshot of the volume, it does not show that it is a copy.
        shell.ok("sh -c 'rm %s.snapshot/log/born-*'".formatted(node));
      }
      cluster.start(nodes);
      // After a power cut, they elect nobody until they have read the archive.
      cluster.nodes().awaitHealthy(nodes);

      Files.move(archive, folder.resolve("away"));
      fill(admin, 100);
      awaitProblem(admin, "is not there");
      assertThat(shell.eventually("tidemark status --dir old", "is not there")).contains("FAILING");
      new Notes(cluster, admin).awaitCaughtUp(nodes);
      assertThat(nodes).allMatch(node -> logBytes(node) > 90_000_000);
      List<File> backlog =
          nodes.stream()
              .flatMap(this::logFiles)
              .filter(file -> file.getName().endsWith(".seg"))
              .toList();
      Files.move(folder.resolve("away"), archive);
      TxId second = admin.write(note("second")).id();
      Await.until(
          "the outage's log to be trimmed under writes without a pause",
          Duration.ofMinutes(2),
          () -> {
            fill(admin, 5);
            return backlog.stream().noneMatch(File::exists);
          });
      // Megabytes a second. A writer that outruns the archive rightly keeps the logs long.
      var pace = RateLimiter.create(4);
      Await.until(
          "the logs to be trimmed",
          Duration.ofMinutes(2),
          () -> {
            pace.acquire();
            fill(admin, 1);
            return nodes.stream().allMatch(node -> logBytes(node) < 50_000_000);
          });
      assertThat(notesThrough(admin, second)).containsExactly("first", "second");
      Thread.sleep(2000);
      between = Instant.now();
      Thread.sleep(2000);
      admin.write(note("third"));
      shell.ok("tidemark archive sync --dir old");

      for (String node : nodes) {
        cluster.powerOff(node);
        LocalCluster.delete(cluster.process(node).logbooks()); // Only the archive is left to tell.
        shell.ok("sh -c 'rm -r old/%s/data && mv %1$s.snapshot old/%1$s/data'".formatted(node));
      }
      for (String node : nodes) {
        cluster.process(node).launch();
      }
      shell.eventually("tidemark status --dir old", "the archive is ahead");
      assertThat(shell.run("tidemark put --dir old --timeout 2 notes k fork").exitCode())
          .isNotZero();
      assertThat(shell.run("tidemark tx --dir old --timeout 2 " + second).output())
          .contains("UNAVAILABLE");
    }

    shell.ok("tidemark init --dir standby --from old");
    shell.ok("tidemark init --dir new --from old");
    TakeOver.acceptingLosses(
        shell,
        "tidemark restore --archive '%s' --to %s new/east-1/node.toml".formatted(url, between));
    Inventory restored = Inventory.read(folder.resolve("new"));
    try (var _ = startRestored(shell);
        var admin = connect(restored, restored.admin())) {
      assertThat(noteIn(admin)).isEqualTo("second");
      shell.ok("tidemark archive sync --dir new");
      assertThatADamagedRevocationIsWrittenAgain(shell, admin, archive);
    }
    // Its objects would be mixed up with those of the incarnation that has run meanwhile.
    assertThat(
            shell.run("tidemark restore --rehearsal old.backup standby/east-1/node.toml").output())
        .contains("whose history it would fork");

    Files.move(archive, folder.resolve("unmounted"));
    Files.createDirectory(archive);
    assertThat(
            shell.run("tidemark restore --rehearsal old.backup standby/east-1/node.toml").output())
        .contains("cannot read the revocations", "mount it", "make that folder");
  }

  @Test
  void whatASyncVouchesForIsRestoredThoughEveryChunkAndPieceHadJustRotted() throws Exception {
    var shell = new Shell(folder);
    Path archive = folder.resolve("archive");
    TxId last;
    try (var cluster = startOld(archive.toUri());
        var admin = connect(cluster.file(), cluster.file().admin())) {
      fill(admin, 30);
      shell.ok("tidemark archive sync --dir old --wait 200");
      last = admin.write(note("last")).id();
      shell.ok("tidemark archive sync --dir old --wait 200");
      for (File object : fileTraverser().breadthFirst(archive.toFile())) {
        if (object.isFile() && object.toString().matches(".*/(log|pieces)/[^.]*")) {
          Files.write(object.toPath(), new byte[1]);
        }
      }
      shell.ok("tidemark archive sync --dir old --wait 200");
      for (String node : cluster.file().names()) {
        cluster.powerOff(node);
      }
    }

    shell.ok("tidemark init --dir new --from old");
    String restored =
        shell.ok(
            "tidemark restore --rehearsal --archive '%s' new/east-1/node.toml"
                .formatted(archive.toUri()));
    String through = restored.replaceFirst("(?s).*Restored through ([0-9.]+),.*", "$1");
    assertThat(TxId.parse(through)).isGreaterThanOrEqualTo(last);
  }

  private static void assertThatADamagedRevocationIsWrittenAgain(
      Shell shell, TidemarkClient admin, Path archive) throws IOException {
    admin.admin().revokeIdentity(THIEF.name());
    shell.ok("tidemark archive sync --dir new");
    File object =
        Iterables.find(
            fileTraverser().breadthFirst(archive.toFile()),
            file -> file.toString().matches(".*/revoked/[0-9a-f]{64}"));

    TxId committed = admin.version(View.LINEARIZABLE);

    Files.write(object.toPath(), new byte[1]);
    // It wakes the check, and may itself report the damage. A command might start too slowly.
    var _ =
        catchThrowableOfType(
            TidemarkException.class,
            () -> {
              var _ = admin.admin().syncArchive(committed, Duration.ofSeconds(3));
            });

    Await.until("the revocation", Duration.ofMinutes(2), () -> object.length() > 1);
  }

  private LocalCluster startOld(URI archive) throws IOException {
    ClusterOptions options =
        LocalCluster.options()
            .folder(folder.resolve("old"))
            .voters(3)
            .budget(NodeConfig.Budget.DEFAULT.withLogDisk(16 << 20))
            .small()
            .archive(archive, null);
    Bucket.JVM_OPTIONS.forEach(options::jvmOption);
    return options.start();
  }

  private AutoCloseable startRestored(Shell shell) throws IOException {
    List<Shell.Job> nodes = new ArrayList<>();
    for (String node : Inventory.read(folder.resolve("new")).names()) {
      nodes.add(
          shell.start(Shell.PATIENTLY + Bucket.ENV + "tidemark start new/" + node + "/node.toml"));
    }
    try {
      shell.eventually("tidemark status --dir new", "1 more failure");
    } catch (RuntimeException e) {
      nodes.forEach(Shell.Job::close);
      throw new IOException(nodes.stream().map(Shell.Job::output).toList().toString(), e);
    }
    return () -> nodes.forEach(Shell.Job::close);
  }

  private long logBytes(String node) {
    return logFiles(node).mapToLong(File::length).sum();
  }

  private Stream<File> logFiles(String node) {
    return Stream.of(folder.resolve("old/" + node + "/data/log").toFile().listFiles());
  }

  private static void awaitProblem(TidemarkClient client, String text) {
    Await.until(
        text,
        Duration.ofMinutes(1),
        () -> client.admin().status().getArchive().getProblem().contains(text));
  }

  private static Write note(String text) {
    return Write.put("notes", KEY, Bytes.utf8(text));
  }

  private static String noteIn(TidemarkClient client) {
    return client.get("notes", KEY, View.LINEARIZABLE).value().orElseThrow().value().asUtf8();
  }

  private static void fill(TidemarkClient client, int megabytes) {
    for (int i = 0; i < megabytes; i++) {
      byte[] value = new byte[1_000_000];
      ThreadLocalRandom.current().nextBytes(value);
      client.write(Write.put("blobs", Bytes.utf8("k" + i % 10), Bytes.wrap(value)));
    }
  }

  private static List<String> notesThrough(TidemarkClient client, TxId last)
      throws InterruptedException {
    List<Change> changes = new ArrayList<>();
    try (Feed feed = client.feed(TxId.ZERO, List.of("notes"))) {
      while (feed.position().compareTo(last) < 0) {
        changes.addAll(feed.poll(Duration.ofSeconds(1)));
      }
    }
    return changes.stream().map(change -> change.value().asUtf8()).toList();
  }

  private static TidemarkClient connect(Inventory cluster, Inventory.KeyFiles identity) {
    var builder =
        TidemarkClient.builder()
            .identity(Path.of(cluster.ca()), Path.of(identity.cert()), Path.of(identity.key()));
    cluster.nodes().forEach(node -> builder.node(node.name(), node.url().toString()));
    return builder.build();
  }
}
