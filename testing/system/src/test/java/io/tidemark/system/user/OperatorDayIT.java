package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Shortfall;
import io.tidemark.api.TxId;
import io.tidemark.cli.Main;
import io.tidemark.cli.user.WriterLock;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Close;
import io.tidemark.ledger.Cycles;
import io.tidemark.ledger.EndedHold;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Freeze;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Grant;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Holdings;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Limit;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Payment;
import io.tidemark.ledger.Queries;
import io.tidemark.ledger.Release;
import io.tidemark.ledger.Transfer;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.release.Programs;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.Traffic;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does while payments are in flight, against three real processes. */
@Timeout(180)
class OperatorDayIT {
  private static final Principal OPERATOR = new Principal("operator", Role.OPERATOR);

  @AutoClose static LocalCluster cluster;
  @AutoClose static TidemarkClient operator;

  @BeforeAll
  static void start() throws IOException {
    cluster = LocalCluster.options().voters(3).small().start();
    operator = connect(OPERATOR);
  }

  @AfterEach
  void theBooksBalance() {
    String dir = cluster.folder().root().toString();
    assertThat(Main.commandLine().execute("ledger", "audit", "--full", "--dir", dir)).isZero();
  }

  @Test
  void aCloseAndAFreezeEachCutThePaymentsExactlyAtTheirId() throws IOException {
    try (TidemarkClient north = bank("north")) {
      open("south");
      run(operator, Ledger.LIMIT, new Limit("north/1", 1_000_000));
      List<CompletableFuture<Outcome>> sent = new ArrayList<>();
      List<CompletableFuture<Outcome>> cuts = new ArrayList<>();
      for (int i = 0; i < 6000; i++) {
        sent.add(north.writeAsync(Write.call(Ledger.TRANSFER, pay("north", "south"))));
        if (i == 2000) {
          cuts.add(operator.writeAsync(Write.call(Ledger.CLOSE, new Close("morning"))));
        } else if (i == 4000) {
          cuts.add(operator.writeAsync(Write.call(Ledger.FREEZE, new Freeze("north", true))));
        }
        if (i >= 500) {
          sent.get(i - 500).join();
        }
      }
      List<Outcome> outcomes = sent.stream().map(CompletableFuture::join).toList();
      TxId closed = cuts.getFirst().join().id();
      TxId frozen = cuts.getLast().join().id();

      assertThat(outcomes)
          .allSatisfy(o -> assertThat(o.declined()).isEqualTo(o.id().seqno() > frozen.seqno()));
      long paid =
          outcomes.stream().filter(o -> !o.declined() && o.id().seqno() < closed.seqno()).count();
      var cycle =
          run(north, Ledger.CYCLE, new Cycles.Query("morning", null)).result(Cycles.Closed.class);
      assertThat(cycle.txid()).isEqualTo(closed);
      assertThat(cycle.positions()).isEqualTo(Map.of("north", Map.of("EUR", -paid)));
      assertThat(run(north, Ledger.TRANSFER, pay("north", "south")).declineReason())
          .contains("bank_frozen");
    }
  }

  @Test
  void aRevokedBankIsWoundUpByTheOperatorAlone() throws IOException {
    try (TidemarkClient failing = bank("failing");
        TidemarkClient agent = bank("agent")) {
      run(failing, Ledger.GRANT, new Grant("agent", Grant.Level.SPEND, null));
      run(
          failing,
          Ledger.HOLD,
          new Hold("failing/h", "failing/1", "agent/1", 5, "EUR", null, null));
      assertThat(run(agent, Ledger.TRANSFER, pay("failing", "agent")).declined()).isFalse();

      cluster.nodes().revoke(RevokeRequest.newBuilder().setName("failing").build());

      assertThatThrownBy(() -> run(agent, Ledger.TRANSFER, pay("failing", "agent")))
          .hasMessageContaining("may not act for failing/1");
      assertThat(run(agent, Ledger.TRANSFER, pay("agent", "failing")).declineReason())
          .contains("bank_revoked");

      var freeze = new Freeze("failing", true);
      run(operator, Ledger.FREEZE, freeze);
      var query = new Holdings.Query("failing", null);
      for (Hold hold :
          run(operator, Ledger.PLACED_HOLDS, query).result(Holdings.PlacedHolds.class).holds()) {
        assertThat(run(operator, Ledger.RELEASE, new Release(hold.hold())).declined()).isFalse();
      }
      var left =
          run(operator, Ledger.BALANCES, query)
              .result(Holdings.Balances.class)
              .balances()
              .getFirst();
      var calls =
          List.of(
              new Batch.Call(Ledger.FREEZE, new Freeze("failing", false)),
              new Batch.Call(Ledger.DEFUND, new Fund(left.account(), left.balance(), "EUR", null)),
              new Batch.Call(Ledger.FREEZE, freeze));
      run(operator, Ledger.BATCH, new Batch(calls));
      assertThat(run(operator, Ledger.BALANCES, query).result(Holdings.Balances.class).balances())
          .containsExactly(new Holdings.Balance("failing/1", "EUR", 0, 0, 0, null));
    }
  }

  @Test
  void anOperatorIsToldWhoMayAudit() {
    var err = new StringWriter();
    Main.commandLine()
        .setErr(new PrintWriter(err))
        .execute("ledger", "audit", "--as=operator", "--dir=" + cluster.folder().root());
    assertThat(err.toString()).contains("only an auditor or an admin");
  }

  @Test
  void pollingBesidePaymentsFindsEachOnceAndInCommitOrder() throws IOException {
    try (TidemarkClient payer = bank("payer");
        TidemarkClient payee = bank("payee")) {
      run(operator, Ledger.FUND, new Fund("payer/1", 5000, "EUR", "morning"));
      var call = new Batch.Call(Ledger.TRANSFER, pay("payer", "payee"));
      List<CompletableFuture<Outcome>> sent = new ArrayList<>();
      List<TxId> seen = new ArrayList<>();
      var page = new Queries.Payments(List.of(), null, true);
      while (sent.size() < 1000 || page.more() || !sent.stream().allMatch(Future::isDone)) {
        for (int i = 0; i < 20 && sent.size() < 1000; i++) {
          sent.add(payer.writeAsync(Write.call(Ledger.BATCH, new Batch(List.of(call, call)))));
        }
        page = poll(payee, page, seen);
      }
      do {
        page = poll(payee, page, seen);
      } while (page.more());

      assertThat(seen)
          .isEqualTo(
              sent.stream()
                  .flatMap(outcome -> Stream.of(outcome.join().id(), outcome.join().id()))
                  .sorted(Comparator.comparingLong(TxId::seqno))
                  .toList());
      var recent = new Queries.Between("payer", "payee", 1L, null, true);
      assertThat(run(payee, Ledger.PAYMENTS, recent).result(Queries.Payments.class).payments())
          .first()
          .returns(seen.getFirst(), Payment::txid);
      assertThat(run(operator, Ledger.DEFUND, new Fund("payee/1", 2100, "EUR", null)).declined())
          .isFalse();
    }
  }

  @Test
  void aDeclinedNettingOrBatchNamesWhoIsShortAndSoDoesItsDuplicate() throws IOException {
    // A client of several nodes may resend by itself, and then get a duplicate at the first
    // attempt.
    var node = cluster.file().nodes().getFirst();
    try (TidemarkClient thin = bank("thin");
        TidemarkClient ofOneNode =
            builder(OPERATOR).node(node.name(), node.url().toString()).build()) {
      open("thinner");
      open("sound");
      open("owed");
      var legs =
          List.of(
              new Netting.Leg("thin/1", -101),
              new Netting.Leg("sound/1", -100),
              new Netting.Leg("thinner/1", -130),
              new Netting.Leg("owed/1", 331));
      Write netting = Write.call(Ledger.NET, new Netting("EUR", legs, null));
      for (int attempt = 0; attempt < 2; attempt++) {
        Outcome outcome = ofOneNode.write(netting);
        assertThat(outcome.duplicate()).isEqualTo(attempt > 0);
        assertThat(outcome.json().asUtf8()).isEqualTo("{\"declined\":\"insufficient_funds\"}");
        assertThat(outcome.shortfalls())
            .containsExactly(new Shortfall("thin/1,EUR", 1), new Shortfall("thinner/1,EUR", 30));
      }
      var call = new Batch.Call(Ledger.TRANSFER, new Transfer("thin/1", "owed/1", 60, "EUR", null));
      assertThat(run(thin, Ledger.BATCH, new Batch(List.of(call, call))).shortfalls())
          .containsExactly(new Shortfall("thin/1,EUR", 20));
    }
  }

  @Test
  void aHoldLapsesWithNobodyAskingAndItsPayeeSeesHowItEnded() throws IOException {
    try (TidemarkClient shopper = bank("shopper");
        TidemarkClient shop = bank("shop")) {
      // A busy machine may take longer to place it than it has to live.
      long lifeMs = 250;
      Hold hold;
      do {
        lifeMs *= 2;
        hold =
            new Hold(
                "shopper/h",
                "shopper/1",
                "shop/1",
                70,
                "EUR",
                System.currentTimeMillis() + lifeMs,
                null);
      } while (run(shopper, Ledger.HOLD, hold).declineReason().equals(Optional.of("hold_expired")));

      var pair = new Queries.OfPair("shopper", "shop", null, null);
      EndedHold ended =
          Await.value(
              "the hold to lapse",
              Duration.ofMinutes(2),
              () ->
                  shop
                      .query(Ledger.ENDED_HOLDS, pair, View.COMMITTED)
                      .result(Queries.EndedHolds.class)
                      .holds()
                      .stream()
                      .findFirst());

      assertThat(ended)
          .returns(EndedHold.How.EXPIRED, EndedHold::how)
          .returns(70L, EndedHold::returned);
      assertThat(
              run(shop, Ledger.CAPTURE, new Capture("shopper/h", null, null, null)).declineReason())
          .contains("hold_expired");
      assertThat(
              run(shopper, Ledger.TRANSFER, new Transfer("shopper/1", "shop/1", 100, "EUR", null))
                  .declined())
          .isFalse();
    }
  }

  @Test
  void theCommandPrintsACyclesStatementOfAnAccountAndOfABank() throws IOException {
    try (TidemarkClient teller = bank("teller")) {
      open("client");
      run(teller, Ledger.TRANSFER, pay("teller", "client"));
      run(operator, Ledger.CLOSE, new Close("one"));
      run(teller, Ledger.TRANSFER, new Transfer("teller/1", "client/1", 9, "EUR", "=cmd()"));
      run(operator, Ledger.CLOSE, new Close("two"));
      run(teller, Ledger.TRANSFER, pay("teller", "client"));
    }

    assertThat(printed("ledger", "statement", "teller/1", "--cycle=two", "--csv", "--as=teller"))
        .satisfiesExactly(
            header -> assertThat(header).startsWith("txid,time,kind,"),
            opening -> assertThat(opening).contains(",opening,,,,99,EUR"),
            entry ->
                assertThat(entry)
                    .contains(",teller/1,client/1,-9,90,EUR,")
                    .endsWith("\"'=cmd()\",\"\""),
            closing -> assertThat(closing).contains(",closing,,,,90,EUR"));
    assertThat(printed("ledger", "statement", "client", "--cycle=two", "--json"))
        .hasSize(2)
        .endsWith("{\"opening\":{\"EUR\":101},\"closing\":{\"EUR\":110}}");
  }

  @Test
  void aCyclesExportNeverChangesAndHasOnlyWhatItsReaderMayRead(@TempDir Path folder)
      throws IOException {
    try (TidemarkClient giver = bank("giver")) {
      open("taker");
      run(operator, Ledger.CLOSE, new Close("eve"));
      run(
          giver,
          Ledger.TRANSFER,
          new Transfer("giver/1", "taker/1", 9, "EUR", "=a,\"b\"\n", "007"));
      run(giver, Ledger.HOLD, new Hold("giver/h", "giver/1", "taker/1", 5, "EUR", null, null));
      run(operator, Ledger.CLOSE, new Close("day"));
      printed("export", "--cycle=day", "--as=giver", folder + "/early");

      var late = new Open.NewAccount("giver/late", "EUR", 40, null);
      run(operator, Ledger.OPEN, new Open(List.of(late)));
      run(operator, Ledger.LIMIT, new Limit("giver/1", 500));
      run(giver, Ledger.TRANSFER, new Transfer("giver/1", "giver/late", 300, "EUR", null));
    }
    printed("export", "--cycle=day", "--bank=giver", folder + "/late");
    printed("export", "--cycle=day", folder + "/all");

    for (String file : List.of("entries.csv", "balances.csv")) {
      assertThat(folder.resolve("late/" + file))
          .hasSameBinaryContentAs(folder.resolve("early/" + file));
    }
    assertThat(Files.readAllLines(folder.resolve("early/balances.csv")))
        .containsExactly(
            "\uFEFFcycle,bank,account,currency,opening,closing,entries",
            "day,giver,giver/1,EUR,100,91,1");
    assertThat(Files.readAllLines(folder.resolve("early/entries.csv")))
        .hasSize(2)
        .last()
        .asString()
        .containsPattern(
            "^day,giver,'(\\d+)\\.(\\d+),\\1,\\2,[-\\d]{10} [:.\\d]{12},transfer,giver/1,taker/1,-9,EUR,")
        .endsWith(",\"'007\",\"'=a,\"\"b\"\"\\x0a\"");
    assertThat(Files.readAllLines(folder.resolve("all/balances.csv")))
        .contains("day,giver,giver/1,EUR,100,91,1", "day,taker,taker/1,EUR,100,109,1");
    String dir = "--dir=" + cluster.folder().root();
    Path busy = Files.createDirectory(folder.resolve("busy"));
    Path draft = Files.writeString(busy.resolve("entries.csv.part"), "another run's");
    try (var _ = WriterLock.take(busy.resolve("lock.part"), "held")) {
      assertThat(new Shell(folder).run("tidemark export --cycle=day busy " + dir).output())
          .contains("another export is writing");
      assertThat(draft).hasContent("another run's");
    }
    printed("export", "--cycle=day", busy.toString());
    assertThat(busy.toFile().list()).containsExactlyInAnyOrder("entries.csv", "balances.csv");
    for (String refused :
        List.of(
            "--cycle=day --as=giver --bank=taker %s/refused",
            "--cycle=day --as=operator %s/refused",
            "--cycle=never %s/refused",
            "--cycle=eve %s/early")) {
      String command = "export " + dir + " " + refused.replace("%s", folder.toString());
      assertThat(Main.commandLine().execute(command.split(" ", -1))).as(refused).isNotZero();
    }
    assertThat(folder.resolve("refused")).doesNotExist();
  }

  @Test
  void aStatementThatIsFollowedFromALaterTimeOpensWithTheBalanceOfThatTime(@TempDir Path folder)
      throws IOException {
    open("payee");
    Instant since = Instant.now().plusSeconds(10);
    String command =
        "tidemark ledger statement early/1 --follow --json --since %s --dir %s"
            .formatted(since, cluster.folder().root());
    try (TidemarkClient early = bank("early");
        Shell.Job followed = new Shell(folder).start(command)) {
      run(operator, Ledger.LIMIT, new Limit("early/1", 1_000_000));
      Await.until(
          "a payment to be listed",
          Duration.ofMinutes(2),
          () -> {
            run(early, Ledger.TRANSFER, pay("early", "payee"));
            return followed.output().contains("}\n") || !followed.process().isAlive();
          });
      Entry first =
          Json.read(
              Bytes.utf8(
                  followed
                      .output()
                      .lines()
                      .filter(line -> line.startsWith("{"))
                      .findFirst()
                      .orElseThrow()),
              Entry.class);
      var then =
          early.query(Ledger.ACCOUNT, new Queries.OfAccount("early/1"), View.at(first.txid()));
      assertThat(first.balance()).isEqualTo(then.result(Queries.Statement.class).balance());
    }
  }

  @Test
  void aStatementCopesWithManyBanksAndWithLongMessagesThatAreNotItsOwn() throws IOException {
    List<Open.NewAccount> others =
        IntStream.range(0, 600)
            .mapToObj(n -> new Open.NewAccount("many" + n + "/1", "EUR", 0, null))
            .toList();
    run(operator, Ledger.OPEN, new Open(others));
    try (TidemarkClient wordy = bank("wordy")) {
      run(
          wordy,
          Ledger.OPEN,
          new Open(List.of(new Open.NewAccount("wordy/quiet", "EUR", 0, null))));
      run(operator, Ledger.FUND, new Fund("wordy/1", 10_000, "EUR", null));
      var call =
          new Batch.Call(
              Ledger.TRANSFER, new Transfer("wordy/1", "many7/1", 1, "EUR", "x".repeat(8000)));
      for (int i = 0; i < 8; i++) {
        run(wordy, Ledger.BATCH, new Batch(Collections.nCopies(250, call)));
      }
      run(wordy, Ledger.TRANSFER, new Transfer("wordy/1", "wordy/quiet", 3, "EUR", null));
    }

    String since = "--since=2020-01-01T00:00:00Z";
    assertThat(printed("ledger", "statement", "wordy/quiet", since, "--json"))
        .singleElement()
        .asString()
        .contains("\"balance\":3");
    assertThat(printed("ledger", "statement", "many7", since, "--json")).hasSize(8 * 250 + 1);
  }

  @Test
  void bothExamplesPayEachOnceThroughALostLeaderAndAKilledGatewayAndReconcile(@TempDir Path folder)
      throws IOException {
    Stream.of("python3", "node").forEach(Programs::assumeInstalled);
    int each = 3000;
    var _ = cluster.file().identity(new Principal("gateway", Role.MEMBER));
    open("supplier");
    var accounts =
        Stream.of("gateway/py", "gateway/mjs")
            .map(name -> new Open.NewAccount(name, "EUR", 2L * each, null));
    run(operator, Ledger.OPEN, new Open(accounts.toList()));
    // A payee happens to capture a hold under an ID that the bank uses too.
    try (TidemarkClient payer = connect(new Principal("gateway", Role.MEMBER))) {
      run(
          payer,
          Ledger.HOLD,
          new Hold("gateway/h", "gateway/py", "supplier/1", 7, "EUR", null, null));
    }
    var shell = new Shell(folder);
    int port = Ports.find(1);
    String gateway =
        "tidemark gateway --dir '%s' --as gateway --port %d --token-file token"
            .formatted(cluster.folder().root(), port);
    String leader = cluster.nodes().awaitLeader();

    try (Shell.Job first = shell.start(gateway)) {
      first.awaitOutput("Serving");
      try (var python = new Example(shell, "python3 -B", "py", port);
          var node = new Example(shell, "node", "mjs", port);
          TidemarkClient payee = connect(new Principal("supplier", Role.MEMBER))) {
        List<Example> both = List.of(python, node);
        both.forEach(example -> example.send(0, each / 3));
        both.forEach(example -> example.awaitPaid(0));
        var capture = Write.call(Ledger.CAPTURE, new Capture("gateway/h", null, null, null));
        payee.write(capture.withRequestId("py-1"));
        both.forEach(example -> example.send(each / 3, 2 * each / 3));
        cluster.process(leader).kill();
        both.forEach(example -> example.awaitPaid(each / 3));
        both.forEach(example -> example.send(2 * each / 3, each));
        first.close();

        try (Shell.Job _ = shell.start(gateway)) {
          String reconciled = "reconciled %d payments; the balance is %d";
          assertThat(python.finish()).contains(reconciled.formatted(each, each - 7));
          assertThat(node.finish()).contains(reconciled.formatted(each, each));
          // As after the program's own crash: the same input, and the stored cursor.
          for (Example example : both) {
            try (Example again = example.again()) {
              again.send(0, each + 1);
              again.print("\"large-%d\"".formatted(both.indexOf(example)), "1000000");
              assertThat(again.finish())
                  .containsPattern("\"large-\\d\" \\S+ insufficient_funds")
                  .contains("reconciled 1 payments");
            }
            assertThat(example.failAgainOn("17", "1")).contains("was not sent");
            assertThat(example.failAgainOn("\"cut", "1")).contains("was not sent");
            assertThat(example.failAgainOn("\"twice\"", "1, \"amount\": 2"))
                .contains("BAD_REQUEST", "Duplicate field 'amount'");
          }
        }
      }
      var supplier = run(operator, Ledger.POSITIONS, new Queries.OfBank("supplier"));
      assertThat(supplier.result(Queries.Positions.class).positions())
          .isEqualTo(Map.of("EUR", 2L * (each + 1) + 7));
    } finally {
      cluster.process(leader).kill();
      cluster.start(List.of(leader));
      cluster.nodes().awaitHealthy(cluster.file().names());
    }
  }

  @Test
  void topShowsAnOperatorEveryBanksTrafficAndAMemberOnlyItsOwn() throws IOException {
    try (TidemarkClient busy = bank("busy")) {
      run(busy, Ledger.TRANSFER, pay("busy", "nowhere"));
      assertThatThrownBy(() -> run(busy, Ledger.TRANSFER, pay("nowhere", "busy")))
          .hasMessageContaining("may not");

      List<Traffic.OfIdentity> own =
          cluster.file().names().stream()
              .flatMap(
                  node ->
                      busy
                          .admin()
                          .trafficAsync(node, Duration.ofMinutes(1))
                          .join()
                          .getTraffic()
                          .getIdentitiesList()
                          .stream())
              .toList();
      assertThat(own).map(Traffic.OfIdentity::getName).containsOnly("busy");
      assertThat(own.stream().mapToLong(Traffic.OfIdentity::getDeclines).sum()).isPositive();
      assertThat(own.stream().mapToLong(Traffic.OfIdentity::getRefusals).sum()).isPositive();
    }
    // A node that is slow to answer is left out of a round.
    Await.until(
        "top to show the bank",
        Duration.ofMinutes(2),
        () -> {
          var out = new StringWriter();
          Main.commandLine()
              .setOut(new PrintWriter(out))
              .execute(
                  "top",
                  "--count=1",
                  "--interval=0.1",
                  "--json",
                  "--as=operator",
                  "--dir=" + cluster.folder().root());
          return Stream.of("busy", Ledger.TRANSFER, "oldest_pending_ms")
              .allMatch(out.toString()::contains);
        });
  }

  private static List<String> printed(String... arguments) {
    var out = new StringWriter();
    var all =
        Stream.concat(
            Stream.of(arguments), Stream.of("--dir=" + cluster.folder().root(), "--timeout=60"));
    assertThat(Main.commandLine().setOut(new PrintWriter(out)).execute(all.toArray(String[]::new)))
        .isZero();
    return out.toString().lines().toList();
  }

  private static Queries.Payments poll(
      TidemarkClient payee, Queries.Payments before, List<TxId> seen) {
    var query = new Queries.Between("payer", "payee", null, before.next(), true);
    var page = run(payee, Ledger.PAYMENTS, query).result(Queries.Payments.class);
    page.payments().forEach(payment -> seen.add(payment.txid()));
    return page;
  }

  private static Transfer pay(String payer, String payee) {
    return new Transfer(payer + "/1", payee + "/1", 1, "EUR", null);
  }

  private static Outcome run(TidemarkClient client, String procedure, Object arguments) {
    return client.write(Write.call(procedure, arguments));
  }

  private static void open(String bank) {
    var account = new Open.NewAccount(bank + "/1", "EUR", 100, null);
    run(operator, Ledger.OPEN, new Open(List.of(account)));
  }

  private static TidemarkClient bank(String name) throws IOException {
    open(name);
    return connect(new Principal(name, Role.MEMBER));
  }

  private static TidemarkClient connect(Principal who) throws IOException {
    return builder(who).seed(cluster.file().nodes().getFirst().url().toString()).build();
  }

  private static ClientBuilder builder(Principal who) throws IOException {
    Inventory.KeyFiles keys = cluster.file().identity(who);
    return TidemarkClient.builder()
        .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .timeout(Duration.ofSeconds(60));
  }
}
