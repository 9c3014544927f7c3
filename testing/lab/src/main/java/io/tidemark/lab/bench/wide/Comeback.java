package io.tidemark.lab.bench.wide;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.report.Figures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Times a follower's return: after a crash, after it has missed many writes, and with no data. */
public record Comeback(LocalCluster cluster, String node, TidemarkClient client) {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final int MISSED_BYTES = 256 << 20;
  private static final int MOST_MISSED = 200_000;
  private static final int WRITES_AT_ONCE = 2_000;

  public void run(List<Integer> valueSizes, ObjectNode figures) throws IOException {
    cluster.process(node).kill();
    timeReturn(figures.putObject("restart"));
    for (int size : valueSizes) {
      cluster.process(node).kill();
      int missed = Math.min(MOST_MISSED, MISSED_BYTES / size);
      write(missed, size);
      timeReturn(figures.putObject("catch_up_" + size).put("missed_writes", missed));
    }
    cluster.powerOff(node);
    LocalCluster.delete(Path.of(cluster.file().node(node).data()));
    timeReturn(figures.putObject("empty_disk"));
  }

  /** One transaction for each value. */
  private void write(int count, int valueBytes) {
    for (int from = 0; from < count; from += WRITES_AT_ONCE) {
      IntStream.range(from, Math.min(count, from + WRITES_AT_ONCE))
          .mapToObj(row -> Write.put(Door.TABLE, Bytes.ofLong(row), Sweep.value(row, valueBytes)))
          .map(client::writeAsync)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** Both times run from the start of the process. */
  private void timeReturn(ObjectNode figures) throws IOException {
    long committed = client.version(View.LINEARIZABLE).seqno();
    long start = System.nanoTime();
    cluster.start(List.of(node));
    figures.put("answers_s", Figures.rounded((System.nanoTime() - start) / 1e9));
    Await.until(
        node + " to serve all that is committed",
        PATIENCE,
        () ->
            cluster.nodes().status(node).stream()
                .anyMatch(s -> s.getConfirmed() && s.getCommitted().getSeqno() >= committed));
    figures.put("serves_s", Figures.rounded((System.nanoTime() - start) / 1e9));
  }
}
