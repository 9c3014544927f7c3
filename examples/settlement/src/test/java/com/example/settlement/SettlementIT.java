package com.example.settlement;

import static com.example.settlement.Network.account;
import static com.example.settlement.PaymentQueueTest.pay;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.example.settlement.PaymentQueue.Resolved;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Grant;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Policy;
import io.tidemark.ledger.Queries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The packaged jar on three real nodes. */
class SettlementIT {
  private static final int ROUNDS = 40;

  @AutoClose LocalCluster cluster;

  private final Map<String, TidemarkClient> clients = new HashMap<>();

  @BeforeEach
  void start() throws IOException {
    Path jar = Path.of("target/settlement.jar");
    cluster = LocalCluster.options().voters(3).small().application(jar).start();
    for (String name : List.of("operator", "north", "south")) {
      clients.put(name, connect(name));
    }
    call("operator", Ledger.POLICY, new Policy("queue.policy"));
    for (String bank : List.of("north", "south")) {
      call("operator", Ledger.OPEN, account(bank + "/eur", "EUR", 1000));
      call("operator", Ledger.OPEN, account(bank + "/usd", "USD", 1000));
      call("operator", Ledger.OPEN, account(bank + "/1", "EUR", ROUNDS));
      call(bank, Ledger.GRANT, new Grant("app:queue", Grant.Level.SPEND, bank + "/1"));
    }
  }

  @AfterEach
  void disconnect() {
    clients.values().forEach(TidemarkClient::close);
  }

  @Test
  void dealsAndQueuesKeepTheirRulesThoughTheLeaderDies() {
    String leader = cluster.nodes().awaitLeader();
    call("north", "pvp.offer", PvpTest.deal("north/open", 11));
    var underWay = new ArrayList<CompletableFuture<Outcome>>();
    for (int i = 0; i < ROUNDS; i++) {
      Pvp.Deal deal = PvpTest.deal("north/" + i, 11);
      call("north", "pvp.offer", deal);
      underWay.add(send("south", "pvp.accept", deal));
      underWay.add(send("north", "queue.submit", pay("north", "south", 501)));
      underWay.add(send("south", "queue.submit", pay("south", "north", 500)));
      if (i == ROUNDS / 2) {
        cluster.process(leader).kill();
      }
    }
    underWay.forEach(outcome -> assertFalse(outcome.join().declined()));

    var capture = new Capture("north/open", null, null, null);
    assertEquals(
        Optional.of("hold_controlled"), call("south", Ledger.CAPTURE, capture).declineReason());
    var overtaking = new Batch(List.of(new Batch.Call(Ledger.TRANSFER, pay("north", "south", 1))));
    Outcome overtook = call("north", Ledger.BATCH, overtaking);
    assertEquals(Optional.of("payments_waiting"), overtook.declineReason());
    assertEquals(OptionalInt.of(0), overtook.declinedCall());

    assertEquals(
        2 * ROUNDS, call("operator", "queue.resolve", Map.of()).result(Resolved.class).settled());
    assertEquals(0, balance("north/1"));
    assertEquals(1000 + 10 * ROUNDS, balance("south/eur"));
    assertEquals(1000 + 11 * ROUNDS, balance("north/usd"));
  }

  private long balance(String account) {
    return call(Keys.bankOf(account), Ledger.ACCOUNT, new Queries.OfAccount(account))
        .result(Queries.Statement.class)
        .balance();
  }

  private Outcome call(String caller, String procedure, Object arguments) {
    return send(caller, procedure, arguments).join();
  }

  private CompletableFuture<Outcome> send(String caller, String procedure, Object arguments) {
    return clients.get(caller).writeAsync(Write.call(procedure, arguments));
  }

  private TidemarkClient connect(String name) throws IOException {
    ClusterFile file = cluster.file();
    ClusterFile.KeyFiles keys = file.identity(Network.principal(name));
    var builder =
        TidemarkClient.builder()
            .identity(Path.of(file.ca()), Path.of(keys.cert()), Path.of(keys.key()));
    file.nodes().forEach(node -> builder.seed(node.url().toString()));
    return builder.build();
  }
}
