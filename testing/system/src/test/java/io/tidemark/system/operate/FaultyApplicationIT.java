package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.client.Events;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger beside an application whose functions fail on the node's shared threads. */
@Timeout(300)
class FaultyApplicationIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path folder;

  /** Each function does what its row says. */
  public static final class Faulty implements Application, RecordIndexer {
    private static final Table JOBS = Table.of("faulty.jobs", Table.Layout.SMALL);
    private static final Table SALES = Table.of("faulty.sales", Table.Layout.RECORD);

    private static Instant fail(Bytes how) {
      if (how.asUtf8().equals("hang")) {
        new Semaphore(0).acquireUninterruptibly();
      }
      throw new OutOfMemoryError("a length was misread");
    }

    @Override
    public String name() {
      return "faulty";
    }

    @Override
    public List<Table> tables() {
      return List.of(JOBS, SALES);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>(
              "faulty.add",
              String.class,
              (tx, how) -> {
                tx.put(JOBS, Bytes.utf8("north/1"), Bytes.utf8(how));
                tx.append(SALES, Bytes.utf8("north/"), Bytes.utf8(how));
                return null;
              }));
    }

    @Override
    public List<Sweep> sweeps() {
      return List.of(new Sweep(JOBS, "faulty.add", row -> fail(row.value()), _ -> ""));
    }

    @Override
    public List<EventType> events() {
      return List.of(EventType.of("sale", SALES, change -> fail(change.value())));
    }

    @Override
    public RecordIndexer recordIndexer() {
      return this;
    }

    @Override
    public int version() {
      return 1;
    }

    @Override
    public void index(Table table, Bytes key, Bytes value, Postings postings) {
      var _ = fail(value);
    }

    @Override
    public void total(Table table, Row row, ObjLongConsumer<String> totals) {
      var _ = fail(row.value());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"throw", "hang"})
  void paymentsEventsLapsesAndSummariesGoOnAndStatusNamesTheCulprit(String how) throws Exception {
    Path jar = folder.resolve("faulty.jar");
    var _ = Vault.writeJar(jar, Faulty.class);
    Duration brief = Duration.ofSeconds(6);
    try (LocalCluster cluster =
            LocalCluster.options()
                .voters(1)
                .small()
                .budget(ClusterOptions.BUDGET.withRetentions(Duration.ofMinutes(5), brief, brief))
                .folder(folder.resolve("c"))
                .archiveInFolder(null)
                .application(jar)
                .start();
        TidemarkClient client = ApplicationUpgradeIT.connect(cluster.file());
        TidemarkClient north = connectAsNorth(cluster.file())) {
      String opened =
          call(
              client,
              "ledger.open",
              """
              {"accounts": [{"account": "north/a", "currency": "EUR", "balance": 1000},
                            {"account": "south/a", "currency": "EUR", "balance": 0}]}""");
      var _ = call(client, "faulty.add", '"' + how + '"');

      for (int reader = 0; reader < 3; reader++) {
        try (Events events = client.events("faulty", opened)) {
          assertThatThrownBy(() -> awaitEvent(events))
              .hasMessageContaining("failed to make an event");
        }
      }
      for (String function : List.of("event", "sweep", "record indexer", "total")) {
        String culprit = "application faulty: the " + function;
        Await.until(
            culprit, PATIENCE, () -> client.admin().status().getLimitedBy().contains(culprit));
      }
      Await.until(
          "the period's summary",
          PATIENCE,
          () ->
              client.scan("sys.summaries", KeyRange.ALL, View.COMMITTED).stream()
                  .anyMatch(row -> row.value().asUtf8().contains("faulty.sales")));
      requireWorkingLedger(north, "first");

      List<String> nodes = cluster.file().names();
      cluster.process(nodes.getFirst()).kill();
      cluster.start(nodes);
      cluster.nodes().awaitHealthy(nodes);
      requireWorkingLedger(north, "second");
    }
  }

  private static void requireWorkingLedger(TidemarkClient client, String name)
      throws InterruptedException {
    String payment =
        """
        "from": "north/a", "to": "south/a", "amount": 1, "currency": "EUR"\
        """;
    try (Events events = client.events("ledger", client.version(View.COMMITTED).toString())) {
      var _ = call(client, "ledger.transfer", "{%s, \"message\": \"%s\"}".formatted(payment, name));
      awaitEvent(events);
    }
    var _ =
        call(
            client,
            "ledger.hold",
            "{%s, \"hold\": \"north/%s\", \"expires_at_ms\": %d}"
                .formatted(payment, name, System.currentTimeMillis() + 10_000));
    Await.until(
        "the hold to lapse",
        PATIENCE,
        () ->
            "0"
                .equals(
                    String.valueOf(
                        client
                            .query(
                                "ledger.account", Map.of("account", "north/a"), View.LINEARIZABLE)
                            .result(Map.class)
                            .get("held"))));
  }

  private static void awaitEvent(Events events) throws InterruptedException {
    while (events.poll(PATIENCE).isEmpty()) {
      // That was a heartbeat.
    }
  }

  /** Under an undated ID, which the brief retention cannot make too old. */
  private static String call(TidemarkClient client, String procedure, String arguments) {
    var outcome =
        client.write(
            Write.callJson(procedure, Bytes.utf8(arguments))
                .withRequestId("call" + arguments.hashCode()));
    assertThat(outcome.declined()).as(procedure).isFalse();
    return outcome.id().toString();
  }

  private static TidemarkClient connectAsNorth(ClusterFile cluster) throws IOException {
    var keys = cluster.identity(new Principal("north", Role.MEMBER));
    return TidemarkClient.builder()
        .timeout(PATIENCE)
        .identity(Path.of(cluster.ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .seed(cluster.nodes().getFirst().url().toString())
        .build();
  }
}
