package io.tidemark.system.user;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.cli.Main;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.identity.Identity;
import io.tidemark.wire.v1.RecoverRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequestBuilder;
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
    assertThat(run("request", "never-sent").exit()).isEqualTo(3);
    assertThat(run("request", "never-sent").err()).contains("request of admin is not Committed");
    assertThat(
            run("request", "never-sent", "--cancel", "--first-attempt", "2999-01-01T00:00:00Z")
                .err())
        .contains("dated in the future");
    assertThat(run("request", "never-sent", "--cancel").out())
        .startsWith("Cancelled by")
        .contains("a request of admin");
    assertThat(run("request", "never-sent", "--json").out()).contains("\"cancelled\":true");
    assertThat(run("tx", first).out()).isEqualToIgnoringNewLines(first + " Committed");
    assertThat(run("scan", "notes", "--after", second).out()).startsWith("k\t" + second);
    assertThat(run("feed", "notes", "--after", first, "--count", "1").out()).startsWith(second);
    assertThat(run("feed", "notes", "--after", first, "--count", "1", "--transactions").out())
        .startsWith(second)
        .contains("\tadmin\t");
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
    String total = "--total=EUR=1200600";
    assertThat(run("ledger", "import", file, total).out()).contains("1200 opened");
    assertThat(run("ledger", "import", file, total).out()).contains("0 opened, 1200 already open");
    Files.writeString(
        Path.of(file), rows.replace("/700;EUR;1.000", "/700;EUR;2.000") + "bank-0/new;EUR;1\n");
    Run changed = run("ledger", "import", file, "--total=EUR=1201601");
    assertThat(changed.exit()).isEqualTo(1);
    assertThat(changed.err()).contains("a.csv:702: bank-0/700 is already open").hasLineCount(1);
    Files.writeString(Path.of(file), "account;currency;balance;branch\nbnk-1/new;EUR;1;x\n");
    Run slip = run("ledger", "import", file, "--total=EUR=1");
    assertThat(slip.exit()).isEqualTo(1);
    assertThat(slip.err()).contains("ignored: branch", "a.csv:2: there is no bank bnk-1");

    cluster.file().identity(new Principal("bank-0", Role.MEMBER));
    String pay =
        "{\"from\":\"bank-0/0\",\"to\":\"bank-1/1\",\"amount\":100000,\"currency\":\"EUR\"}";
    assertThat(run("call", "ledger.transfer", pay).exit()).isEqualTo(1);
    assertThat(run("call", "ledger.transfer", pay, "--as", "bank-0").exit()).isZero();
    Run again = run("call", "ledger.transfer", pay, "--as", "bank-0");
    assertThat(again.exit()).isEqualTo(4);
    assertThat(again.out()).contains("insufficient_funds", "bank-0/0,EUR is short by 99950");

    JsonNode audit = run("ledger", "audit", "--full", "--json").json();
    assertThat(audit.at("/totals/0/available").asLong()).isEqualTo(1200 * 100_050L);
    assertThat(run("put", "l.av", "bank-0/0,EUR", "12345678").err()).contains("FORBIDDEN");
  }

  @Test
  void aBankKeepsItsOwnKeyAndIsShutOutByItsSerialNumberInDecimal() throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    Path request = folder.resolve("own.csr");
    try (var pem = new JcaPEMWriter(Files.newBufferedWriter(request))) {
      pem.writeObject(
          new JcaPKCS10CertificationRequestBuilder(new X500Name("OU=admin,CN=x"), keys.getPublic())
              .build(new JcaContentSignerBuilder("SHA256withRSA").build(keys.getPrivate())));
    }
    String dir = cluster.folder().root().toString();
    assertThat(
            Main.commandLine()
                .execute("cert", "issue", "own", "--dir", dir, "--csr", request.toString()))
        .isZero();
    var files = cluster.file().keyFiles("own");
    assertThat(Path.of(files.key())).doesNotExist();
    Identity identity = Identity.read(Path.of(files.cert()));
    assertThat(identity.principal()).isEqualTo(new Principal("own", Role.MEMBER));

    try (var pem = new JcaPEMWriter(Files.newBufferedWriter(Path.of(files.key())))) {
      pem.writeObject(new JcaPKCS8Generator(keys.getPrivate(), null));
    }
    assertThat(run("put", "owned", "own/k", "v", "--as", "own").exit()).isZero();

    String decimal = new BigInteger(identity.serial(), 16).toString();
    assertThat(Main.commandLine().execute("cert", "revoke", "--dir", dir, "--serial", decimal))
        .isZero();
    assertThat(run("get", "sys.revoked", identity.serial(), "--view", "linearizable").exit())
        .isZero();
  }

  @Test
  void leadershipMovesAndTheReplicasStillAgree() throws IOException {
    JsonNode status = statusOnce(answer -> answer.exit() == 0, "--json").json();
    String leader = status.get("leader").asText();
    String next = cluster.network().others(List.of(leader)).getFirst();
    long term = status.get("term").asLong();
    assertThat(run("transfer-leader", next).exit()).isZero();
    String id = run("put", "moved", "k", "v", "--json").json().get("txid").asText();
    assertThat(TxId.parse(id).term()).isGreaterThan(term);
    assertThat(run("compare", "--at", id, "--json").json().get("answered").asInt()).isEqualTo(3);
    cluster.nodes().awaitHealthy(cluster.file().names());
    assertThat(statusOnce(answer -> answer.out().contains("1 more failure")).out())
        .contains("possible", leader, next);
  }

  @Test
  void theFeedPrintsARequestIdAsTheOtherVerbsTakeIt() throws IOException {
    String id = "INV\\2027\\1";
    String before = run("put", "invoices", "k", "v", "--json").json().get("txid").asText();
    assertThat(run("put", "invoices", "k", "w", "--request-id", id).exit()).isZero();

    Run feed = run("feed", "invoices", "--after", before, "--count=1", "--transactions", "--json");
    assertThat(feed.json().get("request_id").asText()).isEqualTo(id);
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
  void recoverLeavesANodeThatTheFolderNoLongerListsToItsPeers() {
    Run run = run("recover", "--accept-risk", cluster.file().names().getFirst(), "removed-1");
    assertThat(run.exit()).as(run.err()).isZero();
    assertThat(run.err()).contains("cluster.json lacks removed-1");
  }

  @Test
  void recoverTakesTheRevokedNameOfANodeThatIsStillConfigured() {
    List<String> names = cluster.file().names();
    var request =
        RecoverRequest.newBuilder().setAcceptRisk(true).addRevoked("name/" + names.getLast());
    var reply =
        cluster.nodes().stub(names.getFirst(), Duration.ofMinutes(1)).recover(request.build());
    assertThat(reply.getMessage()).contains("nothing was done");
  }

  @Test
  void recoverDoesNothingUntilItsRiskIsAccepted() {
    Run run = run("recover", cluster.file().names().getFirst());
    assertThat(run.exit()).isEqualTo(2);
    assertThat(run.err()).contains("Committed writes may be lost");
  }

  /** The command leaves out a node that is slow to answer. */
  private static Run statusOnce(Predicate<Run> isWhole, String... options) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> run(ObjectArrays.concat("status", options)), isWhole);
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
