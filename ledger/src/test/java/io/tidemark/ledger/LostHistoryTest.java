package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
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

  private record Poll(Principal caller, String query, String list, Map<String, Object> arguments) {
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

  @Test
  void aCursorAmongCyclesDoesNotOutliveTheirCloses() {
    ModelStore.Backup backup = store.backup();
    Runnable closeAll =
        () ->
            IntStream.range(0, 102)
                .forEach(n -> store.call(ADMIN, Ledger.CLOSE, new Close("c" + n)));
    closeAll.run();
    var first = (Cycles.Page) store.call(A, Ledger.CYCLES, new Cycles.PageQuery(null));
    var rest = new Cycles.PageQuery(first.next());
    assertThat(((Cycles.Page) store.call(A, Ledger.CYCLES, rest)).cycles()).hasSize(2);

    backup.restore().run();
    closeAll.run();
    assertRefused(ErrorCode.UNAVAILABLE, A, Ledger.CYCLES, rest);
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
      pages.add(Json.MAPPER.valueToTree(store.call(poll.caller, poll.query, poll.arguments)));
      poll = first.with("cursor", pages.getLast().get("next").asText());
    }
    return pages;
  }
}
