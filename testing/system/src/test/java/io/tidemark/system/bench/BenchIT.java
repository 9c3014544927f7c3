package io.tidemark.system.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.cli.Main;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.Call;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.store.data.Horizon;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short runs on one cluster, so each also shows that the check holds over earlier runs' data. */
class BenchIT {
  private static final String SMALL =
      " --banks 6 --accounts 600 --connections 18 --seconds 1 --warm-up 0 --json";

  @AutoClose static LocalCluster cluster;

  private record Ended(int exitCode, String out, String err) {
    JsonNode result() {
      assertThat(exitCode).as(out + err).isZero();
      return Json.read(Bytes.utf8(out.lines().toList().getLast()), JsonNode.class);
    }
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    Path jar = folder.resolve("example.jar");
    assertThat(tidemark("bench example-jar " + jar).exitCode()).isZero();
    cluster = LocalCluster.options().voters(3).small().application(jar).start();
  }

  private static Ended tidemark(String arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitCode =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments.split(" ", -1));
    return new Ended(exitCode, out.toString(), err.toString());
  }

  private static Ended bench(String arguments) {
    return tidemark("bench " + arguments + " --cluster " + cluster.folder().clusterFile());
  }

  @ParameterizedTest
  @CsvSource({
    "steady --rate 500, excess_p99_ms",
    "market-close --rate 500, audit_keys_per_s",
    "capacity --rates 200, steps",
    "overload --rate 1000 --ordinary-rate 200, others_excess_p99_ms",
    "audit --rate 200, wait_p99_ratio",
    "bulk --senders 2 --batch 100, write_connections",
    "kv --rate 200, excess_p99_ms",
    "steady --rate 2000 --vary --seed 3 --wide-reads 100 --followed 50, shape",
    "market-close --rate 2000 --application example --vary --seed 4 --wide-reads 100, audits",
    "steady --rate 500 --role operator --wide-reads 100, application",
    "surge --rate 500 --stop-seconds 1, others_wait_p99_ms",
    "far --rate 200 --bulk-mb 2, bulk_mb_per_s"
  })
  void aScenarioReportsItsFieldsAndFindsNothingWrong(String scenario, String ownField) {
    JsonNode result = bench(scenario + SMALL).result();

    assertThat(result.fieldNames())
        .toIterable()
        .contains(
            ownField,
            "committed_per_s",
            "wait_p50_ms",
            "wait_p99_ms",
            "excess_p99_ms",
            "excess_p999_ms",
            "worst_bank_excess_p99_ms",
            "leader_changes",
            "replicated_bytes_per_tx",
            "leader_cpu_us_per_tx",
            "peak_rss_mb");
    assertThat(result.at("/counts/committed").asLong()).isPositive();
    assertThat(result.get("replicas_compared").asInt()).isEqualTo(3);
    assertThat(result.get("violations").asLong()).isZero();
  }

  @Test
  void aNonVoterServesTheBanksBesideTheLeaderAndHoldsTheSameState() throws IOException {
    try (var pair = LocalCluster.options().voters(1).nonVoters(1).small().start()) {
      String run = "bench steady --rate 500" + SMALL + " --cluster " + pair.folder().clusterFile();

      JsonNode result = tidemark(run).result();

      assertThat(pair.nodes().awaitStatus("east-1").getReplicasList())
          .filteredOn(Replica::getNonVoter)
          .extracting(Replica::getName)
          .containsExactly("east-2");
      URL metrics = pair.file().node("east-2").operations().resolve("/metrics").toURL();
      assertThat(Resources.toString(metrics, UTF_8))
          .containsPattern("(?m)^tidemark_writes_admitted_total [1-9]");
      assertThat(result.get("replicas_compared").asInt()).isEqualTo(2);
      assertThat(result.get("violations").asLong()).isZero();
    }
  }

  @Test
  void failoverFreezesTheLeaderOfItsOwnClusterAndOfNoOther() {
    String scenario = "failover --rate 200" + SMALL.replace("--seconds 1", "--seconds 4");
    assertThat(bench(scenario).err()).contains("needs a local cluster");

    JsonNode result = tidemark("bench " + scenario + " --voters 3 --node-heap-mb 512").result();

    assertThat(result.get("commit_gap_ms").asLong()).isGreaterThan(300);
    assertThat(result.get("replicas_compared").asInt()).isEqualTo(3);
    assertThat(result.get("violations").asLong()).isZero();
  }

  @Test
  void hotKeysAlsoContendsWithProceduresThatReadAndRewrite() {
    JsonNode result = bench("hot-keys --rate 200 --contenders 36 --calls 5" + SMALL).result();

    assertThat(result.at("/stages/procedures/storm_commits_per_s").isNumber()).isTrue();
    assertThat(result.at("/stages/procedures_100x/storm_commits_per_s").isNumber()).isTrue();
    assertThat(result.get("replicas_compared").asInt()).isEqualTo(3);
    assertThat(result.get("violations").asLong()).isZero();
  }

  @Test
  void aLedgerThatHasMoneyOfItsOwnIsLeftAlone() throws IOException {
    try (LocalCluster live = LocalCluster.options().voters(1).small().start()) {
      String there = " " + live.folder().clusterFile();
      String accounts =
          "{\"accounts\":[{\"account\":\"north/ops\",\"currency\":\"USD\",\"balance\":5}]}";
      assertThat(tidemark("call ledger.open " + accounts + " --dir" + there).exitCode()).isZero();

      Ended refused = tidemark("bench steady --rate 100" + SMALL + " --cluster" + there);

      assertThat(refused.err()).contains("accounts in USD");
      assertThat(tidemark("get l.supply EUR --dir" + there).exitCode()).isEqualTo(3);
    }
  }

  @Test
  void everyOperationGivesRightAnswersThroughEveryInterface() {
    JsonNode result = bench("wide --value-bytes 8 --callers 2 --seconds 1 --json").result();

    assertThat(result.get("operations")).hasSize(11 + 11 + 10);
    assertThat(result.get("violations").asLong()).isZero();
  }

  @Test
  void driversInThreeRegionsReportOneMergedResult(@TempDir Path folder) {
    List<JsonNode> results =
        IntStream.range(0, 3)
            .mapToObj(
                driver ->
                    "steady --rate 1000 --seed 5 --drivers east,central,west --driver %d --out %s/%d.json"
                        .formatted(driver, folder, driver))
            .map(
                arguments ->
                    CompletableFuture.supplyAsync(
                        () -> bench(arguments + SMALL), Thread::startVirtualThread))
            .toList()
            .stream()
            .map(run -> run.join().result())
            .toList();

    assertThat(results.getFirst().at("/counts/committed").asLong()).isBetween(750L, 1250L);
    for (String field :
        List.of("counts", "excess_p99_ms", "committed_per_s", "replicas_compared")) {
      assertThat(results)
          .extracting(result -> result.get(field))
          .containsOnly(results.getFirst().get(field));
    }
    for (String plot : List.of("time", "rate")) {
      Path png = folder.resolve(plot + ".png");
      assertThat(
              tidemark("bench plot %s %s/0.json --png %s".formatted(plot, folder, png)).exitCode())
          .isZero();
      assertThat(png).isNotEmptyFile();
    }
  }

  @Test
  void aPaymentThatNoReplyAccountsForIsAViolation() throws IOException {
    try (Load load = Load.connect(cluster.file(), fewAccounts(), 1, 1);
        var bank = load.clients().in("east", new Principal("bank-001", Role.MEMBER)).build()) {
      load.openAccounts(_ -> {});
      load.markStart();
      Tally tally = load.start(Schedule.EMPTY.then(500, Duration.ofMillis(300)), _ -> {}).await();
      bank.write(
          Call.of(new Order.Transfer(new Account(0, 1), new Account(0, 2), 7, "")).toWrite());
      load.checkBooks(tally);

      assertThat(load.violations().found().examples())
          .hasSize(3)
          .contains(
              "the balance of bank-001/000000001 is off by -7",
              "the balance of bank-001/000000002 is off by 7")
          .anyMatch(found -> found.matches("bank-001 has \\d+ new payments and legs, not \\d+"));
    }
  }

  @Test
  void aPaymentOrARewriteThatLeftNoRowIsAViolation() throws IOException {
    try (Load load = Load.connect(cluster.file(), fewAccounts(), 1, 1)) {
      load.openAccounts(_ -> {});
      load.markStart();
      var tally = new Tally(0, 6);
      var id = new TxId(1, Long.MAX_VALUE);
      tally.rows().post(new Order.Transfer(new Account(1, 1), new Account(0, 2), 7, "rent"), id);
      tally.rows().post(new Order.Rewrite(List.of(new Account(2, 1)), List.of("new")), id);
      load.checkBooks(tally);

      assertThat(load.violations().found().examples())
          .containsExactly(
              "bank-002 has 0 new payments and legs, not 1",
              "the details of bank-003/000000001 are not those of its last rewrite");
    }
  }

  @Test
  void paymentsThatRetiredDuringTheRunAreCheckedInTheArchive() throws IOException {
    Duration brief = Duration.ofSeconds(10);
    var budget = ClusterOptions.BUDGET.withRetentions(Duration.ofMinutes(5), brief, brief);
    try (var aging =
            LocalCluster.options().voters(1).budget(budget).small().archiveInFolder(null).start();
        Load load = Load.connect(aging.file(), fewAccounts(), 1, 1)) {
      load.openAccounts(_ -> {});
      load.markStart();
      Tally tally = load.start(Schedule.EMPTY.then(500, Duration.ofMillis(300)), _ -> {}).await();
      TxId early = load.admin().version(View.LINEARIZABLE);
      Await.until(
          "the first payments to retire",
          Duration.ofMinutes(3),
          () -> {
            tally.add(load.start(Schedule.EMPTY.then(50, Duration.ofMillis(300)), _ -> {}).await());
            var row = load.admin().get(Horizon.TABLE.name(), Horizon.KEY, View.LINEARIZABLE);
            Horizon horizon = Horizon.decode(row.value().map(Row::value).orElse(null));
            return horizon.retiredThrough().compareTo(early) >= 0;
          });
      tally.rows().post(new Order.Transfer(new Account(1, 1), new Account(0, 2), 7, "lost"), early);
      load.checkBooks(tally);

      assertThat(load.violations().found().examples())
          .as("only the payment that was never made")
          .singleElement()
          .asString()
          .matches("bank-002 has \\d+ new payments and legs, not \\d+");
    }
  }

  private static Traffic fewAccounts() {
    var traffic = new Traffic();
    traffic.banks = 6;
    traffic.accounts = 600;
    return traffic;
  }

  @Test
  void anOptionThatWouldDoNothingIsRefused() {
    Ended ended = bench("steady --voters 5");

    assertThat(ended.exitCode()).isEqualTo(2);
    assertThat(ended.err()).contains("--voters is for a local cluster");
  }

  @Test
  void aLedgerThatGotRealMoneyAfterATrialIsRefusedUnlessItIsMarkedYes() throws IOException {
    try (var live = LocalCluster.options().voters(1).small().start();
        Load load = Load.connect(live.file(), fewAccounts(), 1, 1)) {
      load.openAccounts(_ -> {});
      assertThat(load.openAccounts(_ -> {})).isZero();

      var real = new Open.NewAccount("bank-001/payroll", "EUR", 100_000, null);
      load.admin().write(Write.call(Ledger.OPEN, new Open(List.of(real))));
      assertThatThrownBy(() -> load.openAccounts(_ -> {})).hasMessageContaining("bank-001/EUR");
      load.admin().write(Write.put(Load.NOTES_TABLE, Bytes.utf8("disposable"), Bytes.utf8("no")));
      assertThatThrownBy(() -> load.openAccounts(_ -> {})).hasMessageContaining("disposable");
      load.admin().write(Write.put(Load.NOTES_TABLE, Bytes.utf8("disposable"), Bytes.utf8("yes")));
      assertThat(load.openAccounts(_ -> {})).isZero();
    }
  }
}
