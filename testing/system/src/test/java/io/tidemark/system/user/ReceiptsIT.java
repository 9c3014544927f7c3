package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.ProvedRow;
import io.tidemark.api.receipt.Receipt;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.api.receipt.RowProof;
import io.tidemark.client.Outcome;
import io.tidemark.client.Receipts;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.ledger.Funding;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.NettingShare;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.operate.TakeOver;
import io.tidemark.system.release.Programs;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReceiptRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A bank's receipts and a regulator's notary, on three real nodes and after those are gone. */
@Timeout(400)
class ReceiptsIT {
  private static final Principal ADMIN = new Principal("admin", Role.ADMIN);
  private static final Principal NORTH = new Principal("north", Role.MEMBER);
  private static final String NOTARY = "tidemark notary --as regulator --timeout 60 --dir ";

  private final Path folder;
  private final Shell shell;

  ReceiptsIT(@TempDir Path folder) {
    this.folder = folder;
    shell = new Shell(folder);
  }

  @Test
  void bothBanksGetReceiptsThatThreeVerifiersAcceptOnceTheClusterIsDestroyed() throws IOException {
    List<String> consistency;
    try (var cluster = start();
        var admin = connect(cluster, ADMIN);
        var north = connect(cluster, NORTH);
        var south = connect(cluster, new Principal("south", Role.MEMBER));
        var stranger = connect(cluster, new Principal("west", Role.MEMBER))) {
      open(admin);
      var rent = new Transfer("north/a", "south/b", 2500, "EUR", null, "lease-7");
      TxId paid = north.write(Write.call(Ledger.TRANSFER, rent)).id();
      save("policy", "tidemark receipt policy --dir c --as north");
      save("payer", "tidemark receipt get --dir c --as north " + paid);
      save("payee", curl(cluster, "south", "/v1/receipts/" + paid));
      ReceiptPolicy policy = ReceiptPolicy.parse(read("policy"));

      TxId declined = pay(north, 5_000_000).id();
      assertThatThrownBy(() -> north.receipts().get(declined))
          .hasMessageContaining("no record row");
      assertThatThrownBy(() -> stranger.receipts().get(paid)).hasMessageContaining("no record row");

      var legs =
          List.of(
              Map.of("account", "north/a", "amount", -1),
              Map.of("account", "south/b", "amount", 1));
      TxId netted =
          north.write(Write.call(Ledger.NET, Map.of("currency", "EUR", "legs", legs))).id();
      assertThat(south.receipts().get(netted).verify(policy).rows())
          .map(row -> NettingShare.decode(row.key(), row.value()).party())
          .containsExactly("south");
      var hold =
          Map.of(
              "hold",
              "north/h",
              "from",
              "north/a",
              "to",
              "south/b",
              "amount",
              9,
              "currency",
              "EUR");
      north.write(Write.call(Ledger.HOLD, hold));
      TxId captured = south.write(Write.call(Ledger.CAPTURE, Map.of("hold", "north/h"))).id();
      assertThat(north.receipts().get(captured).verify(policy).rows())
          .map(ProvedRow::table)
          .containsExactlyInAnyOrder(Tables.PAYMENTS.name(), Tables.ENDED_HOLDS.name());
      TxId many = open(admin, IntStream.range(0, 300).mapToObj(n -> "north/n" + n).toList());
      assertThat(north.receipts().get(many).verify(policy).rows()).as("two pages").hasSize(300);
      String page = "/v1/receipts/" + many;
      int next = Json.MAPPER.readTree(shell.ok(curl(cluster, "north", page))).get("next").asInt();
      assertThat(
              Json.MAPPER
                  .readTree(shell.ok(curl(cluster, "north", page + "?from=" + next)))
                  .get("proofs"))
          .hasSize(300 - 256);

      long size = Receipt.parse(read("payer")).proofs().getFirst().head().tree().size();
      Await.until(
          "a later head",
          Duration.ofMinutes(1),
          () -> !north.receipts().growthFrom(size).consistency().isEmpty());
      Receipts.Growth growth = north.receipts().growthFrom(size);
      Files.write(folder.resolve("later"), growth.head().encode().array());
      consistency =
          growth.consistency().stream()
              .map(hash -> Base64.getEncoder().encodeToString(hash.array()))
              .toList();
    }
    LocalCluster.delete(folder.resolve("c"));

    Receipt genuine = Receipt.parse(read("payer"));
    RowProof forged = withAnotherLastByte(genuine.proofs().getFirst());
    Files.writeString(
        folder.resolve("forged"), new Receipt(genuine.txid(), List.of(forged)).json());
    for (String file : List.of("payer", "payee")) {
      assertThat(shell.ok("tidemark receipt verify --policy policy " + file))
          .contains(
              genuine.txid() + " is Committed", "2500 EUR", "from north/a to south/b", "lease-7");
    }
    assertRefused("tidemark receipt verify --policy policy forged", "not in the signed tree");

    Programs.assumeInstalled("python3");
    Programs.assumeWorks("python3", "-c", "import cryptography");
    String python =
        "python3 -B " + Path.of("../../examples/gateway/verify_receipt.py").toAbsolutePath();
    assertThat(shell.ok(python + " payee policy"))
        .contains("\"to\": \"south/b\", \"amount\": 2500,", "\"reference\": \"lease-7\"");
    assertRefused(python + " forged policy", "not in the signed tree");
    var twice = new Receipt(genuine.txid(), Collections.nCopies(2, genuine.proofs().getFirst()));
    Files.writeString(folder.resolve("twice"), twice.json());
    assertRefused(python + " twice policy", "a row is repeated");

    Programs.assumeWorks("test", "-d", "/usr/share/gocode/src/golang.org/x/mod/sumdb");
    Programs.assumeInstalled("go");
    shell.ok(
        "env GO111MODULE=off CGO_ENABLED=0 GOPATH=/usr/share/gocode GOCACHE=%s/go go build -o sumdb %s"
            .formatted(folder, Path.of("src/test/go/sumdb_check.go").toAbsolutePath()));
    String sumdb = "./sumdb policy proof later " + String.join(" ", consistency);
    Files.writeString(folder.resolve("proof"), genuine.proofs().getFirst().text());
    assertThat(shell.ok(sumdb)).contains("included and consistent");
    Files.writeString(folder.resolve("proof"), forged.text());
    assertRefused(sumdb, "invalid transparency proof");
  }

  @Test
  void aNotaryFollowsNewKeysByItselfAndStopsAtARestoreUntilAPersonAcceptsIt() throws IOException {
    TxId kept;
    TxId lost;
    try (var cluster = start();
        var admin = connect(cluster, ADMIN);
        var north = connect(cluster, NORTH)) {
      cluster.file().identity(new Principal("regulator", Role.MEMBER));
      open(admin);
      kept = pay(north, 1).id();
      assertThat(shell.ok(NOTARY + "c --once")).contains("Signed the head");
      save(
          "first",
          "tidemark receipt policy --dir c --notary " + read("notary/notary.pub").asUtf8().strip());

      long number = north.receipts().policy().signers().number();
      for (var node : cluster.file().nodes().subList(0, 2)) {
        cluster.process(node.name()).stop();
        Files.writeString(Path.of(node.data(), "signing.key"), "damaged");
        cluster.start(List.of(node.name()));
        shell.eventually("tidemark scan --dir c sys.tree", "hand-over/%06d".formatted(++number));
      }
      save("second", "tidemark receipt policy --dir c --timeout 60 --after first");
      NoteKey added = NoteKey.notary("exchange", Bytes.wrap(new byte[32]));
      save("wider", "tidemark receipt policy --dir c --after second --notary " + added);
      ReceiptPolicy wider = ReceiptPolicy.parse(read("wider"));
      assertThat(wider.notaries())
          .map(NoteKey::holder)
          .containsExactlyInAnyOrder("regulator", "exchange");
      assertThat(wider.notaryQuorum()).isEqualTo(2);
      shell.ok("tidemark backup --dir c saved");
      lost = pay(north, 2).id();
      save("unnotarised", "tidemark receipt get --dir c " + lost);
      assertRefused("tidemark receipt verify --policy second unnotarised", "1 of its notaries");
      try (var _ = shell.start(NOTARY + "c")) {
        save(
            "lost", "tidemark receipt get --dir c --as north --timeout 60 --policy second " + lost);
      }
      assertRefused("tidemark receipt verify --policy first lost", "signatures of 2 voters");
    }

    shell.ok("tidemark init --dir copy --from c copy=127.0.0.1:" + Ports.find(3));
    TakeOver.acceptingLosses(shell, "tidemark restore saved copy/copy-1/node.toml");
    shell.ok("cp -n c/certs/regulator.pem c/certs/regulator.key copy/certs/");
    try (var _ = shell.start("tidemark start copy/copy-1/node.toml")) {
      shell.eventually("tidemark receipt policy --dir copy", "cut the history after");
      String stop = assertRefused(NOTARY + "copy --once", "Lost: 1. In doubt: 0.");
      String option =
          stop.substring(stop.indexOf("--accept-break")).lines().findFirst().orElseThrow();
      assertThat(shell.ok(NOTARY + "copy --once " + option)).contains("Signed the head");

      assertRefused("tidemark receipt policy --dir copy --after second", "other side of a restore");
      save("third", "tidemark receipt policy --dir copy");
      save("kept", "tidemark receipt get --dir copy " + kept);
      assertRefused("tidemark receipt get --dir copy " + lost, "LOST");
    } finally {
      LocalCluster.delete(
          NodeConfig.defaultWitness(Inventory.read(folder.resolve("copy")).cluster(), "copy-1"));
    }
    shell.ok("tidemark receipt verify --policy third kept");
    assertThat(shell.ok("tidemark receipt verify --policy second lost"))
        .contains("notaries regulator");
    assertRefused("tidemark receipt verify --policy third lost", "other side of a restore");
  }

  @Test
  void aRowThatOnlyTheArchiveStillHasIsProvedOverGrpcAfterARestart() throws IOException {
    Duration retention = Duration.ofSeconds(6);
    var budget =
        ClusterOptions.BUDGET.withRetentions(retention, retention, retention).withLogDisk(16 << 20);
    var options =
        LocalCluster.options().folder(folder.resolve("c")).voters(1).budget(budget).small();
    try (var cluster = options.archive(folder.resolve("archive").toUri(), null).start();
        var admin = connect(cluster, ADMIN)) {
      var node = cluster.file().nodes().getFirst();
      ReceiptPolicy policy = admin.receipts().policy();
      Path firstSegment = oldestSegment(node.data());
      var accounts = List.of(new Open.NewAccount("north/a", "EUR", 2500, null));
      TxId funded = admin.write(undated(Write.call(Ledger.OPEN, new Open(accounts)))).id();
      byte[] noise = new byte[256 << 10];
      var random = new Random(1);
      Await.until(
          "the row to leave both the state and the log",
          Duration.ofMinutes(3),
          () -> {
            random.nextBytes(noise);
            admin.write(undated(Write.put("noise", Bytes.utf8("k"), Bytes.copyOf(noise))));
            try (var now = admin.pin()) {
              TxId retired =
                  now.scanUnarchived(Tables.FUNDINGS.name(), KeyRange.ALL).archivedThrough();
              return retired.compareTo(funded) >= 0 && !Files.exists(firstSegment);
            }
          });
      cluster.process(node.name()).stop();
      cluster.start(List.of(node.name()));
      assertThat(admin.receipts().follow(policy))
          .as("its key has outlasted the restart")
          .isEqualTo(policy);

      var reply =
          cluster
              .nodes()
              .stub(node.name(), Duration.ofMinutes(1))
              .getReceipt(ReceiptRequest.newBuilder().setTxid(Wire.version(funded)).build());
      var receipt =
          new Receipt(funded, reply.getProofsList().stream().map(RowProof::parse).toList());
      assertThat(receipt.verify(policy).rows())
          .map(row -> Funding.decode(row.key(), row.value()).amount())
          .containsExactly(2500L);
    }
  }

  /** A busy machine may take longer than a short retention to send a request with a dated ID. */
  private static Write undated(Write write) {
    return write.withRequestId(UUID.randomUUID().toString()).withFirstAttempt(Instant.EPOCH);
  }

  private static Path oldestSegment(String data) throws IOException {
    try (Stream<Path> files = Files.list(Path.of(data, "log"))) {
      return files
          .filter(file -> file.toString().endsWith(".seg"))
          .sorted()
          .findFirst()
          .orElseThrow();
    }
  }

  private LocalCluster start() throws IOException {
    return LocalCluster.options().folder(folder.resolve("c")).voters(3).small().start();
  }

  private void save(String file, String command) throws IOException {
    shell.ok(command + " > " + file);
  }

  private Bytes read(String file) throws IOException {
    return Bytes.wrap(Files.readAllBytes(folder.resolve(file)));
  }

  @CanIgnoreReturnValue
  private String assertRefused(String command, String why) throws IOException {
    Shell.Result result = shell.run(command);
    assertThat(result.output()).contains(why);
    assertThat(result.exitCode()).isNotZero();
    return result.output();
  }

  private static RowProof withAnotherLastByte(RowProof proof) {
    byte[] row = proof.row().array().clone();
    row[row.length - 1] ^= 1;
    return new RowProof(proof.salt(), Bytes.wrap(row), proof.index(), proof.path(), proof.head());
  }

  private static void open(TidemarkClient admin) {
    open(admin, List.of("north/a", "south/b"));
  }

  @CanIgnoreReturnValue
  private static TxId open(TidemarkClient admin, List<String> names) {
    var accounts =
        names.stream()
            .map(name -> Map.of("account", name, "currency", "EUR", "balance", 1_000_000))
            .toList();
    return admin.write(Write.call(Ledger.OPEN, Map.of("accounts", accounts))).id();
  }

  private static Outcome pay(TidemarkClient north, long amount) {
    return north.write(
        Write.call(
            Ledger.TRANSFER,
            Map.of("from", "north/a", "to", "south/b", "amount", amount, "currency", "EUR")));
  }

  private static String curl(LocalCluster cluster, String bank, String target) throws IOException {
    Inventory.KeyFiles keys = cluster.file().identity(new Principal(bank, Role.MEMBER));
    return "curl -sSf --cacert '%s' --cert '%s' --key '%s' %s%s"
        .formatted(
            cluster.file().ca(),
            keys.cert(),
            keys.key(),
            cluster.file().nodes().getLast().url(),
            target);
  }

  private static TidemarkClient connect(LocalCluster cluster, Principal who) throws IOException {
    Inventory.KeyFiles keys = cluster.file().identity(who);
    return TidemarkClient.builder()
        .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .seed(cluster.file().nodes().getFirst().url().toString())
        .timeout(Duration.ofMinutes(1))
        .build();
  }
}
