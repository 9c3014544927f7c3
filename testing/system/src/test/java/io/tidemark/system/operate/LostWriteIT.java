package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TxHandle;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client keeps its session with a node while `recover` gives that node up. */
@Timeout(400)
class LostWriteIT {
  private static final Bytes KEY = Bytes.utf8("k");

  @TempDir Path folder;

  @Test
  void aPendingWriteThatIsLostEndsItsHandleAndFailsARead() throws IOException {
    try (var cluster =
        LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start()) {
      // The leader issues IDs only while its lease lasts, which a busy machine can miss.
      while (!judgeLostWrite(cluster)) {
        cluster.network().heal();
        cluster.nodes().awaitHealthy(cluster.file().names());
      }
    }
  }

  /** False, with nothing judged, if the write got no ID. */
  private boolean judgeLostWrite(LocalCluster cluster) throws IOException {
    String old = cluster.nodes().awaitLeader();
    List<String> others = cluster.network().others(List.of(old));
    try (TidemarkClient client = connect(cluster.file(), old)) {
      client.write(Write.put("notes", KEY, Bytes.utf8("kept")));
      cluster.nodes().awaitHealthy(cluster.file().names());
      // One first, so that the two cannot elect a leader and make the write Invalid.
      cluster.powerOff(others.getFirst());
      cluster.network().partition(List.of(old));
      var submitted = client.submitAsync(Write.put("notes", KEY, Bytes.utf8("lost")));
      cluster.powerOff(others.getLast());
      cluster.start(others);
      TxHandle handle = submitted.exceptionally(_ -> null).join();
      if (handle == null) {
        return false;
      }

      String recover = "tidemark recover --dir c --accept-risk " + String.join(" ", others);
      new Shell(folder).recoverEventually(recover);
      cluster.nodes().awaitLeader(others);
      cluster.network().heal();

      assertThatThrownBy(() -> handle.await(Duration.ofMinutes(1)))
          .hasMessageContaining("was lost");
      assertThatThrownBy(() -> client.get("notes", KEY, View.CURRENT))
          .hasMessageContaining("was lost");
      assertThat(client.get("notes", KEY, View.CURRENT).value().orElseThrow().value())
          .isEqualTo(Bytes.utf8("kept"));
      return true;
    }
  }

  private static TidemarkClient connect(ClusterFile cluster, String node) {
    return TidemarkClient.builder()
        .identity(
            Path.of(cluster.ca()), Path.of(cluster.admin().cert()), Path.of(cluster.admin().key()))
        .node(node, cluster.node(node).url().toString())
        .build();
  }
}
