package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.os.Trees;
import io.tidemark.wire.v1.Counters;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a real node does so that its disk does not become full. */
class FillingDiskIT {
  private static final String NODE = "east-1";

  @TempDir Path folder;

  @BeforeAll
  static void requireCompiler() {
    assumeTrue(FaultyDisk.isAvailable(), "shrinking a disk takes a C compiler");
  }

  @Test
  void theRecordRetiresEarlyOnceASecondStateNoLongerFits() throws IOException {
    var usual = ClusterOptions.BUDGET;
    var budget =
        usual
            .withLogDisk(16 << 20)
            .withRetentions(
                usual.historyRetention(), Duration.ofSeconds(2), usual.recordRetention());
    var options = LocalCluster.options().voters(1).budget(budget).small().faultyDisks(true);
    try (var cluster = options.archiveInFolder(null).start();
        var notes = Notes.in(cluster)) {
      // The machine's own disk may be three quarters full, which would also retire the record.
      leaveFree(cluster, 8192);
      TidemarkClient admin = notes.client();
      int rows = 0;
      while (stateMib(admin) < 100) {
        admin.write(undated(Notes.put(rows++)));
      }
      // A later flush would both enlarge the state and take from the room that is left for it.
      long rowsMib = ((long) rows * Notes.noise(0).length()) >> 20;
      Await.until("a state with all rows", Notes.PATIENCE, () -> stateMib(admin) >= rowsMib);
      Await.until(
          "a log that is smaller than the state",
          Notes.PATIENCE,
          () -> usedMib(cluster) < 2 * stateMib(admin));

      long period = writeAndReadHorizon(admin).period();
      Await.until(
          "five more periods",
          Notes.PATIENCE,
          () -> {
            leaveFree(cluster, 2 * stateMib(admin));
            return writeAndReadHorizon(admin).period() >= period + 5;
          });
      assertThat(writeAndReadHorizon(admin).retiredPeriods()).isZero();

      Await.until(
          "a period to retire, though a third of the disk is free",
          Notes.PATIENCE,
          () -> {
            leaveFree(cluster, stateMib(admin));
            return writeAndReadHorizon(admin).retiredPeriods() > 0;
          });
    }
  }

  @Test
  void newUndatedIdsAreRefusedOnlyToTheirLargestHolderAndOnlyIfTheyFillTheDisk()
      throws IOException {
    try (var cluster = Notes.withShortLog().voters(1).faultyDisks(true).start();
        var large = connect(cluster, "large");
        var small = connect(cluster, "small")) {
      assertThat(statusWithFree(cluster, 44)).as("small and fresh").doesNotContain("undated");
      TxId early = large.write(note("large", "early")).id();
      cluster.process(NODE).disk().orElseThrow().mend();
      cluster.process(NODE).stop();
      padUndatedIds(cluster, "large", 560);
      padUndatedIds(cluster, "small", 4);
      cluster.start(List.of(NODE));

      assertThat(statusWithFree(cluster, 500))
          .contains("will fill the disk", "large holds 53", "small holds 3")
          .doesNotContain("refused");
      assertThat(refusalOfNewId(large, "large")).isNull();

      assertThat(statusWithFree(cluster, 44))
          .containsPattern("large holds \\S+ MiB and is refused")
          .containsOnlyOnce("refused");
      Await.until("a refusal", Notes.PATIENCE, () -> refusalOfNewId(large, "large") != null);
      assertThat(refusalOf(large, note("large", "late")))
          .hasMessageContainingAll("no room", "has not run", "UUIDv7")
          .returns(ErrorCode.FORBIDDEN, TidemarkException::code);
      assertThat(large.lookUp("late")).isEmpty();
      assertThat(large.lookUp("early")).map(Outcome::id).contains(early);
      assertThat(large.write(note("large", "early")).id()).isEqualTo(early);
      assertThat(large.cancel("early").id()).isEqualTo(early);
      assertThat(large.cancel("never-sent").declined()).isTrue();
      assertThat(refusalOf(large, note("large", "2200-01-01/dated"))).isNull();
      assertThat(refusalOfNewId(small, "small")).isNull();

      // As little is free as before, but of a large disk that another program's file has filled.
      try (var other = new RandomAccessFile(data(cluster).resolve("other").toFile(), "rw")) {
        other.setLength(4L << 30);
      }
      assertThat(statusWithFree(cluster, 44)).doesNotContain("will fill the disk");
      Await.until(
          "the refused request to run",
          Notes.PATIENCE,
          () -> refusalOf(large, note("large", "late")) == null);
    }
  }

  /** Each megabyte of noise stands in for 30,000 IDs, which would take too long to send. */
  private static void padUndatedIds(LocalCluster cluster, String bank, int megabytes) {
    Path files = data(cluster).resolve("engine/db");
    try (var database = new Database(files, EngineOptions.LEAST_MEMORY_BYTES)) {
      for (int number = 0; number < megabytes; number++) {
        byte[] key = RequestKeys.UNDATED.key(Bytes.utf8("%s/%012d".formatted(bank, number)));
        byte[] noise = Notes.noise(number).array();
        var value = new ByteWriter(noise.length).put(noise, 0, noise.length);
        database.write(writes -> writes.put(Column.UNDATED, key, value));
      }
      database.flush();
    }
  }

  /** Resizes the disk, waits until the node has noticed, and runs {@code tidemark status}. */
  private String statusWithFree(LocalCluster cluster, int mebibytes) throws IOException {
    Await.until(
        mebibytes + " MiB free in the node's status",
        Notes.PATIENCE,
        () -> {
          leaveFree(cluster, mebibytes);
          Counters seen = cluster.nodes().awaitStatus(NODE).getCounters();
          return seen.getTotalDiskBytes() >> 20 == usedMib(cluster) + mebibytes
              && Math.abs((seen.getFreeDiskBytes() >> 20) - mebibytes) <= 1;
        });
    String status =
        new Shell(folder).run("tidemark status --dir " + cluster.folder().root()).output();
    assertThat(status).contains("MiB free");
    return status;
  }

  private static @Nullable TidemarkException refusalOfNewId(TidemarkClient client, String bank) {
    return refusalOf(client, note(bank, UUID.randomUUID().toString()));
  }

  private static @Nullable TidemarkException refusalOf(TidemarkClient client, Write write) {
    return catchThrowableOfType(TidemarkException.class, () -> client.write(write));
  }

  private static Write note(String bank, String requestId) {
    return Write.put("notes", Bytes.utf8(bank + "/note"), Bytes.EMPTY).withRequestId(requestId);
  }

  /** A busy machine may take longer to send a write than a dated ID's retention here. */
  private static Write undated(Write write) {
    return write.withRequestId(UUID.randomUUID().toString()).withFirstAttempt(Instant.EPOCH);
  }

  /** A period is sealed only if something was written in it. */
  private static Horizon writeAndReadHorizon(TidemarkClient admin) {
    admin.write(undated(Write.put("notes", Bytes.utf8("tick"), Bytes.EMPTY)));
    var row = admin.get(Horizon.TABLE.name(), Horizon.KEY, View.LINEARIZABLE).value();
    return Horizon.decode(row.map(Row::value).orElse(null));
  }

  private static void leaveFree(LocalCluster cluster, int mebibytes) {
    try {
      cluster.process(NODE).disk().orElseThrow().shrinkTo(usedMib(cluster) + mebibytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int stateMib(TidemarkClient admin) {
    return Math.toIntExact(admin.admin().status().getCounters().getDataDiskBytes() >> 20);
  }

  private static int usedMib(LocalCluster cluster) {
    return Math.toIntExact(Trees.bytesOf(data(cluster)) >> 20);
  }

  private static Path data(LocalCluster cluster) {
    return Path.of(cluster.file().node(NODE).data());
  }

  private static TidemarkClient connect(LocalCluster cluster, String bank) throws IOException {
    Inventory.KeyFiles keys = cluster.file().identity(new Principal(bank, Role.MEMBER));
    return TidemarkClient.builder()
        .timeout(Notes.PATIENCE)
        .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .seed(cluster.file().node(NODE).url().toString())
        .build();
  }
}
