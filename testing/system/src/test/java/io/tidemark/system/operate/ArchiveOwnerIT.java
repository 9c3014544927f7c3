package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Inventory;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whose an archive is, on real nodes: rehearsals, take-overs, moves and the waiver. */
@Timeout(400)
class ArchiveOwnerIT {
  private static final String WRITABLE = "\"writable\":true";
  private static final String CHECKSUMS =
      "sh -c 'find archive -type f -exec sha256sum {} + | sort; find archive | sort'";

  @TempDir Path folder;
  private Shell shell;

  @BeforeEach
  void openShell() {
    shell = new Shell(folder);
  }

  @Test
  void aRehearsalLeavesTheArchiveAloneAndATakeOverStopsTheParent() throws IOException {
    try (var parent = options(1).archive(url("archive"), null).start()) {
      String node = parent.file().names().getFirst();
      shell.ok("tidemark put --dir old notes k real");
      shell.ok("tidemark archive sync --dir old");
      parent.process(node).stop();
      String before = shell.ok(CHECKSUMS);

      shell.ok(
          "tidemark init --dir new --from old --memory 256MiB east=127.0.0.1:" + Ports.find(3));
      assertThat(
              shell.ok(
                  "tidemark restore --rehearsal --archive %s new/east-1/node.toml"
                      .formatted(url("archive"))))
          .contains("archive nothing");
      try (var _ = shell.start(Shell.PATIENTLY + "tidemark start new/east-1/node.toml")) {
        shell.eventually("tidemark status --dir new --json", WRITABLE);
        shell.ok("tidemark put --dir new notes k rehearsed");
        shell.ok("tidemark cert issue --dir new --role member south");
        shell.ok("tidemark cert revoke --dir new --name south");
        shell.failsInTheEnd("tidemark archive sync --dir new --wait", "archives nothing");
        assertThat(shell.ok("tidemark status --dir new")).contains("archives nothing");
        assertThat(shell.ok(CHECKSUMS)).isEqualTo(before);
        shell.ok("tidemark backup --dir new rehearsed");
      }

      shell.ok("tidemark init --dir real --from old east=127.0.0.1:" + Ports.find(3));
      String restore = "tidemark restore real/east-1/node.toml ";
      String fromBackup = "tidemark restore rehearsed real/east-1/node.toml";
      assertThat(shell.run(fromBackup).output()).contains("either --take-over");
      assertThat(shell.run(fromBackup + " --take-over --old-nodes-stopped").output())
          .contains("of a rehearsal");
      assertThat(shell.run(restore + "--take-over --archive " + url("archive")).output())
          .as("beside a silent parent")
          .contains("is refused", "--old-nodes-stopped");
      assertThat(shell.ok(CHECKSUMS)).isEqualTo(before);

      parent.start(List.of(node));
      shell.ok("tidemark archive sync --dir old");
      TakeOver.acceptingLosses(shell, restore + "--archive " + url("archive"));
      shell.eventually("tidemark status --dir old", "taken over");
      assertThat(shell.run("tidemark put --dir old --timeout 2 notes k late").exitCode())
          .isNotZero();
      assertThat(shell.run("tidemark archive move --dir old --lost " + url("stale")).output())
          .contains("gets no other archive");

      // The manual's way to withdraw the take-over by a cluster that has never run.
      long incarnation = Inventory.read(folder.resolve("real")).incarnation();
      shell.ok("sh -c 'rm archive/*/identity/*%d-*'".formatted(incarnation));
      shell.eventually("tidemark status --dir old --json", WRITABLE);
      assertThat(shell.ok("tidemark get --dir old notes k")).contains("real");
    }
  }

  @Test
  void aParentWithoutItsArchiveIsToldByItsSuccessor() throws IOException {
    try (var parent = options(1).archive(url("archive"), null).start()) {
      String node = parent.file().names().getFirst();
      shell.ok("tidemark archive sync --dir old");
      parent.process(node).stop();
      shell.ok("cp -r archive mirror");
      parent.start(List.of(node));
      shell.ok("tidemark put --dir old notes k unarchived");
      shell.ok(
          "tidemark init --dir new --from old --memory 256MiB --archive %s east=127.0.0.1:%d"
              .formatted(url("own"), Ports.find(3)));
      shell.ok("mv archive unmounted");

      String restore =
          "tidemark restore new/east-1/node.toml --old-archive-lost --archive " + url("mirror");
      assertThat(TakeOver.acceptingLosses(shell, restore))
          .contains("the old cluster's folder", "is LOST", "could not be used");

      try (var _ = shell.start(Shell.PATIENTLY + "tidemark start new/east-1/node.toml")) {
        shell.eventually("tidemark status --dir old", "as one of its nodes says");
      }
    }
  }

  @Test
  void aRestoreNoticesALostEndAndARehearsalLeavesAnEmptiedPlaceEmpty() throws IOException {
    try (var cluster = options(1).archive(url("archive"), null).start()) {
      shell.ok("tidemark put --dir old notes k first");
      shell.ok("tidemark archive sync --dir old");
      cluster.process("east-1").pause();
      shell.ok("cp -r archive stale");
      cluster.process("east-1").resume();
      shell.ok("tidemark put --dir old notes k second");
      shell.ok("tidemark archive sync --dir old");
    }
    shell.ok("sh -c 'rm -r archive/*'");
    String restore = "tidemark restore --rehearsal --archive %s ".formatted(url("stale"));

    shell.ok("tidemark init --dir new --from old");
    Shell.Result toTheEnd = shell.run(restore + "new/east-1/node.toml");
    assertThat(toTheEnd.exitCode()).isOne();
    assertThat(toTheEnd.output()).contains("once reached", "is an old copy");

    String toWhatIsLeft = toTheEnd.output().strip().replaceFirst("(?s).*restore to ", "--to ");
    assertThat(shell.ok(restore + toWhatIsLeft + " new/east-1/node.toml"))
        .contains("archive nothing");
    shell.ok("tidemark init --dir apart --from old --archive " + url("own"));
    assertThat(shell.ok(restore + toWhatIsLeft + " apart/east-1/node.toml"))
        .contains("Began a new archive");
    assertThat(folder.resolve("archive")).isEmptyDirectory();
  }

  @Test
  void anArchiveIsAddedWaitedForWaivedAndMoved() throws IOException {
    try (var cluster = options(3).start()) {
      List<String> nodes = cluster.file().names();
      shell.ok("tidemark put --dir old notes k first");
      shell.ok("tidemark archive move --dir old " + url("archive"));

      Files.move(folder.resolve("archive"), folder.resolve("unmounted"));
      Files.createDirectory(folder.resolve("archive"));
      for (String node : nodes) {
        cluster.powerOff(node);
      }
      for (String node : nodes) {
        cluster.process(node).launch();
      }
      for (String node : nodes) {
        shell.eventually("tidemark status --dir old --node " + node, "archive waive");
      }
      assertThat(shell.run("tidemark status --dir old").exitCode()).isNotZero();
      shell.ok("tidemark archive waive --dir old");
      shell.eventually("tidemark status --dir old --json", WRITABLE);
      assertThat(folder.resolve("archive")).isEmptyDirectory();
      shell.ok("mv -T unmounted archive");
      shell.ok("tidemark archive sync --dir old");

      shell.ok("tidemark archive move --dir old " + url("second"));
      for (String node : nodes) {
        cluster.process(node).stop();
        cluster.start(List.of(node));
      }
      cluster.nodes().awaitHealthy(nodes);
      shell.ok("tidemark put --dir old notes k second");
      shell.ok("tidemark archive sync --dir old");
    }

    shell.ok("tidemark init --dir new --from old");
    String restore = "tidemark restore --archive %s new/east-1/node.toml";
    assertThat(shell.run(restore.formatted(url("archive") + " --rehearsal")).output())
        .contains("has moved to");
    shell.ok(restore.formatted(url("second") + " --take-over"));
  }

  @Test
  void aCorrectedMoveIsEndedAfterEveryNodeIsLost() throws IOException {
    try (var cluster = options(1).archive(url("archive"), null).start()) {
      shell.ok("tidemark put --dir old notes k first");
      shell.ok("tidemark archive sync --dir old");
      shell.ok("tidemark archive move --dir old " + url("wrong"));
      shell.ok("tidemark archive move --dir old " + url("right"));
      cluster.process(cluster.file().names().getFirst()).kill();
      shell.ok("sh -c 'rm right/*/identity/*-history-*'");
      shell.ok("tidemark init --dir new --from old");
      String restore = "tidemark restore --archive %s new/east-1/node.toml";
      assertThat(shell.run(restore.formatted(url("wrong") + " --rehearsal")).output())
          .contains("has moved to " + url("right"));
      assertThat(shell.run(restore.formatted(url("right") + " --rehearsal")).output())
          .contains("has not ended");

      shell.ok(
          "tidemark archive move --dir old --timeout 1 --from %s %s"
              .formatted(url("archive"), url("right")));

      String restored = TakeOver.acceptingLosses(shell, restore.formatted(url("right")));

      shell.ok("tidemark init --dir far --from new east=127.0.0.1:" + Ports.find(3));
      String elsewhere =
          "tidemark restore far/east-1/node.toml --archive %s --to %s"
              .formatted(
                  url("right"), restored.replaceFirst("(?s).*Restored through ([0-9.]+),.*", "$1"));
      assertThat(shell.run(elsewhere + " --take-over").output())
          .contains("is refused", "may still run");
      assertThat(TakeOver.acceptingLosses(shell, elsewhere)).contains("taken the archive over");
    }
  }

  @Test
  void anAddedNodeKnowsOfItsClustersParent() throws IOException {
    restoreOnto("127.0.0.1:" + Ports.find(3));
    try (var _ = shell.start(Shell.PATIENTLY + "tidemark start new/east-1/node.toml")) {
      shell.eventually("tidemark status --dir new --json", WRITABLE);
      shell.ok("tidemark member add --dir new west-1 west=127.0.0.1:" + Ports.find(3));
    }

    for (String note : List.of("parent.json", "parent-archive.seen")) {
      assertThat(folder.resolve("new/west-1").resolve(note))
          .hasSameTextualContentAs(folder.resolve("new/east-1").resolve(note));
    }
  }

  private void restoreOnto(String hosts) throws IOException {
    try (var _ = options(1).archive(url("archive"), null).start()) {
      shell.ok("tidemark archive sync --dir old");
    }
    shell.ok("tidemark init --dir new --from old --memory 256MiB east=" + hosts);
    shell.ok(
        "tidemark restore --rehearsal --archive %s new/east-1/node.toml".formatted(url("archive")));
  }

  private ClusterOptions options(int voters) {
    return LocalCluster.options().folder(folder.resolve("old")).voters(voters).small();
  }

  private URI url(String name) {
    return URI.create("file://" + folder.resolve(name));
  }
}
