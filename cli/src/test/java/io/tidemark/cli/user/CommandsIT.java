package io.tidemark.cli.user;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.cli.Main;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The user's verbs, against three real processes. */
@Timeout(180)
class CommandsIT {
  @AutoClose static LocalCluster cluster;
  @TempDir Path folder;

  private record Run(int exit, String out, String err) {
    JsonNode json() throws IOException {
      assertThat(exit).as(out + err).isZero();
      return Json.MAPPER.readTree(out);
    }
  }

  @BeforeAll
  static void start() throws IOException {
    cluster = LocalCluster.options().voters(3).small().start();
  }

  @Test
  void aKeyIsWrittenReadAndDeletedWithItsHistoryKept() throws IOException {
    String first = run("put", "notes", "k", "one", "--json").json().get("txid").asText();
    String second = run("put", "notes", "k", "two\n", "--json").json().get("txid").asText();
    assertThat(run("get", "notes", "k", "--after", second).out())
        .isEqualToIgnoringNewLines("two\\x0a");
    assertThat(run("get", "notes", "k", "--at", first).out()).isEqualToIgnoringNewLines("one");
    assertThat(run("tx", first).out()).isEqualToIgnoringNewLines(first + " Committed");
    assertThat(run("scan", "notes", "--after", second).out()).startsWith("k\t" + second);
    assertThat(run("feed", "notes", "--after", first, "--count", "1").out()).startsWith(second);
    assertThat(run("delete", "notes", "k").exit()).isZero();
    assertThat(run("get", "notes", "k", "--view", "linearizable").exit()).isEqualTo(3);
    assertThat(run("history", "notes", "k").out()).containsSubsequence("(deleted)", "two", "one");
  }

  @Test
  void accountsAreImportedOnceAndTheBooksBalanceAfterAPayment() throws IOException {
    String rows =
        IntStream.range(0, 1200)
            .mapToObj(i -> "bank-" + i % 2 + "/" + i + ";EUR;1.000,50\n")
            .collect(Collectors.joining("", "account;currency;balance\n", ""));
    String file = Files.writeString(folder.resolve("a.csv"), rows).toString();
    assertThat(run("ledger", "import", file).out()).contains("1200 opened");
    assertThat(run("ledger", "import", file).out()).contains("0 opened, 1200 already open");
    Files.writeString(Path.of(file), rows.replace("/700;EUR;1.000", "/700;EUR;2.000"));
    Run changed = run("ledger", "import", file);
    assertThat(changed.exit()).isEqualTo(1);
    assertThat(changed.err()).contains("a.csv:702: bank-0/700 is already open").hasLineCount(1);

    cluster.file().identity(new Principal("bank-0", Role.MEMBER));
    String pay =
        "{\"from\":\"bank-0/0\",\"to\":\"bank-1/1\",\"amount\":100000,\"currency\":\"EUR\"}";
    assertThat(run("call", "ledger.transfer", pay).exit()).isEqualTo(1);
    assertThat(run("call", "ledger.transfer", pay, "--as", "bank-0").exit()).isZero();
    Run again = run("call", "ledger.transfer", pay, "--as", "bank-0");
    assertThat(again.exit()).isEqualTo(4);
    assertThat(again.out()).contains("insufficient_funds");

    JsonNode audit = run("ledger", "audit", "--full", "--json").json();
    assertThat(audit.at("/totals/0/available").asLong()).isEqualTo(1200 * 100_050L);
    assertThat(run("put", "l.av", "bank-0/0,EUR", "12345678").err()).contains("FORBIDDEN");
  }

  @Test
  void leadershipMovesAndTheReplicasStillAgree() throws IOException {
    String leader = run("status", "--json").json().get("leader").asText();
    String next = cluster.network().others(List.of(leader)).getFirst();
    long term = run("status", "--json").json().get("term").asLong();
    assertThat(run("transfer-leader", next).exit()).isZero();
    String id = run("put", "moved", "k", "v", "--json").json().get("txid").asText();
    assertThat(TxId.parse(id).term()).isGreaterThan(term);
    assertThat(run("compare", "--at", id, "--json").json().get("answered").asInt()).isEqualTo(3);
    cluster.nodes().awaitHealthy(cluster.file().names());
    assertThat(run("status").out()).contains("possible", "1 more failure", leader, next);
  }

  @Test
  void anArgumentThatTheLocaleSpoiledIsNotStored() {
    Run run = run("put", "spoiled", "k", new String("café".getBytes(UTF_8), US_ASCII));

    assertThat(run.exit()).isEqualTo(2);
    assertThat(run.err()).contains("LC_ALL");
    assertThat(run("get", "spoiled", "k", "--view", "linearizable").exit()).isEqualTo(3);
  }

  @Test
  void aLocalClustersNodesGetTheLaunchersEnvironment() throws IOException {
    long pid = cluster.process(cluster.file().names().getFirst()).pid().orElseThrow();
    assertThat(Files.readString(Path.of("/proc/" + pid + "/environ"), ISO_8859_1))
        .contains("GLIBC_TUNABLES=");
  }

  @Test
  void recoverDoesNothingUntilItsRiskIsAccepted() {
    Run run = run("recover", cluster.file().names().getFirst());
    assertThat(run.exit()).isEqualTo(2);
    assertThat(run.err()).contains("Committed writes may be lost");
  }

  private static Run run(String... words) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    List<String> line = new ArrayList<>(List.of(words));
    line.addAll(List.of("--dir", cluster.folder().root().toString(), "--timeout", "60"));
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err, true))
            .execute(line.toArray(String[]::new));
    return new Run(exit, out.toString(), err.toString());
  }
}
