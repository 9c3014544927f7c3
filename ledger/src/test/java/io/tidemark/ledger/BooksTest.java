package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BooksTest extends LedgerFixture {
  private static final Bytes A1 = Keys.balance("a/1", "EUR");
  private static final Bytes A2 = Keys.balance("a/2", "EUR");

  @Test
  void booksBalanceAfterEveryStepOfRandomTraffic() {
    List<String> accounts = List.of("a/1", "a/2", "b/1", "c/1");
    Random random = new Random(1);
    Set<Object> outcomes = new HashSet<>();
    for (int step = 0; step < 1500; step++) {
      int index = random.nextInt(4);
      String from = accounts.get(index);
      String to = accounts.get((index + 1 + random.nextInt(3)) % 4);
      Principal bank = new Principal(Keys.bankOf(from), Role.MEMBER);
      String hold = bank.name() + "/h" + (step / 40 + random.nextInt(3));
      long amount = random.nextLong(1, 61);
      var legs = List.of(new Netting.Leg(from, -amount), new Netting.Leg(to, amount));
      outcomes.add(
          switch (random.nextInt(9)) {
            case 0 -> transfer(bank, from, to, amount);
            case 1 ->
                store.call(bank, Ledger.HOLD, new Hold(hold, from, to, amount, "EUR", null, null));
            case 2 ->
                store.call(
                    bank, Ledger.CAPTURE, new Capture(hold, amount, random.nextBoolean(), null));
            case 3 -> store.call(bank, Ledger.RELEASE, new Release(hold));
            case 4 -> store.call(OPERATOR, Ledger.LIMIT, new Limit(from, random.nextInt(3) * 40L));
            case 5 -> store.call(OPERATOR, Ledger.CLOSE, new Close("c" + step));
            case 6 -> store.call(ADMIN, Ledger.FUND, new Fund(from, amount / 2 + 1, "EUR", "in"));
            case 7 -> store.call(ADMIN, Ledger.DEFUND, new Fund(from, amount, "EUR", null));
            default -> store.call(OPERATOR, Ledger.NET, new Netting("EUR", legs, null));
          });
      assertThat(store.faults()).as("step " + step).isEmpty();
    }
    assertThat(outcomes).contains("ok", "insufficient_funds", "exceeds_hold", "hold_exists");
  }

  @Test
  void moneyFromNowhereIsFound() {
    assertFault("EUR is not conserved", Tables.AVAILABLE, Map.of(A1, 101L));
  }

  @Test
  void anOverdraftIsFound() {
    assertFault("a/1,EUR is overdrawn", Tables.AVAILABLE, Map.of(A1, -1L, A2, 201L));
  }

  @Test
  void aPaymentMadeTwiceIsFoundThoughEveryTotalHolds() {
    transfer(A, "a/1", "a/2", 10);
    assertFault("do not explain", Tables.AVAILABLE, Map.of(A1, 80L, A2, 120L));
  }

  @Test
  void aWrongPositionIsFound() {
    assertFault(
        "a/EUR has a position of 5", Tables.POSITIONS, Map.of(Keys.position("a", "EUR"), 5L));
  }

  @Test
  void aCycleThatDoesNotMatchThePositionsAtItsCloseIsFound() {
    transfer(A, "a/1", "b/1", 10);
    store.call(OPERATOR, Ledger.CLOSE, new Close("monday"));
    assertFault(
        "its cycles add up to -10", Tables.CLOSED_POSITIONS, Map.of(Keys.position("a", "EUR"), 0L));
  }

  @Test
  void aGainThatWasPutIntoAnotherCycleThanItsPaymentIsFound() {
    transfer(A, "a/1", "b/1", 10);
    store.call(OPERATOR, Ledger.CLOSE, new Close("monday"));
    store.call(OPERATOR, Ledger.CLOSE, new Close("tuesday"));
    Map<Bytes, Bytes> cycles = store.rows(Tables.CYCLES);
    Map<Bytes, Bytes> sound = Map.copyOf(cycles);

    cycles.put(Bytes.utf8("monday"), new Cycle(1, null, Map.of()).encode());
    var gains = Map.of("a/EUR", -10L, "b/EUR", 10L);
    cycles.put(Bytes.utf8("tuesday"), new Cycle(2, "monday", gains).encode());

    assertThat(store.faults()).hasSize(2).allMatch(fault -> fault.contains("in its statements"));
    cycles.putAll(sound);
  }

  @Test
  void aDebitBeyondACreditThatWasCutIsFound() {
    store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 50));
    transfer(A, "a/1", "a/2", 130);
    store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 0));
    assertFault("a/1,EUR is overdrawn", Tables.AVAILABLE, Map.of(A1, -31L, A2, 231L));
  }

  @Test
  void aHeldAmountOnTheWrongAccountIsFound() {
    hold("a/h", 10, null);
    assertFault("a/2,EUR differs from its open holds", Tables.HELD, Map.of(A1, 0L, A2, 10L));
  }

  @Test
  void aRecordOfAnUnknownFormatIsRefused() {
    assertThatThrownBy(() -> Account.decode(Bytes.wrap(new byte[] {2, 0})))
        .hasMessageContaining("has format 2");
  }

  private void assertFault(String expected, Table table, Map<Bytes, Long> damage) {
    Map<Bytes, Bytes> sound = new TreeMap<>(store.rows(table));
    damage.forEach((key, value) -> store.rows(table).put(key, Bytes.ofLong(value)));
    assertThat(store.faults()).anyMatch(fault -> fault.contains(expected));
    store.rows(table).clear();
    store.rows(table).putAll(sound);
  }
}
