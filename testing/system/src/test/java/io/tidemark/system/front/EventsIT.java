package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.client.Event;
import io.tidemark.client.Events;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Close;
import io.tidemark.ledger.Freeze;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Grant;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.LedgerEvent;
import io.tidemark.ledger.Limit;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Release;
import io.tidemark.ledger.Transfer;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Banks that follow the ledger's events on real nodes. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class EventsIT {
  @Test
  void aBankHearsEachOfItsEventsOnceAndTheSameOnEveryNodeAndInterface(Rig rig) throws Exception {
    try (var operator = connect(rig, rig.issue("clerk", Role.OPERATOR));
        var ash = connect(rig, rig.member("ash"));
        var elm = connect(rig, rig.member("elm"))) {
      TxId start = open(operator, "ash/a", "elm/a", "oak/a");
      call(ash, Ledger.TRANSFER, new Transfer("ash/a", "oak/a", 1, "EUR", null));
      TxId paid = call(ash, Ledger.TRANSFER, new Transfer("ash/a", "elm/a", 5, "EUR", "a\n\"b\""));
      call(ash, Ledger.HOLD, new Hold("ash/h", "ash/a", "elm/a", 9, "EUR", null, null));
      call(elm, Ledger.CAPTURE, new Capture("ash/h", 4L, null, null));
      call(ash, Ledger.RELEASE, new Release("ash/h"));
      var legs = List.of(new Netting.Leg("ash/a", -3), new Netting.Leg("elm/a", 3));
      call(operator, Ledger.NET, new Netting("EUR", legs, "the operator's own"));
      call(operator, Ledger.LIMIT, new Limit("ash/a", 60));
      call(operator, Ledger.LIMIT, new Limit("elm/a", 70));
      call(operator, Ledger.LIMIT, new Limit("elm/a", 0));
      call(operator, Ledger.FUND, new Fund("elm/a", 8, "EUR", null));
      call(operator, Ledger.FREEZE, new Freeze("elm", true));
      call(operator, Ledger.CLOSE, new Close("of-events"));

      List<Event> heard;
      try (Events events = elm.events(Ledger.NAME, start.toString())) {
        heard = take(events, 11);
      }
      assertThat(heard)
          .map(event -> describe(LedgerEvent.parse(event.type(), event.json())))
          .containsExactly(
              "ash/a paid 5: a\n\"b\"",
              "9 held",
              "5 held",
              "ash/a paid 4: null",
              "RELEASED 5",
              "[Leg[account=elm/a, amount=3]]: null",
              "elm/a may owe 70",
              "elm/a may owe 0",
              "funded 8",
              "frozen true",
              "closed of-events");
      assertThat(heard.getFirst().txid()).isEqualTo(paid);

      List<String> nodes = rig.cluster.file().names();
      for (int i = 0; i < heard.size() - 1; i++) {
        Https node = rig.https(nodes.get(i % nodes.size()), rig.member("elm"));
        assertThat(follow(node, "?after=" + heard.get(i).cursor()).next().toString())
            .isEqualTo(heard.get(i + 1).json().asUtf8());
        node.close();
      }
      Https oak = rig.https(rig.follower(), rig.member("oak"));
      Iterator<JsonNode> few = follow(oak, "?numbers=strings&after=" + start);
      assertThat(few.next().get("amount").textValue()).isEqualTo("1");
      assertThat(few.next().get("type").asText()).isEqualTo("close");
      assertThat(oak.get("/v1/ledger/events?after=yesterday").code()).isEqualTo(400);
      assertThat(oak.get("/v1/ledger/events?after=").code()).isEqualTo(400);
      assertThat(oak.get("/v1/ledgre/events").code()).isEqualTo(404);
      oak.close();
    }
  }

  @Test
  void anOpenStreamGainsAndLosesAnotherBanksEventsWithItsGrant(Rig rig) throws Exception {
    try (var admin = connect(rig, rig.admin());
        var fir = connect(rig, rig.member("fir"));
        Https yew = rig.https(rig.follower(), rig.member("yew"))) {
      Iterator<JsonNode> events = follow(yew, "?after=" + open(admin, "fir/a", "fir/b", "yew/a"));
      for (var level : List.of(Grant.Level.NONE, Grant.Level.READ, Grant.Level.NONE)) {
        call(fir, Ledger.GRANT, new Grant("yew", level, null));
        call(fir, Ledger.TRANSFER, new Transfer("fir/a", "fir/b", 1, "EUR", null));
        call(fir, Ledger.TRANSFER, new Transfer("fir/a", "yew/a", 1, "EUR", null));

        if (level == Grant.Level.READ) {
          assertThat(events.next().get("to").asText()).isEqualTo("fir/b");
        }
        assertThat(events.next().get("to").asText()).isEqualTo("yew/a");
      }
    }
  }

  @Test
  void aTransactionOfSeveralPagesAndACutOffNodeCostNoEventAndRepeatNone(Rig rig) throws Exception {
    try (var admin = connect(rig, rig.admin());
        var box = connect(rig, rig.member("box"))) {
      TxId start = open(admin, "box/a", "box/b");
      try (Events events = box.events(Ledger.NAME, start.toString())) {
        List<Long> amounts = LongStream.rangeClosed(1, 300).boxed().toList();
        var batch =
            new Batch(
                amounts.stream()
                    .map(amount -> new Transfer("box/a", "box/b", amount, "EUR", "x".repeat(8000)))
                    .map(transfer -> new Batch.Call(Ledger.TRANSFER, transfer))
                    .toList());
        // Whichever node serves the events, it is cut off in one of the rounds.
        assertThat(events.poll(Duration.ofMillis(500))).isEmpty();
        for (String node : rig.cluster.file().names()) {
          rig.cluster.network().partition(List.of(node));
          TxId id = call(box, Ledger.BATCH, batch);

          assertThat(take(events, amounts.size()))
              .allMatch(event -> event.txid().equals(id))
              .map(event -> event.as(LedgerEvent.Paid.class).amount())
              .isEqualTo(amounts);
          rig.heal();
        }
      }
    }
  }

  @Test
  void aHoldThatABatchPlacesAndEndsIsHeardOf(Rig rig) throws Exception {
    try (var admin = connect(rig, rig.admin());
        var bay = connect(rig, rig.member("bay"));
        var fig = connect(rig, rig.member("fig"))) {
      TxId start = open(admin, "bay/a", "fig/a");
      var hold = new Hold("bay/h", "bay/a", "fig/a", 100, "EUR", null, "m");
      var capture = new Batch.Call(Ledger.CAPTURE, new Capture("bay/h", 30L, true, null));
      call(bay, Ledger.BATCH, new Batch(List.of(new Batch.Call(Ledger.HOLD, hold), capture)));
      call(bay, Ledger.TRANSFER, new Transfer("bay/a", "fig/a", 1, "EUR", "last"));

      try (Events events = fig.events(Ledger.NAME, start.toString())) {
        assertThat(take(events, 3))
            .map(event -> describe(LedgerEvent.parse(event.type(), event.json())))
            .startsWith("bay/a paid 30: m", "100 held", "CAPTURED 70");
      }
    }
  }

  private static String describe(LedgerEvent event) {
    assertThat(System.currentTimeMillis() - event.atMs()).isBetween(-180_000L, 180_000L);
    return switch (event) {
      case LedgerEvent.RulesSet rules -> "rules " + rules.cutoff();
      case LedgerEvent.Paid paid -> paid.from() + " paid " + paid.amount() + ": " + paid.message();
      case LedgerEvent.Held held -> held.amount() + " held";
      case LedgerEvent.HoldEnded ended -> ended.how() + " " + ended.returned();
      case LedgerEvent.Netted netted -> netted.legs() + ": " + netted.message();
      case LedgerEvent.Limited limit -> limit.account() + " may owe " + limit.credit();
      case LedgerEvent.Funded funded -> "funded " + funded.amount();
      case LedgerEvent.Frozen frozen -> "frozen " + frozen.frozen();
      case LedgerEvent.Closed closed -> "closed " + closed.cycle();
    };
  }

  private static Iterator<JsonNode> follow(Https node, String query) {
    return node.lines("/v1/ledger/events" + query)
        .filter(line -> !line.path("type").asText().equals("heartbeat"))
        .iterator();
  }

  private static List<Event> take(Events events, int atLeast) throws InterruptedException {
    List<Event> taken = new ArrayList<>();
    while (taken.size() < atLeast) {
      taken.addAll(events.poll(Duration.ofSeconds(1)));
    }
    return taken;
  }

  private static TxId open(TidemarkClient operator, String... accounts) {
    var opened = Stream.of(accounts).map(name -> new Open.NewAccount(name, "EUR", 1_000_000, null));
    return call(operator, Ledger.OPEN, new Open(opened.toList()));
  }

  private static TxId call(TidemarkClient client, String procedure, Object arguments) {
    Outcome outcome = client.write(Write.call(procedure, arguments));
    assertThat(outcome.declined()).as("%s", outcome).isFalse();
    return outcome.id();
  }

  private static TidemarkClient connect(Rig rig, Credential who) throws IOException {
    var file = rig.cluster.file();
    var builder =
        TidemarkClient.builder()
            .identity(file.authority().certificate(), who.certificate(), who.key());
    file.nodes().forEach(node -> builder.node(node.name(), node.url().toString()));
    return builder.build();
  }
}
