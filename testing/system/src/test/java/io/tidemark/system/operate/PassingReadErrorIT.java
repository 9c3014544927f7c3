package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file cannot be read for a while, and no peer can make up for it. */
class PassingReadErrorIT {
  private static final int WRITES = 20;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void logsThatAreCutAtAStartComeBackWhole(int voters) throws IOException {
    try (var cluster = start(LocalCluster.options().small().voters(voters));
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      List<String> names = cluster.file().names();
      shell.ok("tidemark put --dir c notes first segment");
      notes.awaitCaughtUp(names);
      names.forEach(node -> cluster.process(node).stop());
      cluster.start(names);
      for (int i = 0; i < WRITES; i++) {
        notes.client().write(Write.put("notes", Bytes.ofLong(i), Bytes.EMPTY));
      }
      notes.awaitCaughtUp(names);
      names.forEach(node -> cluster.process(node).kill());
      for (String node : names) {
        diskOf(cluster, node).makeUnreadable(logFiles(notes, node, ".seg").getLast());
      }
      cluster.start(names);
      shell.eventually("tidemark status --dir c", "empty or damaged");

      for (String node : names) {
        diskOf(cluster, node).mend();
        Await.until("a whole log", Notes.PATIENCE, () -> logFiles(notes, node, "cut-").isEmpty());
      }
      shell.recoverEventually("tidemark recover --dir c --accept-risk " + String.join(" ", names));

      for (int i = 0; i < WRITES; i++) {
        assertThat(notes.client().get("notes", Bytes.ofLong(i), View.LINEARIZABLE).value())
            .isPresent();
      }
    }
  }

  @Test
  void aNodeWhoseWholeVolumeIsOutOfReachSetsNothingAside() throws IOException {
    try (var cluster = start(LocalCluster.options().small().voters(2));
        var notes = Notes.in(cluster)) {
      String node = cluster.file().names().getFirst();
      notes.write(1);
      cluster.process(node).stop();
      diskOf(cluster, node).makeUnreadable("");

      cluster.process(node).launch();
      Await.until("an exit", Notes.PATIENCE, () -> !cluster.process(node).isAlive());

      assertThat(notes.data(node, "damaged")).doesNotExist();
      diskOf(cluster, node).mend();
      cluster.start(List.of(node));
      notes.assertHasTheFirst();
    }
  }

  @Test
  void aLeaderThatCanReadNoneOfItsLogLetsAnotherFeedAFollower() throws IOException {
    try (var cluster = start(LocalCluster.options().small().voters(3));
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      String leader = cluster.file().names().getFirst();
      String behind = cluster.file().names().getLast();
      cluster.process(behind).stop();
      notes.write(1);
      cluster.process(leader).stop(); // It then has those entries only on disk.
      cluster.start(List.of(leader));
      shell.eventually(
          "sh -c 'tidemark transfer-leader --dir c %s && echo moved'".formatted(leader), "moved");
      diskOf(cluster, leader).makeUnreadable(".seg");

      cluster.process(behind).launch();

      cluster.nodes().awaitHealthy(List.of(behind));
    }
  }

  @Test
  void aLoneNodesStateIsSoundAgainWithoutARestart() throws IOException {
    try (var cluster = start(Notes.withShortLog().voters(1));
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      String node = cluster.file().names().getFirst();
      notes.outgrowTheLogOf(List.of(node), 24);
      cluster.process(node).stop();
      cluster.start(List.of(node));
      cluster.nodes().awaitHealthy(List.of(node));
      diskOf(cluster, node).makeUnreadable(".blob");
      shell.eventually(
          "sh -c 'tidemark scan --dir c notes --timeout 2 >/dev/null; cat %s'"
              .formatted(cluster.process(node).log()),
          "A read has met damage");

      diskOf(cluster, node).mend();

      Await.until(
          "a sound state",
          Notes.PATIENCE,
          () -> !cluster.nodes().awaitStatus(node).getLimitedBy().contains("damaged"));
      notes.assertHasTheFirst();
    }
  }

  private LocalCluster start(ClusterOptions options) throws IOException {
    assumeTrue(FaultyDisk.isAvailable(), "a faulty disk takes a C compiler");
    return options.faultyDisks(true).folder(folder.resolve("c")).start();
  }

  private static FaultyDisk diskOf(LocalCluster cluster, String node) {
    return cluster.process(node).disk().orElseThrow();
  }

  private static List<String> logFiles(Notes notes, String node, String part) {
    return new FileDisk(notes.data(node, "log"))
        .list().stream().filter(name -> name.contains(part)).toList();
  }
}
