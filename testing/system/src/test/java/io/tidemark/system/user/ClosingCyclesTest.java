package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.Books;
import io.tidemark.ledger.Close;
import io.tidemark.ledger.Cycles;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Liquidity;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.Snapshot;
import io.tidemark.store.embedded.EmbeddedStore;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Closes on the real store, whose limits and nested calls the ledger's model lacks. */
class ClosingCyclesTest {
  private static final Principal OPERATOR = new Principal("desk", Role.OPERATOR);

  @AutoClose final EmbeddedStore store = EmbeddedStore.inMemory(new Ledger(), new Evening());

  private static final class Evening implements Application {
    @Override
    public String name() {
      return "evening";
    }

    @Override
    public List<Table> tables() {
      return List.of();
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(new Procedure<>("evening.end", String.class, Evening::end));
    }

    private static Object end(Transaction tx, String when) {
      Runnable net = () -> tx.call(Ledger.NET, netting(2, "QAA", 7));
      if (when.equals("before")) {
        net.run();
      }
      tx.call(Ledger.CLOSE, new Close("monday"));
      if (when.equals("after")) {
        net.run();
      } else if (when.equals("at the end")) {
        tx.atEnd(net);
      }
      return when;
    }
  }

  @Test
  void aTransactionMayPayBeforeItsCloseButNotAfterIt() {
    open(2, "QAA");

    for (String when : List.of("after", "at the end")) {
      assertThatThrownBy(() -> store.call(OPERATOR, "evening.end", when))
          .hasMessageContaining("a payment cannot follow ledger.close");
    }
    store.call(OPERATOR, "evening.end", "before");

    assertThat(gains("monday", 0)).isEqualTo(Map.of("QAA", 7L));
    assertThat(faults()).isEmpty();
  }

  @Test
  void aNetworkThatGrowsToMorePositionsThanATransactionHasKeysGoesOnClosing() {
    int banks = 2_000;
    store.finishUpgrade();
    open(banks, "QAA");
    store.call(OPERATOR, Ledger.NET, netting(banks, "QAA", 1));
    store.call(OPERATOR, Ledger.CLOSE, new Close("small"));
    for (char letter = 'A'; letter <= 'Z'; letter++) {
      open(banks, "QB" + letter);
      store.call(OPERATOR, Ledger.NET, netting(banks, "QB" + letter, 20));
      store.commit();
    }
    store.call(OPERATOR, Ledger.NET, netting(banks, "QAA", 300));
    store.call(OPERATOR, Ledger.CLOSE, new Close("large"));
    store.call(OPERATOR, Ledger.NET, netting(banks, "QBZ", 4_000));
    finishClose("large", 2);
    store.call(OPERATOR, Ledger.CLOSE, new Close("larger"));
    store.call(OPERATOR, Ledger.NET, netting(banks, "QAA", 50_000));

    assertLargeCycles(banks);
    finishClose("larger", 2);
    assertLargeCycles(banks);
    try (Snapshot state = store.snapshot()) {
      assertThat(state.scan(Tables.CLOSED_POSITIONS, KeyRange.ALL, 1)).isEmpty();
    }
  }

  @Test
  void paymentsBetweenTheStepsOfAClosingChangeNoAnswerAboutItsCycle() {
    int banks = 2_000;
    store.finishUpgrade();
    for (char letter = 'A'; letter <= 'U'; letter++) {
      open(banks, "QB" + letter);
      store.call(OPERATOR, Ledger.NET, netting(banks, "QB" + letter, 20));
    }
    open(banks, "NEW");
    store.call(OPERATOR, Ledger.CLOSE, new Close("monday"));
    // The steps end before banks 952 and 1,904, or a little sooner once they have a new currency.
    List<Integer> asking = List.of(0, 951, 952, 1_850, 1_860, 1_870, 1_903, 1_904, banks - 1);
    List<Cycles.Closed> closed = asking.stream().map(this::mondayAsSeenBy).toList();
    assertThat(closed.getLast().positions().get(bank(banks - 1)))
        .hasSize(21)
        .containsEntry("QBU", -20L);

    for (int step = 0; step < 2; step++) {
      assertThatThrownBy(() -> store.call(OPERATOR, Ledger.CLOSE, new Close("tuesday")))
          .hasMessageContaining("still being stored");
      store.call(OPERATOR, Ledger.NET, netting(banks, "NEW", 3));
      var paid = new Transfer(bank(banks - 1) + "/QBA", bank(0) + "/QBA", 5, "QBA", null, null);
      store.call(new Principal(bank(banks - 1), Role.MEMBER), Ledger.TRANSFER, paid);
      assertThat(faults()).isEmpty();
      store.call(OPERATOR, Ledger.FINISH_CLOSE, new Close("monday"));

      assertThat(asking.stream().map(this::mondayAsSeenBy)).isEqualTo(closed);
    }
    store.call(OPERATOR, Ledger.CLOSE, new Close("tuesday"));
    finishClose("tuesday", 2);

    assertThat(gains("tuesday", banks - 1))
        .contains(Map.entry("NEW", -6L), Map.entry("QBA", -10L), Map.entry("QBB", 0L));
    assertThat(faults()).isEmpty();
  }

  private Cycles.Closed mondayAsSeenBy(int bank) {
    var member = new Principal(bank(bank), Role.MEMBER);
    Bytes all = store.call(member, Ledger.CYCLE, new Cycles.Query("monday", null)).result().json();
    assertThat(Json.read(all, Cycles.Closed.class).positions())
        .isEqualTo(Map.of(bank(bank), gains("monday", bank)));
    return Json.read(all, Cycles.Closed.class);
  }

  /** Does what the leader's sweep does. */
  private void finishClose(String cycle, int steps) {
    Sweep sweep = new Ledger().sweeps().getLast();
    for (int step = 0; step <= steps; step++) {
      List<Row> due;
      try (Snapshot state = store.snapshot()) {
        due =
            state.scan(sweep.table(), KeyRange.ALL, 10).stream()
                .filter(row -> sweep.due().at(row) != null)
                .toList();
      }
      assertThat(due).hasSize(step < steps ? 1 : 0);
      for (Row row : due) {
        assertThat(sweep.arguments().apply(row)).isEqualTo(new Close(cycle));
        store.call(OPERATOR, sweep.procedure(), sweep.arguments().apply(row));
      }
    }
  }

  private void assertLargeCycles(int banks) {
    assertThat(gains("small", 0)).isEqualTo(Map.of("QAA", 1L));
    for (int bank : List.of(0, 18, 1_000, banks - 2)) {
      assertThat(gains("large", bank)).hasSize(27).contains(Map.entry("QAA", 300L));
      assertThat(gains("larger", bank)).contains(Map.entry("QAA", 0L), Map.entry("QBZ", 4_000L));
      assertThat(
              ask(Ledger.LIQUIDITY, new Liquidity.Query(bank(bank), null), Liquidity.Page.class)
                  .liquidity())
          .map(Liquidity.Total::gain)
          .startsWith(50_000L, 0L)
          .endsWith(0L);
    }
    assertThat(ask(Ledger.CYCLES, new Cycles.PageQuery(null), Cycles.Page.class).cycles())
        .map(Cycles.Listed::cycle)
        .containsExactly("larger", "large", "small");
    assertThat(faults()).isEmpty();
  }

  private void open(int banks, String currency) {
    var accounts =
        IntStream.range(0, banks)
            .mapToObj(i -> new Open.NewAccount(bank(i) + '/' + currency, currency, 100_000, null));
    store.call(OPERATOR, Ledger.OPEN, new Open(accounts.toList()));
  }

  /** The banks with even numbers gain the amount, and the others lose it. */
  private static Netting netting(int banks, String currency, long amount) {
    var legs =
        IntStream.range(0, banks)
            .mapToObj(
                i -> new Netting.Leg(bank(i) + '/' + currency, i % 2 == 0 ? amount : -amount));
    return new Netting(currency, legs.toList(), null);
  }

  private static String bank(int number) {
    return "bank-%04d".formatted(number);
  }

  private Map<String, Long> gains(String cycle, int bank) {
    return ask(Ledger.CYCLE, new Cycles.Query(cycle, bank(bank)), Cycles.Closed.class)
        .positions()
        .get(bank(bank));
  }

  private <T> T ask(String query, Object arguments, Class<T> type) {
    return Json.read(store.call(OPERATOR, query, arguments).result().json(), type);
  }

  private List<String> faults() {
    var books = new Books(true);
    try (Snapshot all = store.snapshot()) {
      for (Table table : books.tables()) {
        all.scan(table, KeyRange.ALL, Integer.MAX_VALUE).forEach(row -> books.add(table, row));
      }
    }
    return books.report().faults();
  }
}
