package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.client.Outcome;
import io.tidemark.client.Rows;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Payment;
import io.tidemark.ledger.PaymentLookUp;
import io.tidemark.ledger.Queries;
import io.tidemark.ledger.ReferenceSearch;
import io.tidemark.ledger.Statements;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.period.Forgetting;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Payments leave three real nodes for the archive, and nothing that a bank is told goes wrong. */
@Timeout(300)
class RetirementIT {
  private static final Duration RETENTION = Duration.ofSeconds(6);

  @TempDir Path folder;

  @Test
  void retiredPaymentsAreNeverAbsentNeverPaidAgainAndStillInStatementsAndAudits() throws Exception {
    var budget = ClusterOptions.BUDGET.withRetentions(Duration.ofMinutes(5), RETENTION, RETENTION);
    var options =
        LocalCluster.options().folder(folder.resolve("c")).voters(3).budget(budget).small();
    try (var cluster = options.archive(folder.resolve("archive").toUri(), null).start();
        var admin = connect(cluster, new Principal("admin", Role.ADMIN));
        var north = connect(cluster, new Principal("north", Role.MEMBER))) {
      var accounts = Map.of("accounts", List.of(account("north/a"), account("south/b")));
      TxId opened = admin.write(call(Ledger.OPEN, accounts)).id();
      Write first = payment(7, "first");
      TxId firstId = north.write(first).id();
      List<TxId> ids = new ArrayList<>(List.of(firstId));
      admin.write(call(Ledger.CLOSE, Map.of("cycle", "one")));
      ids.add(north.write(payment(1, "second")).id());
      TxId closed = admin.write(call(Ledger.CLOSE, Map.of("cycle", "two"))).id();
      Await.until(
          "the first payment to be retired",
          Duration.ofMinutes(3),
          () -> {
            ids.add(north.write(payment(1, "later-" + ids.size())).id());
            try (Snapshot now = admin.pin(admin.version(View.LINEARIZABLE))) {
              Rows kept = now.scanUnarchived(Tables.PAYMENTS.name(), KeyRange.ALL);
              return kept.archivedThrough().compareTo(closed) >= 0;
            }
          });

      assertThat(north.write(first))
          .returns(firstId, Outcome::id)
          .returns(true, Outcome::duplicate);
      assertThatThrownBy(() -> admin.scan(Tables.PAYMENTS.name(), KeyRange.ALL, View.LINEARIZABLE))
          .hasMessageContaining("only in the archive");
      assertThat(north.receipts().get(firstId).verify(north.receipts().policy()).rows())
          .map(row -> Payment.decode(row.key(), row.value()).amount())
          .containsExactly(7L);
      Bytes owner = Bytes.utf8("north/south/");
      String payments = Tables.PAYMENTS.name();
      assertThat(
              north
                  .get(payments, RecordKey.of(owner, firstId.seqno(), 0), View.LINEARIZABLE)
                  .value())
          .hasValueSatisfying(row -> assertThat(row.version()).isEqualTo(firstId));
      assertThat(north.get(payments, RecordKey.of(owner, 1, 0), View.LINEARIZABLE).value())
          .isEmpty();
      assertThatThrownBy(() -> north.write(listing(0))).hasMessageContaining("only in the archive");
      KeyRange pair = RecordKey.after(Keys.payments("north", "south"), 0);
      assertThat(north.scan(Tables.PAYMENTS.name(), pair, View.LINEARIZABLE))
          .map(Row::version)
          .isEqualTo(ids);
      long inAMinute = System.currentTimeMillis() + 60_000;
      assertThat(north.write(listing(inAMinute)).result(Queries.Payments.class).payments())
          .isEmpty();

      var funding = Map.of("account", "south/b", "amount", 1, "currency", "EUR", "reference", "f");
      ids.add(admin.write(call(Ledger.FUND, funding)).id());
      var legs =
          List.of(
              Map.of("account", "north/a", "amount", -1),
              Map.of("account", "south/b", "amount", 1));
      ids.add(north.write(call(Ledger.NET, Map.of("currency", "EUR", "legs", legs))).id());
      var shell = new Shell(folder);
      assertThat(shell.ok("tidemark ledger audit --full --dir c")).contains("as do the payments");
      assertThat(shell.ok("tidemark ledger audit --full --reread --dir c"))
          .contains("as do the payments");
      assertThat(shell.ok("tidemark archive check --dir c"))
          .contains("Period 0, ", "matches its hash");
      shell.ok("tidemark compare --dir c");
      shell.ok("tidemark export --dir c extract");
      List<TxId> exported = new ArrayList<>();
      for (String line : Files.readAllLines(folder.resolve("extract/l.pa.jsonl"))) {
        exported.add(TxId.parse(Json.MAPPER.readTree(line).get("version").asText()));
      }
      assertThat(exported).as("archived and kept").isEqualTo(ids.subList(0, ids.size() - 2));
      cluster.file().identity(new Principal("south", Role.MEMBER));
      List<JsonNode> lines = statement(shell, "south/b --as south");
      assertThat(lines).map(line -> TxId.parse(line.get("txid").asText())).isEqualTo(ids);
      assertThat(lines.getFirst().get("amount").asLong()).isEqualTo(7);
      assertThat(lines.getLast().get("balance").asLong()).isEqualTo(1_000_000 + 6L + ids.size());

      var unbounded = Map.of("account", "north/a");
      assertThatThrownBy(() -> north.write(call(Ledger.STATEMENT, unbounded)))
          .hasMessageContaining("only in the archive");
      assertThat(
              north
                  .query(Ledger.PAYMENT, Map.of("txid", firstId), View.LINEARIZABLE)
                  .result(PaymentLookUp.Found.class)
                  .amount())
          .isEqualTo(7);
      assertThat(
              north
                  .query(Ledger.PAYMENT, Map.of("reference", "first"), View.LINEARIZABLE)
                  .result(ReferenceSearch.Page.class)
                  .payments())
          .map(ReferenceSearch.Match::txid)
          .containsExactly(firstId);
      assertThat(
              north
                  .query(Ledger.STATEMENT, unbounded, View.at(closed))
                  .result(Statements.Page.class)
                  .entries())
          .as("at a version that still had them")
          .hasSize(2);
      List<JsonNode> since = statement(shell, "south/b --as south --since 2020-01-01T00:00:00Z");
      assertThat(since.removeFirst().toString()).contains("opening", "\"amount\":1000000,");
      assertThat(since).isEqualTo(lines);
      assertThat(statement(shell, "south/b --as south --cycle one"))
          .containsExactly(lines.getFirst());
      assertThat(statement(shell, "south --cycle two"))
          .satisfiesExactly(
              entry -> assertThat(entry.get("txid")).isEqualTo(lines.get(1).get("txid")),
              totals ->
                  assertThat(totals)
                      .hasToString(
                          "{\"opening\":{\"EUR\":1000007},\"closing\":{\"EUR\":1000008}}"));

      shell.ok("tidemark export --dir c --as south --cycle two two");
      assertThat(folder.resolve("two/balances.csv"))
          .content()
          .contains("two,south,south/b,EUR,1000007,1000008,1");

      assertOnlyAnAdminForgetsAndUndatedIdsAreThenRefused(admin, north);
      shell.ok("tidemark compare --dir c");

      // The nodes still have the whole log, which must not stand in for the archive.
      Files.move(folder.resolve("archive"), folder.resolve("away"));
      String checked =
          shell.failsInTheEnd("tidemark archive check --dir c --timeout", "cannot read now");
      assertThat(Pattern.compile("Period \\d+, through (\\S+),").matcher(checked).results())
          .as("only a period with no rows needs no archive")
          .allMatch(period -> TxId.parse(period.group(1)).compareTo(opened) < 0);
    }
  }

  private static void assertOnlyAnAdminForgetsAndUndatedIdsAreThenRefused(
      TidemarkClient admin, TidemarkClient north) {
    Write forget = call(Forgetting.PROCEDURE, Map.of("identity", "north"));
    assertThatThrownBy(() -> north.write(forget)).hasMessageContaining("only an admin");
    admin.write(forget);
    Await.until(
        "a new undated ID to be refused",
        Duration.ofMinutes(1),
        () ->
            String.valueOf(
                    catchThrowable(() -> north.write(payment(1, UUID.randomUUID().toString()))))
                .contains("forgotten"));
    assertThat(north.write(payment(1, "2200-01-01/dated")).declined()).isFalse();
  }

  private static List<JsonNode> statement(Shell shell, String arguments) throws Exception {
    List<JsonNode> lines = new ArrayList<>();
    for (String line :
        shell.ok("tidemark ledger statement --json --dir c " + arguments).lines().toList()) {
      lines.add(Json.MAPPER.readTree(line));
    }
    return lines;
  }

  private static Map<String, Object> account(String name) {
    return Map.of("account", name, "currency", "EUR", "balance", 1_000_000);
  }

  private static Write payment(long amount, String reference) {
    var transfer = new Transfer("north/a", "south/b", amount, "EUR", null, reference);
    return call(Ledger.TRANSFER, transfer).withRequestId(reference);
  }

  private static Write listing(long sinceMs) {
    return call(Ledger.PAYMENTS, Map.of("payer", "north", "payee", "south", "since_ms", sinceMs));
  }

  /** Under an undated ID, since a busy machine may take longer than this retention to send it. */
  private static Write call(String procedure, Object arguments) {
    return Write.call(procedure, arguments)
        .withRequestId(UUID.randomUUID().toString())
        .withFirstAttempt(Instant.EPOCH);
  }

  private static TidemarkClient connect(LocalCluster cluster, Principal who) throws IOException {
    Inventory.KeyFiles keys = cluster.file().identity(who);
    return TidemarkClient.builder()
        .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .seed(cluster.file().nodes().getFirst().url().toString())
        .build();
  }
}
