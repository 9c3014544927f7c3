package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.NodeProcess;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Somebody frees a disk by deleting the segments of a running node. */
class DeletedLogIT {
  private static final int WRITES = 20;

  enum Room {
    AMPLE,
    FULL,
    FULL_AFTER_THE_FLUSH,
    OVER_QUOTA
  }

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void aLoneNodeKeepsWhatItHadConfirmed(Room room) throws Exception {
    assertKeepsAll(room, false);
  }

  @ParameterizedTest
  @EnumSource(names = {"AMPLE", "OVER_QUOTA"})
  void aLoneNodeThatIsKilledJustAfterTheDeletionKeepsWhatItHadConfirmed(Room room)
      throws Exception {
    assertKeepsAll(room, true);
  }

  private void assertKeepsAll(Room room, boolean isKilled) throws Exception {
    boolean isShort = room != Room.AMPLE;
    assumeTrue(!isShort || FaultyDisk.isAvailable(), "filling a disk takes a C compiler");
    var options = LocalCluster.options().voters(1).small().faultyDisks(isShort);
    try (var cluster = options.folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      String node = cluster.file().names().getFirst();
      NodeProcess process = cluster.process(node);
      if (room == Room.FULL_AFTER_THE_FLUSH) {
        process.disk().orElseThrow().fillFor("flushed");
      }
      for (int i = 0; i < WRITES; i++) {
        if (room == Room.OVER_QUOTA) {
          putWithoutRequestId(shell, cluster.file(), "k" + i);
        } else {
          notes.client().write(Write.put("notes", Bytes.utf8("k" + i), Bytes.EMPTY));
        }
      }

      if (room == Room.FULL) {
        process.disk().orElseThrow().fill();
      } else if (room == Room.OVER_QUOTA) {
        notes.exhaustQuotaBeforeTheFlushOf(
            () -> putWithoutRequestId(shell, cluster.file(), "last"), node);
        awaitLog(process, "The disk is full\\. Nothing is lost");
      }
      var log = new FileDisk(notes.data(node, "log"));
      log.list().stream().filter(name -> name.endsWith(".seg")).forEach(log::delete);
      if (isKilled) {
        process.kill();
      } else {
        await("a segment's return")
            .atMost(Notes.PATIENCE)
            .until(() -> log.list().stream().anyMatch(name -> name.endsWith(".seg")));
      }
      if (isShort) {
        process.disk().orElseThrow().mend();
      }
      if (isKilled) {
        cluster.start(List.of(node));
      }

      shell.eventually("tidemark put --dir c notes later v", "Committed");
      for (int i = 0; i < WRITES; i++) {
        assertThat(notes.client().get("notes", Bytes.utf8("k" + i), View.LINEARIZABLE).value())
            .isPresent();
      }
    }
  }

  /** The file of a flush's request IDs would meet the quota first, which RocksDB survives. */
  @CanIgnoreReturnValue
  private static TxId putWithoutRequestId(Shell shell, ClusterFile cluster, String key)
      throws IOException {
    String answer =
        shell.ok(
            "curl -fsS --cacert '%s' --cert '%s' --key '%s' -X PUT -d v %s/v1/kv/notes/%s"
                .formatted(
                    cluster.ca(),
                    cluster.admin().cert(),
                    cluster.admin().key(),
                    cluster.nodes().getFirst().url(),
                    key));
    return TxId.parse(answer.replaceFirst("(?s).*\"txid\": ?\"([0-9.]+)\".*", "$1"));
  }

  private static void awaitLog(NodeProcess process, String pattern) {
    await(pattern)
        .atMost(Notes.PATIENCE)
        .until(() -> Files.readString(process.log()).matches("(?s).*" + pattern + ".*"));
  }
}
