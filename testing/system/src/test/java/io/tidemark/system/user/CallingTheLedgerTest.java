package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Freeze;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Limit;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Result;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An application whose procedures pay through the ledger's. */
class CallingTheLedgerTest {
  private static final Principal NORTH = new Principal("north", Role.MEMBER);
  private static final Table ORDERS = Table.of("shop.orders", Table.Layout.SMALL);
  private static final Bytes ORDER = Bytes.utf8("north/order");

  private final AtomicLong millis = new AtomicLong(1_800_000_000_000L);

  @AutoClose
  final EmbeddedStore store =
      EmbeddedStore.inMemory(() -> Instant.ofEpochMilli(millis.get()), new Ledger(), new Shop());

  private final class Shop implements Application {
    @Override
    public String name() {
      return "shop";
    }

    @Override
    public List<Table> tables() {
      return List.of(ORDERS);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>("shop.buy", Transfer.class, Shop::buy),
          new Procedure<>("shop.shrug", Transfer.class, Shop::shrug),
          new Procedure<>("shop.forge", Transfer.class, Shop::forge),
          new Procedure<>("shop.loop", Transfer.class, (tx, pay) -> tx.call("shop.loop", pay)),
          new Procedure<>("shop.ask", Map.class, (tx, which) -> tx.call(Ledger.ACCOUNT, which)),
          new Procedure<>("shop.dawdle", Capture.class, this::dawdle),
          new Procedure<>("shop.each", Batch.class, Shop::callEach),
          Procedure.query("shop.peek", Transfer.class, Shop::buy));
    }

    private Object dawdle(Transaction tx, Capture capture) {
      tx.call(Ledger.CAPTURE, capture);
      millis.addAndGet(300);
      return null;
    }

    private static Object callEach(Transaction tx, Batch calls) {
      calls.calls().forEach(call -> tx.call(call.procedure(), call.arguments()));
      return null;
    }

    private static Object buy(Transaction tx, Transfer pay) {
      tx.call(Ledger.TRANSFER, pay);
      tx.put(ORDERS, ORDER, Bytes.utf8("paid"));
      return null;
    }

    private static Object shrug(Transaction tx, Transfer pay) {
      try {
        return tx.call(Ledger.TRANSFER, pay);
      } catch (Decline ignored) {
        return "never mind";
      }
    }

    private static Object forge(Transaction tx, Transfer pay) {
      tx.call(Ledger.TRANSFER, pay);
      tx.put(Tables.AVAILABLE, Keys.balance(pay.from(), "EUR"), Bytes.ofLong(1000));
      return null;
    }
  }

  @BeforeEach
  void open() {
    for (String account : List.of("north/1", "south/1")) {
      var opened = new Open(List.of(new Open.NewAccount(account, "EUR", 100, null)));
      store.call(EmbeddedStore.OWNER, Ledger.OPEN, opened);
    }
  }

  @Test
  void thePaymentAndTheCallersOwnWritesTakeEffectTogetherOrNotAtAll() {
    assertThat(store.call(NORTH, "shop.buy", pay(101)).result())
        .isInstanceOf(Result.Declined.class);
    assertThat(store.get(ORDERS, ORDER)).isNull();

    store.call(NORTH, "shop.buy", pay(60));
    assertThat(store.get(ORDERS, ORDER)).isNotNull();
    assertThat(store.call(NORTH, "shop.ask", Map.of("account", "north/1")).result().json().asUtf8())
        .contains("\"balance\":40");
  }

  @Test
  void aDeclineThatIsCaughtStillDropsTheHalfOfThePaymentThatWasMade() {
    store.call(EmbeddedStore.OWNER, Ledger.FREEZE, new Freeze("north", true));
    assertThat(store.call(NORTH, "shop.shrug", pay(5)).result())
        .isEqualTo(new Result.Declined("bank_frozen"));
    assertThat(store.get(Tables.AVAILABLE, Keys.balance("north/1", "EUR")))
        .isEqualTo(Bytes.ofLong(100));
  }

  @Test
  void aHoldThatExpiresDuringItsCaptureIsNotCaptured() {
    long expiry = millis.get() + 300;
    store.call(
        NORTH, Ledger.HOLD, new Hold("north/h", "north/1", "south/1", 9, "EUR", expiry, null));

    assertThat(store.call(NORTH, "shop.dawdle", new Capture("north/h", 9L, null, null)).result())
        .isEqualTo(new Result.Declined("hold_expired"));
  }

  @Test
  void aCallLendsNoRights() {
    var south = new Principal("south", Role.MEMBER);
    assertThatThrownBy(() -> store.call(south, "shop.buy", pay(5)))
        .hasMessageContaining("may not act for north/1");
    assertThatThrownBy(() -> store.call(NORTH, "shop.forge", pay(5)))
        .hasMessageContaining("shop.forge may not write table l.av");
    assertThatThrownBy(() -> store.call(NORTH, "shop.peek", pay(5)))
        .hasMessageContaining("may only read");
    assertThatThrownBy(() -> store.call(NORTH, "shop.loop", pay(5)))
        .hasMessageContaining("depth of calls");
  }

  @Test
  void creditThatIsGivenAfterADefundingCannotLeaveWithIt() {
    var raise = new Batch.Call(Ledger.LIMIT, new Limit("north/1", 1000));
    var inBatch = new Batch.Call(Ledger.BATCH, new Batch(List.of(defund(101))));

    assertThat(callEach(defund(101), raise)).contains("insufficient_funds");
    assertThat(callEach(inBatch, raise)).contains("insufficient_funds");
    assertThat(callEach(defund(100), raise)).isEmpty();
  }

  @Test
  void anAccountsOwnMoneyLeavesThoughItsCreditIsCutAfterwards() {
    store.call(EmbeddedStore.OWNER, Ledger.LIMIT, new Limit("north/1", 1000));
    var cut = new Batch.Call(Ledger.LIMIT, new Limit("north/1", 0));

    assertThat(callEach(defund(100), cut)).isEmpty();
  }

  private String callEach(Batch.Call... calls) {
    Result result =
        store.call(EmbeddedStore.OWNER, "shop.each", new Batch(List.of(calls))).result();
    return result.json().asUtf8();
  }

  private static Batch.Call defund(long amount) {
    return new Batch.Call(Ledger.DEFUND, new Fund("north/1", amount, "EUR", null));
  }

  private static Transfer pay(long amount) {
    return new Transfer("north/1", "south/1", amount, "EUR", null);
  }
}
