package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.store.engine.DamagedState.Reach;
import io.tidemark.store.engine.rocks.files.ReachFile;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Rows of a megabyte of noise, for tests of disks. */
record Notes(LocalCluster cluster, TidemarkClient client) implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A cluster whose log is soon trimmed. */
  static ClusterOptions withShortLog() {
    return LocalCluster.options().budget(ClusterOptions.BUDGET.withLogDisk(16 << 20)).small();
  }

  static Notes in(LocalCluster cluster) {
    ClusterFile file = cluster.file();
    var builder =
        TidemarkClient.builder()
            .timeout(PATIENCE)
            .identity(
                Path.of(file.ca()), Path.of(file.admin().cert()), Path.of(file.admin().key()));
    file.nodes().forEach(node -> builder.node(node.name(), node.url().toString()));
    return new Notes(cluster, builder.build());
  }

  static Write put(int number) {
    return Write.put("notes", Bytes.ofLong(number), noise(number));
  }

  void write(int count) {
    write(0, count);
  }

  void write(int from, int to) {
    for (int number = from; number < to; number++) {
      client.write(put(number));
    }
  }

  /** Writes rows, and waits until these nodes' logs no longer hold the first. */
  void outgrowTheLogOf(Collection<String> nodes, int count) {
    write(1);
    awaitCaughtUp(nodes);
    List<Path> early = nodes.stream().flatMap(node -> files(node, "log", ".seg").stream()).toList();
    write(1, count);
    Await.until("trimmed logs", PATIENCE, () -> early.stream().noneMatch(Files::exists));
  }

  /** Waits until these nodes have stored and applied all commits. A write waits for a majority. */
  void awaitCaughtUp(Collection<String> nodes) {
    long seqno = client.version(View.LINEARIZABLE).seqno();
    for (String node : nodes) {
      Await.until(
          node + " to catch up",
          PATIENCE,
          () -> {
            NodeStatus status = cluster.nodes().awaitStatus(node);
            return Stream.of(status.getDurable(), status.getApplied(), status.getCommitted())
                .allMatch(version -> version.getSeqno() >= seqno);
          });
    }
  }

  /** How far a node's files have come. A flush raises the most first, and the least at its end. */
  Reach reachOfFiles(String node) {
    return ReachFile.read(data(node, "engine/db")).reach();
  }

  /** Exhausts a node's quota after a write, which is repeated if a flush has taken it by then. */
  void exhaustQuotaBeforeTheFlushOf(Callable<TxId> write, String node) throws Exception {
    FaultyDisk disk = cluster.process(node).disk().orElseThrow();
    for (boolean isTooLate = true; isTooLate; ) {
      disk.mend();
      long seqno = write.call().seqno();
      disk.exhaustQuota();
      isTooLate = reachOfFiles(node).most().seqno() >= seqno;
    }
  }

  void assertHasTheFirst() {
    assertHas(0);
  }

  void assertHas(int number) {
    var row = client.get("notes", Bytes.ofLong(number), View.LINEARIZABLE).value();
    assertThat(row.map(Row::value)).contains(noise(number));
  }

  Path data(String node, String path) {
    return Path.of(cluster.file().node(node).data(), path);
  }

  /** The files with this ending in one of a node's data folders, sorted by name. */
  List<Path> files(String node, String folder, String ending) {
    try {
      return MoreFiles.listFiles(data(node, folder)).stream()
          .filter(file -> file.toString().endsWith(ending))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  static Bytes noise(int seed) {
    byte[] noise = new byte[1_000_000];
    new Random(seed).nextBytes(noise);
    return Bytes.wrap(noise);
  }
}
