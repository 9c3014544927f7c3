package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Ledger;
import io.tidemark.store.data.Horizon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive's folder is lost, and an empty one takes its place. */
class LostArchiveIT {
  private static final Duration PATIENCE = Duration.ofMinutes(4);

  @TempDir Path folder;

  @Test
  void theCommandsSaySoAndARecordThatItLacksStaysOnTheNodes() throws IOException {
    Path archive = folder.resolve("archive");
    var shell = new Shell(folder);
    ClusterOptions options =
        LocalCluster.options()
            .folder(folder.resolve("c"))
            .voters(1)
            .budget(ClusterOptions.BUDGET.withLogDisk(16 << 20))
            .small()
            .archive(archive.toUri(), null);
    try (var cluster = options.start();
        var client = ApplicationUpgradeIT.connect(cluster.file())) {
      var node = cluster.file().nodes().getFirst();
      TxId funded = fund(client);
      Path firstSegment = Path.of(node.data(), "log", "000000000001.seg");
      Await.until(
          "the log to be trimmed",
          PATIENCE,
          () -> {
            note(client, noise());
            return !Files.exists(firstSegment);
          });
      shell.ok("tidemark archive sync --dir c");

      Files.move(archive, folder.resolve("lost"));
      assertThat(shell.run("tidemark archive sync --dir c --wait 3").output())
          .contains("not known to hold");

      cluster.process(node.name()).kill();
      Files.createDirectory(archive);
      Path config = cluster.folder().configFile(node.name());
      Files.writeString(
          config,
          Files.readString(config)
              .replaceAll("(request|record)_retention = .*", "$1_retention = \"3s\""));
      cluster.start(List.of(node.name()));
      shell.ok("tidemark archive sync --dir c --wait 200");
      // A seal takes a second or more, so these are several retentions.
      long period = horizon(client).period();
      Await.until(
          "more periods",
          PATIENCE,
          () -> {
            note(client, Bytes.EMPTY);
            return horizon(client).period() > period + 12;
          });

      assertThat(horizon(client).retiredThrough()).isLessThan(funded);
      assertThat(shell.ok("tidemark ledger statement --dir c north/a")).contains(funded.toString());
    }
  }

  private static TxId fund(TidemarkClient client) {
    var account = Map.of("account", "north/a", "currency", "EUR", "balance", 0);
    client.write(Write.call(Ledger.OPEN, Map.of("accounts", List.of(account))));
    var funding = Map.of("account", "north/a", "amount", 7, "currency", "EUR", "reference", "f");
    return client.write(Write.call(Ledger.FUND, funding)).id();
  }

  private static Bytes noise() {
    byte[] value = new byte[1_000_000];
    new Random().nextBytes(value);
    return Bytes.wrap(value);
  }

  /** Under an undated ID, since a busy machine may take longer than the retention to send it. */
  private static void note(TidemarkClient client, Bytes value) {
    Write put = Write.put("notes", Bytes.utf8("k"), value);
    client.write(put.withRequestId(UUID.randomUUID().toString()).withFirstAttempt(Instant.EPOCH));
  }

  private static Horizon horizon(TidemarkClient client) {
    var row = client.get(Horizon.TABLE.name(), Horizon.KEY, View.LINEARIZABLE).value();
    return Horizon.decode(row.map(Row::value).orElse(null));
  }
}
