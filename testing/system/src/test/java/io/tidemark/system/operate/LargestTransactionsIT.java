package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.client.Events;
import io.tidemark.client.Feed;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A history of the largest transactions, larger than the heap, goes through every long path. */
@Timeout(600)
class LargestTransactionsIT {
  /** What a node takes on a machine with 1.5 GiB, where it also uses the G1 collector. */
  private static final int HEAP_MIB = 512;

  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int CALLS = 72;
  private static final int FEW_ROWS = 8;
  private static final int MANY_ROWS = 45_000;
  private static final long ROWS = CALLS / 6 * (4L * FEW_ROWS + MANY_ROWS);

  @TempDir Path folder;

  /** Each call writes nearly 8 MiB. Most pack into almost nothing, so packed sizes mislead. */
  public static class Largest implements Application {
    static final Table ROWS = Table.of("largest.rows", Table.Layout.RECORD);
    static final Table VALUES = Table.of("largest.values", Table.Layout.LARGE);
    static final Bytes OWNER = Bytes.utf8("o/");

    @Override
    public String name() {
      return "largest";
    }

    @Override
    public List<Table> tables() {
      return List.of(ROWS, VALUES);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>("largest.write", Integer.class, Largest::write),
          Procedure.query("largest.indexed", Integer.class, (tx, _) -> indexed(tx)),
          Procedure.query("largest.retired", Integer.class, (tx, _) -> tx.retired().through()));
    }

    @Override
    public List<EventType> events() {
      return List.of(EventType.of("row", ROWS, row -> Map.of("value", row.value())));
    }

    @Override
    public RecordIndexer recordIndexer() {
      return new Indexer();
    }

    private static int write(Transaction tx, int call) {
      int kind = call % 6;
      int rows = kind == 0 ? MANY_ROWS : FEW_ROWS;
      var random = new SplittableRandom(call);
      for (int row = 0; row < rows; row++) {
        byte[] value = new byte[kind == 0 ? 140 : 1_000_000];
        if (kind <= 2) {
          random.nextBytes(value);
        }
        if (kind == 1) {
          tx.put(VALUES, Bytes.ofLong(row), Bytes.wrap(value));
        } else {
          tx.append(ROWS, OWNER, Bytes.wrap(value));
        }
      }
      return call;
    }

    private static long indexed(Transaction tx) {
      RecordIndex index = tx.recordIndex(ROWS);
      return index == null ? 0 : index.sumAfter(OWNER, 0);
    }
  }

  /** Lists each row under a key of its own, as long as a key may be, and counts them all. */
  private static final class Indexer implements RecordIndexer {
    @Override
    public int version() {
      return 1;
    }

    @Override
    public void index(Table table, Bytes key, Bytes value, Postings postings) {
      postings.list(key.concat(Bytes.wrap(new byte[KEY_BYTES - key.length()])), 1);
      postings.add(Largest.OWNER, 1);
    }
  }

  @Test
  void aNewReplicaCopiesTheHistoryRebuildsItsIndexAndProvesIt() throws Exception {
    try (var cluster =
        options()
            .budget(ClusterOptions.BUDGET.withMemory(256L << 20).withLogDisk(16 << 20))
            .start()) {
      List<TxId> ids = writeAll(cluster);
      String node = cluster.network().others(List.of(cluster.nodes().awaitLeader())).getLast();

      cluster.replaceMachine(node);
      cluster.start(List.of(node));
      cluster.nodes().awaitHealthy(cluster.file().names());

      try (var client = connect(cluster, node)) {
        awaitIndex(client);
        assertThat(client.receipts().get(ids.getFirst()).proofs()).hasSize(MANY_ROWS);
        assertThat(client.receipts().get(ids.getLast()).proofs()).hasSize(FEW_ROWS);
      }
      assertThat(Files.readString(cluster.process(node).log()))
          .contains("Installed the checkpoint");
      assertNoneRanOutOfHeap(cluster);
    }
  }

  @Test
  void theHistoryIsReplayedFollowedRetiredAndRestoredFromTheArchive() throws Exception {
    Duration brief = Duration.ofSeconds(12);
    var budget =
        ClusterOptions.BUDGET
            .withMemory(256L << 20)
            .withLogDisk(16 << 20)
            .withRetentions(brief, brief, brief);
    TxId last;
    try (var cluster = options().budget(budget).archiveInFolder(null).start()) {
      String node = cluster.network().others(List.of(cluster.nodes().awaitLeader())).getLast();
      cluster.process(node).stop();
      List<TxId> ids = writeAll(cluster);
      last = ids.getLast();

      cluster.start(List.of(node));
      cluster.nodes().awaitHealthy(cluster.file().names());

      try (var client = connect(cluster, node)) {
        Await.until("the rows to retire", PATIENCE, () -> retired(client) >= last.seqno());
        assertThat(rowsInFeed(client, last)).isEqualTo(ROWS);
        awaitEvents(client);
        assertThat(client.receipts().get(ids.getFirst()).proofs()).hasSize(MANY_ROWS);
        Bytes key = RecordKey.of(Largest.OWNER, last.seqno(), 0);
        assertThat(client.get(Largest.ROWS.name(), key, View.COMMITTED).value()).isPresent();
      }
      assertNoneRanOutOfHeap(cluster);
    }
    var shell = new Shell(folder);
    shell.ok("tidemark init --dir new --from c");
    assertThat(
            shell.ok(
                "env TIDEMARK_JAVA_OPTIONS=\"-Xmx%dm\" tidemark restore --rehearsal --archive %s --to %s new/east-1/node.toml"
                    .formatted(HEAP_MIB, folder.resolve("c/archive").toUri(), last)))
        .contains(last.toString());
  }

  private ClusterOptions options() throws IOException {
    Path jar = folder.resolve("largest.jar");
    var _ = Vault.writeJar(jar, Largest.class);
    return LocalCluster.options()
        .voters(3)
        .lease(ClusterOptions.PATIENT_LEASE)
        .budget(ClusterOptions.BUDGET.withMemory(256L << 20))
        .memoryOnDemand()
        .heap((long) HEAP_MIB << 20)
        .jvmOption("-XX:-UseZGC")
        .jvmOption("-XX:+UseG1GC")
        .jvmOption("-XX:G1HeapRegionSize=4m")
        .folder(folder.resolve("c"))
        .application(jar);
  }

  private static List<TxId> writeAll(LocalCluster cluster) throws IOException {
    List<TxId> ids = new ArrayList<>();
    try (var client = connect(cluster, cluster.nodes().awaitLeader())) {
      for (int call = 0; call < CALLS; call++) {
        // A busy machine may take longer over a call than its first attempt's date would allow.
        Write write = Write.call("largest.write", call).withRequestId("call-" + call);
        ids.add(client.write(write.withFirstAttempt(Instant.EPOCH)).id());
      }
    }
    return ids;
  }

  private static TidemarkClient connect(LocalCluster cluster, String node) throws IOException {
    var keys = cluster.file().identity(new Principal("admin", Role.ADMIN));
    return TidemarkClient.builder()
        .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .node(node, cluster.file().node(node).url().toString())
        .timeout(PATIENCE)
        .build();
  }

  private static void awaitIndex(TidemarkClient client) {
    Await.until(
        "the index to have every row",
        PATIENCE,
        () -> client.query("largest.indexed", 0, View.COMMITTED).result(Long.class) == ROWS);
  }

  private static long retired(TidemarkClient client) {
    return client.query("largest.retired", 0, View.COMMITTED).result(TxId.class).seqno();
  }

  private static long rowsInFeed(TidemarkClient client, TxId last) throws InterruptedException {
    long rows = 0;
    try (Feed feed = client.feed(TxId.ZERO, List.of(Largest.ROWS.name()))) {
      while (feed.position().seqno() < last.seqno()) {
        rows += feed.poll(PATIENCE).size();
      }
    }
    return rows;
  }

  private static void awaitEvents(TidemarkClient client) throws InterruptedException {
    try (Events events = client.events("largest", TxId.ZERO.toString())) {
      for (long heard = 0; heard < ROWS; ) {
        heard += events.poll(PATIENCE).size();
      }
    }
  }

  private static void assertNoneRanOutOfHeap(LocalCluster cluster) throws IOException {
    assertThat(cluster.deaths()).isEmpty();
    for (String node : cluster.file().names()) {
      assertThat(Files.readString(cluster.process(node).log())).doesNotContain("OutOfMemory");
    }
  }
}
