package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Shortfall;
import io.tidemark.api.TidemarkException;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Grant;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Limit;
import io.tidemark.ledger.Liquidity;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Queries;
import io.tidemark.ledger.Statements;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Result;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a member gets out of the way in which the real store sums adds and checks their bounds. */
class LedgerOnTheStoreTest {
  private static final Principal EAST = new Principal("east", Role.MEMBER);
  private static final long SECRET = 1_000_000;

  private Instant now = Instant.ofEpochMilli(1_800_000_000_000L);
  private final EmbeddedStore store = EmbeddedStore.inMemory(() -> now, new Ledger());

  @BeforeEach
  void openAccounts() {
    for (Open open : List.of(open("south/ops", SECRET), open("east/1", 1), open("east/2", 0))) {
      var _ = store.call(EmbeddedStore.OWNER, Ledger.OPEN, open);
    }
  }

  @AfterEach
  void close() {
    store.close();
  }

  /** The first amount would just fit into the other bank's account, and the second would not. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE - SECRET - 1, Long.MAX_VALUE - SECRET + 1})
  void noAnswerDependsOnThePayeesBalance(long amount) {
    var netting =
        new Netting(
            "EUR",
            List.of(new Netting.Leg("south/ops", amount), new Netting.Leg("east/2", -amount)),
            null);
    assertThat(answer(Ledger.NET, netting)).contains("insufficient_funds");
    assertThat(answer(Ledger.CHECK_NET, netting)).contains("insufficient_funds");
    Batch batch = batch(pay("east/1", "south/ops", 1), pay("east/2", "south/ops", amount));
    assertThat(answer(Ledger.BATCH, batch)).contains("insufficient_funds");
  }

  @Test
  void anAccountCannotBeUsedEarlierInTheBatchThatOpensIt() {
    var opening = new Batch.Call(Ledger.OPEN, open("east/new", 0));
    var hold = new Hold("east/h", "east/new", "east/2", 500, "EUR", null, null);
    for (Batch.Call early :
        List.of(
            pay("east/new", "east/2", 500),
            pay("east/1", "east/new", 1),
            new Batch.Call(Ledger.HOLD, hold))) {
      assertThat(answer(Ledger.BATCH, batch(early, opening))).contains("no_such_account");
    }
    assertThat(List.of(balance("east/1"), balance("east/2"))).containsExactly(1L, 0L);

    assertThat(answer(Ledger.BATCH, batch(opening, pay("east/1", "east/new", 1)))).isEmpty();
    assertThat(balance("east/new")).isOne();
  }

  @Test
  void creditCannotBeDefundedWhereverInABatchItIsSet() {
    var defund = new Batch.Call(Ledger.DEFUND, new Fund("east/1", 1, "EUR", null));
    var raise = new Batch.Call(Ledger.LIMIT, new Limit("east/1", 100));
    var cut = new Batch.Call(Ledger.LIMIT, new Limit("east/1", 0));

    assertThat(asAdmin(batch(defund, defund, raise))).contains("insufficient_funds");
    assertThat(asAdmin(batch(raise))).isEmpty();
    assertThat(asAdmin(batch(defund, cut))).isEmpty();
    assertThat(balance("east/1")).isZero();
  }

  @Test
  void aMemberCannotAddCurrenciesUntilEveryCloseAndStatementIsTooLarge() {
    assertThatThrownBy(() -> answer(Ledger.OPEN, inCurrencies("east", 100)))
        .hasMessageContaining("over the limit of 100");
    assertThat(answer(Ledger.OPEN, inCurrencies("east", 99))).contains("\"opened\":99");
  }

  @Test
  void moreFundedPositionsThanATransactionMayReadLeaveTheBanksListed() {
    for (int bank = 0; bank < 510; bank++) {
      var _ = store.call(EmbeddedStore.OWNER, Ledger.OPEN, inCurrencies("b" + bank, 100));
    }
    Bytes banks = Bytes.utf8(answer(Ledger.BANKS, new Queries.All()));
    assertThat(Json.read(banks, Queries.BankList.class).banks()).hasSize(512);
  }

  @Test
  void theBanksAreListedWithoutReadingAllTheirCurrencies() {
    for (int bank = 0; bank < 6; bank++) {
      var _ = store.call(EmbeddedStore.OWNER, Ledger.OPEN, inCurrencies("b" + bank, 9000));
    }
    assertThat(answer(Ledger.BANKS, new Queries.All()))
        .contains("[\"b0\",\"b1\",\"b2\",\"b3\",\"b4\",\"b5\",\"east\",\"south\"]");
  }

  @Test
  void anAccountBeyondItsCreditNeedsFundsOnlyForTheSumOfABatch() {
    asAdmin(batch(new Batch.Call(Ledger.LIMIT, new Limit("east/2", 500))));
    answer(Ledger.BATCH, batch(pay("east/2", "east/1", 500)));
    asAdmin(batch(new Batch.Call(Ledger.LIMIT, new Limit("east/2", 0))));
    assertThat(
            answer(Ledger.BATCH, batch(pay("east/1", "east/2", 100), pay("east/2", "east/1", 10))))
        .isEmpty();
    assertThat(
            answer(Ledger.BATCH, batch(pay("east/1", "east/2", 10), pay("east/2", "east/1", 11))))
        .contains("insufficient_funds");
    assertThat(balance("east/2")).isEqualTo(-410);
  }

  /** A time in the ledger's first seconds is looked up in another way than a later one. */
  @ParameterizedTest
  @ValueSource(longs = {1, 1000})
  void aStatementSinceATimeAnswersAsACallAmongManyBanks(long millisBetweenPayments) {
    for (int bank = 0; bank < 300; bank++) {
      var _ = store.call(EmbeddedStore.OWNER, Ledger.OPEN, open("b" + bank + "/1", 0));
    }
    asAdmin(batch(new Batch.Call(Ledger.FUND, new Fund("east/1", 300, "EUR", null))));
    for (int bank = 0; bank < 300; bank++) {
      now = now.plusMillis(millisBetweenPayments);
      answer(Ledger.TRANSFER, new Transfer("east/1", "b" + bank + "/1", 1, "EUR", null));
    }
    var endless = new Statements.Query("east/1", null, null, now, null, null, null);
    assertThat(answer(Ledger.STATEMENT, endless)).contains("closing");
    for (Instant since : List.of(now, now.plusSeconds(3600))) {
      var query =
          new Statements.Query("east/1", null, null, since, since.plusSeconds(60), null, null);
      assertThat(answer(Ledger.STATEMENT, query)).contains("closing");
    }
  }

  @Test
  void aCallForASpanThatIsAboutToEndIsToldHowLongToWait() {
    Instant until = now.plusSeconds(60);
    var query = new Statements.Query("east/1", null, null, null, until, null, null);
    Supplier<String> page = () -> answer(Ledger.STATEMENT, query);
    assertThat(page.get()).contains("closing", "provisional");
    now = until.minusSeconds(1);
    assertThatThrownBy(page::get)
        .isInstanceOfSatisfying(
            TidemarkException.class, error -> assertThat(error.retryAfter()).hasSeconds(1));
    now = until;
    assertThat(page.get()).contains("closing").doesNotContain("provisional");
  }

  @Test
  void aCursorAfterAPaymentThatWasRolledBackGetsAFinalError() {
    store.commit();
    answer(Ledger.TRANSFER, new Transfer("east/1", "east/2", 1, "EUR", null));
    var query = new Statements.Query("east/1", null, null, null, null, null, null);
    Result first = store.call(EAST, Ledger.STATEMENT, query).result();
    Statements.Query rest = query.at(Json.read(first.json(), Statements.Page.class).next());
    store.rollback();

    assertThatThrownBy(() -> answer(Ledger.STATEMENT, rest))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ROLLED_BACK));
  }

  @Test
  void aBankThatNetsOnlyForOthersGetsItsStatementInPages() {
    var south = new Principal("south", Role.MEMBER);
    store.call(south, Ledger.GRANT, new Grant("east", Grant.Level.SPEND, null));
    var legs = List.of(new Netting.Leg("south/ops", -1), new Netting.Leg("south/ops", 1));
    var netting = new Batch.Call(Ledger.NET, new Netting("EUR", legs, null));
    for (int i = 0; i < 51; i++) {
      assertThat(answer(Ledger.BATCH, new Batch(Collections.nCopies(1000, netting)))).isEmpty();
      store.commit();
    }
    answer(Ledger.TRANSFER, new Transfer("east/1", "south/ops", 1, "EUR", null));

    var query = new Statements.Query(null, "east", null, null, null, null, null);
    List<Long> amounts = new ArrayList<>();
    Statements.Page page;
    do {
      page =
          Json.read(
              store.call(EAST, Ledger.STATEMENT, query).result().json(), Statements.Page.class);
      page.entries().forEach(entry -> amounts.add(entry.amount()));
      query = query.at(page.next());
    } while (page.more());
    assertThat(amounts).containsExactly(1L, -1L);
  }

  @Test
  void aBatchIsJudgedByItsTrueSumsThoughTheyPass64Bits() {
    long huge = 5_000_000_000_000_000_000L;
    Batch.Call out = pay("east/1", "east/2", huge);
    Batch.Call back = pay("east/2", "east/1", huge);
    Batch.Call absent = pay("east/none", "east/2", huge);
    assertThat(answer(Ledger.BATCH, batch(out, out))).contains("insufficient_funds");
    assertThat(answer(Ledger.BATCH, batch(absent, absent))).contains("no_such_account");
    assertThat(answer(Ledger.BATCH, batch(out, out, back, back))).isEmpty();
    Batch.Call quarter = pay("east/1", "east/2", 1L << 62);
    assertThat(answer(Ledger.BATCH, batch(quarter, quarter, quarter, quarter)))
        .contains("insufficient_funds");

    asAdmin(batch(new Batch.Call(Ledger.FUND, new Fund("east/1", huge, "EUR", null))));
    var declined = (Result.Declined) store.call(EAST, Ledger.BATCH, batch(out, out)).result();
    assertThat(declined)
        .isEqualTo(
            new Result.Declined(
                "insufficient_funds",
                Json.write(List.of(new Shortfall("east/1,EUR", huge - 1))),
                1));
  }

  @Test
  void everyEntryOfALongNettingHasItsMessage() {
    List<Netting.Leg> legs = new ArrayList<>(Collections.nCopies(70, new Netting.Leg("east/2", 1)));
    legs.add(new Netting.Leg("east/2", -70));
    answer(Ledger.NET, new Netting("EUR", legs, "wages"));
    var query = new Statements.Query("east/2", null, null, null, null, null, null);
    var page =
        Json.read(store.call(EAST, Ledger.STATEMENT, query).result().json(), Statements.Page.class);
    assertThat(page.entries()).hasSize(71).allMatch(entry -> "wages".equals(entry.message()));
  }

  @Test
  void oneBanksLongHoldsCostOnlyItsOwnSumOfThem() {
    asAdmin(batch(new Batch.Call(Ledger.FUND, new Fund("east/1", 9000, "EUR", null))));
    String message = "m".repeat(8192);
    for (int i = 0; i < 9000; i++) {
      answer(Ledger.HOLD, new Hold("east/h" + i, "east/1", "east/2", 1, "EUR", null, message));
      if (i % 500 == 0) {
        store.commit();
      }
    }
    List<Long> held = new ArrayList<>();
    var page = new Liquidity.Page(List.of(), null, true);
    while (page.more()) {
      var query = new Liquidity.Query(null, page.next());
      page =
          Json.read(
              store.call(EmbeddedStore.OWNER, Ledger.LIQUIDITY, query).result().json(),
              Liquidity.Page.class);
      page.liquidity().forEach(total -> held.add(total.held()));
    }
    assertThat(held).containsExactly(null, 0L);
  }

  private static Open inCurrencies(String bank, int count) {
    List<Open.NewAccount> accounts = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      String code = "%c%c%c".formatted('A' + n / 676, 'A' + n / 26 % 26, 'A' + n % 26);
      accounts.add(new Open.NewAccount(bank + '/' + code, code, 0, null));
    }
    return new Open(accounts);
  }

  @CanIgnoreReturnValue
  private String asAdmin(Batch batch) {
    return store.call(EmbeddedStore.OWNER, Ledger.BATCH, batch).result().json().asUtf8();
  }

  @CanIgnoreReturnValue
  private String answer(String procedure, Object arguments) {
    return store.call(EAST, procedure, arguments).result().json().asUtf8();
  }

  private long balance(String account) {
    Result result = store.call(EAST, Ledger.ACCOUNT, new Queries.OfAccount(account)).result();
    return Json.read(result.json(), Queries.Statement.class).balance();
  }

  private static Open open(String account, long balance) {
    return new Open(List.of(new Open.NewAccount(account, "EUR", balance, null)));
  }

  private static Batch.Call pay(String from, String to, long amount) {
    return new Batch.Call(Ledger.TRANSFER, new Transfer(from, to, amount, "EUR", null));
  }

  private static Batch batch(Batch.Call... calls) {
    return new Batch(List.of(calls));
  }
}
