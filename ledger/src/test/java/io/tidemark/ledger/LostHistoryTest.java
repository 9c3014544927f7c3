package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Procedure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A rollback, a recovery and a restore all cut the history short, and use its sequence numbers
 * again in a later term. Each cursor must then name an ID that is gone, or miss nothing.
 */
class LostHistoryTest extends LedgerFixture {
  private final List<Poll> polls = new ArrayList<>();
  private int holds;

  record Poll(Principal caller, String query, String list, Map<String, Object> arguments) {
    Poll with(String name, Object value) {
      Map<String, Object> more = new HashMap<>(arguments);
      more.put(name, value);
      return new Poll(caller, query, list, more);
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCursorIsRefusedOrMissesNothing(int seed) {
    var random = new Random(seed);
    store.call(A, Ledger.GRANT, new Grant("c", Grant.Level.SPEND, "a/1"));
    if (seed % 3 == 0) {
      store.runEarlierRelease();
    }
    actAndPoll(random);
    ModelStore.Backup backup = store.backup();
    store.keepsDatesInOrder = seed % 3 != 0;
    actAndPoll(random);
    store.keepsDatesInOrder = true;
    actAndPoll(random);

    backup.restore().run();
    store.now = store.now.plusSeconds(10);
    IntStream.range(0, 20).forEach(step -> act(step % 4));

    for (Poll poll : polls) {
      try {
        List<JsonNode> resumed = recordsOfNewTerm(poll);
        Poll fresh = poll.with("cursor", null);
        assertThat(resumed).as("%s", poll).isEqualTo(recordsOfNewTerm(fresh)).isNotEmpty();
      } catch (TidemarkException refusal) {
        if (refusal.code() != ErrorCode.TOO_OLD) {
          assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
          assertThat(refusal.version().orElseThrow())
              .isStrictlyBetween(backup.last(), new TxId(2, 0));
        }
      }
    }
  }

  /** Each kind of cursor that is a place in the history which {@link #trade} makes. */
  static List<Poll> placesInHistory() {
    Map<String, Object> pair = Map.of("payer", "a", "payee", "b");
    return List.of(
        new Poll(B, Ledger.PAYMENTS, "payments", pair),
        new Poll(B, Ledger.ENDED_HOLDS, "holds", pair),
        new Poll(B, Ledger.NETTINGS, "nettings", Map.of("bank", "b")),
        new Poll(B, Ledger.PAYMENT, "payments", Map.of("reference", "r")),
        new Poll(B, Ledger.CYCLES, "cycles", Map.of()),
        new Poll(B, Ledger.STATEMENT, "entries", Map.of("bank", "b")),
        new Poll(B, Ledger.STATEMENT, "entries", Map.of("bank", "b", "cycle", "c0")),
        new Poll(B, Ledger.STATEMENT, "entries", Map.of("bank", "b", "after_cycle", "c0")),
        new Poll(B, Ledger.STATEMENT, "entries", Map.of("bank", "b", "after_cycle", "c101")));
  }

  @Test
  void everyQueryWithACursorIsTriedHereOrListsByName() {
    Stream<String> byName = Stream.of(Ledger.BALANCES, Ledger.PLACED_HOLDS, Ledger.LIQUIDITY);

    assertThat(new Ledger().procedures())
        .filteredOn(
            each ->
                Stream.of(each.arguments().getRecordComponents())
                    .anyMatch(field -> field.getName().equals("cursor")))
        .map(Procedure::name)
        .hasSameElementsAs(
            Stream.concat(placesInHistory().stream().map(Poll::query), byName).toList());
  }

  @ParameterizedTest
  @MethodSource("placesInHistory")
  void aCursorOutlivesALaterLossButNotThatOfWhatItRestsOn(Poll first) {
    store.hasKeptRecord = true;
    ModelStore.Backup before = store.backup();
    trade();
    Poll rest = first.with("cursor", page(first).get("next").asText());
    JsonNode expected = page(rest).get(first.list);

    store.backup().restore().run();
    assertThat(page(rest).get(first.list)).isEqualTo(expected);

    before.restore().run();
    trade();
    trade();
    assertThatThrownBy(() -> page(rest))
        .isInstanceOfSatisfying(
            TidemarkException.class,
            refusal -> {
              assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
              assertThat(refusal.version().orElseThrow())
                  .isStrictlyBetween(before.last(), new TxId(2, 0));
            });
  }

  @Test
  void aStatementAfterACloseThatMayBeUndoneIsProvisional() {
    store.commitNoMore(ADMIN);
    store.call(ADMIN, Ledger.CLOSE, new Close("c"));

    var after = new Poll(B, Ledger.STATEMENT, "entries", Map.of("bank", "b", "after_cycle", "c"));

    assertThat(page(after).path("provisional").asBoolean()).isTrue();
  }

  @Test
  void aCursorOfAnotherListingIsRefused() {
    trade();
    var toB = new Poll(A, Ledger.PAYMENTS, "payments", Map.of("payer", "a", "payee", "b"));
    Poll toC = toB.with("payee", "c").with("cursor", page(toB).get("next").asText());

    assertRefused(ErrorCode.BAD_REQUEST, A, toC.query, toC.arguments);
  }

  @ParameterizedTest
  @MethodSource("placesInHistory")
  void aListingRefusesEveryOtherKindOfCursor(Poll other) {
    store.hasKeptRecord = true;
    trade();
    var toC = new Poll(A, Ledger.PAYMENTS, "payments", Map.of("payer", "a", "payee", "c"));
    Poll mistaken = toC.with("cursor", page(other).get("next").asText());

    assertRefused(ErrorCode.BAD_REQUEST, A, mistaken.query, mistaken.arguments);
  }

  @Test
  void aCursorAfterACycleThatLacksTheClosesIdIsRefusedIfTheCloseHasMoved() {
    ModelStore.Backup before = store.backup();
    store.call(ADMIN, Ledger.CLOSE, new Close("c"));
    var first = new Statements.Query(null, "b", null, null, null, null, null, "c");
    Bytes next = ((Statements.Page) store.call(B, Ledger.STATEMENT, first)).next();
    var old = first.at(Json.write(Json.read(next, ObjectNode.class).without("landmark")));
    assertThat(((Statements.Page) store.call(B, Ledger.STATEMENT, old)).entries()).isEmpty();

    before.restore().run();
    transfer(A, "a/1", "b/1", 1);
    store.call(ADMIN, Ledger.CLOSE, new Close("c"));

    assertRefused(ErrorCode.BAD_REQUEST, B, Ledger.STATEMENT, old);
  }

  /** Makes more than a page of everything. */
  private void trade() {
    store.call(ADMIN, Ledger.FUND, new Fund("a/1", 1000, "EUR", null));
    var legs = List.of(new Netting.Leg("a/1", -1), new Netting.Leg("b/1", 1));
    for (int n = 0; n < 102; n++) {
      store.call(A, Ledger.TRANSFER, new Transfer("a/1", "b/1", 1, "EUR", null, "r"));
      store.call(A, Ledger.NET, new Netting("EUR", legs, null));
      act(3);
      store.call(ADMIN, Ledger.CLOSE, new Close("c" + n));
    }
  }

  private JsonNode page(Poll poll) {
    return Json.MAPPER.valueToTree(store.call(poll.caller, poll.query, poll.arguments));
  }

  @Test
  void aCursorThatRestsOnABankWhoseOpeningIsGoneNamesItsLastPayment() {
    ModelStore.Backup backup = store.backup();
    store.call(ADMIN, Ledger.OPEN, open("new/1", "EUR", 0));
    transfer(A, "a/1", "new/1", 1);
    List<Statements.Query> resumed =
        Stream.of("a/1", "new/1")
            .map(account -> new Statements.Query(account, null, null, null, null, null, null))
            .map(
                query ->
                    query.at(((Statements.Page) store.call(ADMIN, Ledger.STATEMENT, query)).next()))
            .toList();

    backup.restore().run();

    resumed.forEach(query -> assertRefused(ErrorCode.UNAVAILABLE, ADMIN, Ledger.STATEMENT, query));
  }

  /** Keeps the cursor of every page, of every kind, after each step. */
  private void actAndPoll(Random random) {
    store.hasArchive = true;
    for (int steps = 1 + random.nextInt(4); steps > 0; steps--) {
      act(random.nextInt(6));
      store.now = store.now.plusSeconds(10);
      for (Poll first : since(random.nextBoolean() ? 0 : 25)) {
        try {
          pages(first).forEach(page -> polls.add(first.with("cursor", page.get("next").asText())));
        } catch (TidemarkException refusal) {
          assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_OLD);
        }
      }
    }
  }

  private void act(int kind) {
    var legs = List.of(new Netting.Leg("a/1", -1), new Netting.Leg("b/1", 1));
    switch (kind) {
      case 0 -> transfer(A, "a/1", "b/1", 1);
      case 1 -> transfer(A, "a/2", "c/1", 1);
      case 2 -> store.call(C, Ledger.NET, new Netting("EUR", legs, null));
      case 3 -> {
        hold("a/h" + ++holds, 1, null);
        store.call(A, Ledger.RELEASE, new Release("a/h" + holds));
      }
      default -> store.retire(store.seal());
    }
  }

  private List<Poll> since(int secondsAgo) {
    var time = store.now.minusSeconds(secondsAgo);
    long millis = time.toEpochMilli();
    Map<String, Object> pair = Map.of("payer", "a", "payee", "b", "since_ms", millis);
    return List.of(
        new Poll(B, Ledger.PAYMENTS, "payments", pair).with("follow", true),
        new Poll(C, Ledger.PAYMENTS, "payments", pair).with("follow", true),
        new Poll(B, Ledger.ENDED_HOLDS, "holds", pair),
        new Poll(B, Ledger.NETTINGS, "nettings", Map.of("bank", "b", "since_ms", millis)),
        new Poll(C, Ledger.STATEMENT, "entries", Map.of("bank", "c", "since", time)),
        new Poll(A, Ledger.STATEMENT, "entries", Map.of("account", "a/2", "since", time)));
  }

  private List<JsonNode> recordsOfNewTerm(Poll poll) {
    List<JsonNode> records = new ArrayList<>();
    pages(poll).forEach(page -> page.get(poll.list).forEach(records::add));
    records.removeIf(record -> TxId.parse(record.get("txid").asText()).term() == 1);
    return records;
  }

  private List<JsonNode> pages(Poll first) {
    List<JsonNode> pages = new ArrayList<>();
    for (Poll poll = first; pages.isEmpty() || pages.getLast().get("more").asBoolean(); ) {
      pages.add(page(poll));
      poll = first.with("cursor", pages.getLast().get("next").asText());
    }
    return pages;
  }
}
