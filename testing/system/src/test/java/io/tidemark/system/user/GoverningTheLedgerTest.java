package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Batch.Call;
import io.tidemark.ledger.Books;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Close;
import io.tidemark.ledger.Cutoff;
import io.tidemark.ledger.Freeze;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Grant;
import io.tidemark.ledger.Grant.Level;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Limit;
import io.tidemark.ledger.Liquidity;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Netting.Leg;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Policy;
import io.tidemark.ledger.ProposedPayment;
import io.tidemark.ledger.Release;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.Snapshot;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Controlled holds, grants to applications, the policy, the cut-off, and attempted calls. */
class GoverningTheLedgerTest {
  private static final Principal A = new Principal("a", Role.MEMBER);
  private static final Principal B = new Principal("b", Role.MEMBER);
  private static final Principal C = new Principal("c", Role.MEMBER);
  private static final Principal OPERATOR = new Principal("operator", Role.OPERATOR);
  private static final Table SPENT = Table.of("fx.spent", Table.Layout.SMALL);
  private static final Bound DAILY_LIMIT = new Bound(0, 30, new Decline("over_limit"), null);
  private static final long START = 1_800_000_000_000L;
  private static final Call CAPTURE = new Call(Ledger.CAPTURE, new Capture("a/h", 4L, null, null));
  private static final Call RELEASE = new Call(Ledger.RELEASE, new Release("a/h"));

  private final AtomicLong millis = new AtomicLong(START);
  private BiConsumer<Transaction, ProposedPayment> policy = (_, _) -> {};

  @AutoClose
  final EmbeddedStore store =
      EmbeddedStore.inMemory(
          () -> Instant.ofEpochMilli(millis.get()),
          new Ledger(),
          new Relay("fx", List.of(SPENT)),
          new Relay("other", List.of()));

  /** An application that makes whatever calls it is told to. */
  private final class Relay implements Application {
    private final String name;
    private final List<Table> tables;

    Relay(String name, List<Table> tables) {
      this.name = name;
      this.tables = tables;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public List<Table> tables() {
      return tables;
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>(
              name + ".call",
              Call.class,
              (tx, call) -> tx.call(call.procedure(), call.arguments())),
          new Procedure<>(name + ".try", Batch.class, Relay::attemptEach),
          Procedure.query(name + ".rehearse", Batch.class, Relay::attemptEach),
          new Procedure<>(name + ".policy", ProposedPayment.class, this::screen));
    }

    private Object screen(Transaction tx, ProposedPayment payment) {
      policy.accept(tx, payment);
      return null;
    }

    private static List<String> attemptEach(Transaction tx, Batch batch) {
      return batch.calls().stream()
          .map(call -> tx.attempt(call.procedure(), call.arguments()))
          .map(tried -> tried.declined() ? tried.declineReason() : "ok")
          .toList();
    }
  }

  @BeforeEach
  void openAccounts() {
    var accounts = Stream.of("a/1", "a/2", "b/1", "c/1").map(name -> account(name, "EUR"));
    store.call(OPERATOR, Ledger.OPEN, new Open(accounts.toList()));
  }

  @AfterEach
  void theBooksBalance() {
    var books = new Books(true);
    try (Snapshot state = store.snapshot()) {
      for (Table table : books.tables()) {
        state
            .scan(table, KeyRange.ALL, Integer.MAX_VALUE)
            .forEach(row -> books.add(table, row.key(), row.value()));
      }
    }
    assertThat(books.report().faults()).isEmpty();
  }

  @Test
  void onlyItsControllerCapturesOrReleasesAControlledHold() {
    assertThat(run(A, hold("a/h", "app:fx"))).isEqualTo("ok");

    for (Principal party : List.of(A, B)) {
      for (Call call : List.of(CAPTURE, RELEASE)) {
        assertThat(run(party, call)).isEqualTo("hold_controlled");
        assertThat(run(party, batch(call))).isEqualTo("hold_controlled@0");
        assertThat(run(party, via("other", call))).isEqualTo("hold_controlled");
        assertThat(run(party, via("fx", via("other", call)))).isEqualTo("hold_controlled");
      }
      assertThat(run(party, new Call(Ledger.EXPIRE, new Release("a/h"))))
          .isEqualTo("hold_not_expired");
    }
    assertThat(run(C, CAPTURE)).isEqualTo("no_such_hold");

    assertThat(run(C, via("fx", CAPTURE))).isEqualTo("ok");
    assertThat(run(B, CAPTURE)).isEqualTo("hold_controlled");
    assertThat(run(OPERATOR, via("fx", batch(CAPTURE, RELEASE)))).isEqualTo("ok");
    assertThat(available("b/1")).isEqualTo(108);
    assertThat(available("a/1")).isEqualTo(92);
  }

  @Test
  void anOperatorReleasesAControlledHoldButCannotCaptureIt() {
    run(A, hold("a/h", "app:fx"));

    assertRefused(ErrorCode.FORBIDDEN, OPERATOR, CAPTURE);
    assertThat(run(OPERATOR, via("other", CAPTURE))).isEqualTo("no_such_hold");
    assertThat(run(OPERATOR, RELEASE)).isEqualTo("ok");
  }

  @Test
  void controlOfAHoldEndsWithItsExpiry() {
    run(A, hold("a/h", "app:fx"));
    millis.addAndGet(60_000);

    assertThat(run(B, via("fx", CAPTURE))).isEqualTo("hold_expired");
    assertThat(run(A, RELEASE)).isEqualTo("ok");
  }

  @Test
  void aMisspeltApplicationOrPolicyIsNotAccepted() {
    assertThat(run(A, hold("a/h", "app:xf"))).isEqualTo("no_such_application");
    assertThat(run(A, grant("app:xf", Level.SPEND, null))).isEqualTo("no_such_application");
    assertThat(run(OPERATOR, setPolicy("xf.policy"))).isEqualTo("no_such_procedure");
    assertRefused(ErrorCode.BAD_REQUEST, OPERATOR, setPolicy(Ledger.TRANSFER));
    assertThatThrownBy(() -> hold("a/h", "fx")).hasMessageContaining("must be app:NAME");
    assertThatThrownBy(() -> grant("app:fx", Level.READ, null)).hasMessageContaining("spend or");
  }

  @Test
  void aGrantLetsOnlyThatApplicationSpendAndOnlyFromThatAccount() {
    assertRefused(ErrorCode.FORBIDDEN, C, via("fx", pay("a/1", "b/1", 1)));
    run(A, grant("app:fx", Level.SPEND, "a/1"));

    assertThat(run(C, via("fx", pay("a/1", "b/1", 1)))).isEqualTo("ok");
    assertThat(run(OPERATOR, via("fx", pay("a/1", "b/1", 1)))).isEqualTo("ok");
    assertRefused(ErrorCode.FORBIDDEN, C, pay("a/1", "b/1", 1));
    assertRefused(ErrorCode.FORBIDDEN, C, via("fx", pay("a/2", "b/1", 1)));
    assertRefused(ErrorCode.FORBIDDEN, C, via("fx", via("other", pay("a/1", "b/1", 1))));

    Call maySpend = via("fx", new Call(Ledger.MAY_SPEND, Map.of("account", "a/1")));
    assertThat(run(C, maySpend)).isEqualTo("true");
    run(A, grant("app:fx", Level.NONE, null));
    assertThat(run(C, maySpend)).isEqualTo("false");
    assertRefused(ErrorCode.FORBIDDEN, C, via("fx", pay("a/1", "b/1", 1)));
  }

  @Test
  void whoeverCallsAGrantedApplicationDoesNotLearnHowShortTheOwnerIs() {
    run(A, grant("app:fx", Level.SPEND, null));
    Call tooMuch = pay("a/1", "b/1", 150);

    assertThat(run(C, via("fx", tooMuch))).isEqualTo("insufficient_funds");
    assertThat(run(C, via("fx", batch(tooMuch)))).isEqualTo("insufficient_funds");
    assertThat(run(A, via("fx", tooMuch))).endsWith("\"amount\":50}]");
  }

  @Test
  void thePolicyDeclinesEveryWayInWhichAMemberPays() {
    run(A, hold("a/h", null));
    run(A, grant("app:fx", Level.SPEND, null));
    assertRefused(ErrorCode.FORBIDDEN, A, setPolicy("fx.policy"));
    run(OPERATOR, setPolicy("fx.policy"));
    policy =
        (_, payment) -> {
          if (payment.to().equals("b/1")) {
            throw new Decline("sanctioned");
          }
        };

    assertEveryPaymentGets("sanctioned");
    assertThat(run(OPERATOR, via("fx", pay("a/1", "b/1", 1)))).isEqualTo("sanctioned");
    assertThat(run(A, pay("a/1", "c/1", 1))).isEqualTo("ok");
    assertThat(run(OPERATOR, net(new Leg("a/1", -1), new Leg("b/1", 1)))).isEqualTo("ok");
    assertRefused(ErrorCode.FORBIDDEN, A, setPolicy(null));
  }

  @Test
  void thePolicySeesANettingAsPaymentsThatAddUpToItsLegs() {
    run(OPERATOR, setPolicy("fx.policy"));
    List<String> seen = new ArrayList<>();
    policy = (_, p) -> seen.add(p.from() + ">" + p.to() + " " + p.amount() + " " + p.application());

    Call netting =
        net(new Leg("b/1", 4), new Leg("a/1", -7), new Leg("c/1", 6), new Leg("a/2", -3));
    run(A, via("other", netting));

    assertThat(seen).containsExactly("a/1>b/1 4 other", "a/1>c/1 3 other", "a/2>c/1 3 other");
  }

  @Test
  void aPolicysWritesStandOnlyIfThePaymentDoes() {
    run(OPERATOR, setPolicy("fx.policy"));
    policy = (tx, paid) -> tx.add(SPENT, Bytes.utf8(paid.from()), paid.amount(), DAILY_LIMIT);

    assertThat(run(A, pay("a/1", "b/1", 20))).isEqualTo("ok");
    assertThat(run(A, pay("a/1", "b/nobody", 5))).isEqualTo("no_such_account");
    assertThat(run(A, checkNet(10))).contains("\"settles\":true");
    assertThat(run(A, checkNet(11))).contains("over_limit");
    assertThat(run(A, pay("a/1", "b/1", 11))).isEqualTo("over_limit");
    assertThat(store.get(SPENT, Bytes.utf8("a/1")).asLong()).isEqualTo(20);
  }

  @Test
  void aPolicyThatFailsRefusesPaymentsUntilAnOperatorClearsIt() {
    run(OPERATOR, setPolicy("fx.policy"));
    policy =
        (_, _) -> {
          throw new IllegalStateException();
        };

    assertThatThrownBy(() -> run(A, pay("a/1", "b/1", 1)))
        .hasMessageContaining("called fx.policy, which threw");
    assertRefused(ErrorCode.PROCEDURE_FAILED, A, attempts(pay("a/1", "b/1", 1)));
    assertThat(run(OPERATOR, new Call(Ledger.POLICY, Map.of()))).isEqualTo("ok");
    assertThat(run(A, pay("a/1", "b/1", 1))).isEqualTo("ok");
  }

  @Test
  void aPolicyCannotMakeMoneyByReleasingTheHoldThatIsBeingCaptured() {
    run(A, hold("a/h", null));
    run(OPERATOR, setPolicy("fx.policy"));
    policy = (tx, _) -> tx.call(Ledger.RELEASE, new Release("a/h"));

    assertRefused(ErrorCode.PROCEDURE_FAILED, B, CAPTURE);
  }

  @Test
  void aCutoffStopsMembersPaymentsUntilTheNextClose() {
    run(A, hold("a/h", null));
    Call cutoff = new Call(Ledger.CUTOFF, new Cutoff(START + 1000, null));
    assertRefused(ErrorCode.FORBIDDEN, A, cutoff);
    run(OPERATOR, cutoff);
    run(OPERATOR, new Call(Ledger.CLOSE, new Close("morning")));
    assertThat(run(A, pay("a/1", "b/1", 1))).isEqualTo("ok");

    millis.addAndGet(1000);
    assertEveryPaymentGets("past_cutoff");
    assertThat(run(A, RELEASE)).isEqualTo("ok");
    assertThat(run(OPERATOR, net(new Leg("a/1", -1), new Leg("b/1", 1)))).isEqualTo("ok");

    run(OPERATOR, new Call(Ledger.CLOSE, new Close("evening")));
    assertThat(run(A, pay("a/1", "b/1", 1))).isEqualTo("ok");
    assertThat(run(A, new Call(Ledger.RULES, Map.of()))).isEqualTo("{}");
  }

  @Test
  void aCutoffWithAnEndOutlastsAClose() {
    run(OPERATOR, new Call(Ledger.CUTOFF, new Cutoff(START, START + 1000)));
    run(OPERATOR, new Call(Ledger.CLOSE, new Close("evening")));

    assertThat(run(A, pay("a/1", "b/1", 1))).isEqualTo("past_cutoff");
    millis.addAndGet(1000);
    assertThat(run(A, pay("a/1", "b/1", 1))).isEqualTo("ok");
    assertThatThrownBy(() -> new Cutoff(START / 1000, null)).hasMessageContaining("milliseconds");
  }

  @Test
  void aPaymentThatBeginsBeforeTheCutoffAndGetsItsIdAfterItIsDeclined() {
    run(OPERATOR, new Call(Ledger.CUTOFF, new Cutoff(START + 100, null)));
    run(OPERATOR, setPolicy("fx.policy"));
    policy = (_, _) -> millis.addAndGet(300);

    assertThat(run(A, pay("a/1", "b/1", 1))).isEqualTo("past_cutoff");
  }

  @Test
  void aDeclinedAttemptIsUndoneAndTheOthersStand() {
    String outcomes =
        run(
            A,
            attempts(
                pay("a/1", "b/1", 60),
                pay("a/1", "c/1", 60),
                batch(hold("a/h", null), pay("a/1", "c/nobody", 1)),
                hold("a/h", null),
                pay("a/1", "c/1", 30)));

    assertThat(outcomes.replace("\"", ""))
        .isEqualTo("[ok,insufficient_funds,no_such_account,ok,ok]");
    assertThat(Stream.of("a/1", "b/1", "c/1").map(this::available)).containsExactly(0L, 160L, 130L);
  }

  @Test
  void anAttemptLearnsOfADeclineByItsLastStep() {
    run(OPERATOR, new Call(Ledger.LIMIT, new Limit("a/1", 50)));

    assertThat(run(OPERATOR, attempts(defund(120), defund(100))))
        .isEqualTo("[\"insufficient_funds\",\"ok\"]");
    assertThat(available("a/1")).isEqualTo(50);
  }

  @Test
  void aLastStepOfAnAttemptMustStillHoldAtTheEnd() {
    Call credit = new Call(Ledger.LIMIT, new Limit("a/1", 50));
    Call useCredit = net(new Leg("a/1", -50), new Leg("b/1", 50));

    assertThat(run(OPERATOR, attempts(defund(100), credit, useCredit)))
        .startsWith("insufficient_funds");
  }

  @Test
  void aQuerysAttemptsAreAllUndone() {
    Call pay = pay("a/1", "b/1", 60);

    assertThat(run(A, new Call("fx.rehearse", new Batch(List.of(pay, pay)))))
        .isEqualTo("[\"ok\",\"ok\"]");
    assertThat(available("a/1")).isEqualTo(100);
  }

  @Test
  void aDeclinedBatchNamesItsCall() {
    Call fine = pay("a/1", "b/1", 1);

    assertThat(run(A, batch(fine, fine, pay("a/1", "b/nobody", 1), fine)))
        .isEqualTo("no_such_account@2");
    assertThat(run(A, batch(fine, CAPTURE, fine))).isEqualTo("no_such_hold@1");
    assertThat(run(A, batch(fine, pay("a/1", "c/1", 100), fine)))
        .isEqualTo("insufficient_funds@1[{\"key\":\"a/1,EUR\",\"amount\":2}]");
    assertThat(run(A, via("fx", batch(fine, CAPTURE)))).isEqualTo("no_such_hold");

    Call credit = new Call(Ledger.LIMIT, new Limit("a/1", 50));
    assertThat(run(OPERATOR, batch(credit, defund(120), credit)))
        .startsWith("insufficient_funds@1");
  }

  @Test
  void anOperatorSeesEachBanksLiquidityAndAMemberItsOwn() {
    run(A, pay("a/2", "b/1", 5));
    run(OPERATOR, new Call(Ledger.CLOSE, new Close("morning")));
    run(A, pay("a/2", "b/1", 25));
    run(A, hold("a/h", null));
    run(OPERATOR, new Call(Ledger.LIMIT, new Limit("a/2", 50)));
    run(OPERATOR, new Call(Ledger.FREEZE, new Freeze("c", true)));
    var ofA = new Liquidity.Total("a", "EUR", 170L, 10L, 50L, 210L, -25L, false);

    assertThat(liquidity(OPERATOR, null, null).liquidity())
        .containsExactly(
            ofA,
            new Liquidity.Total("b", "EUR", 130L, 0L, 0L, 130L, 25L, false),
            new Liquidity.Total("c", "EUR", 100L, 0L, 0L, 100L, 0L, true));
    assertThat(available("a/1") + available("a/2")).isEqualTo(ofA.available());
    assertThat(liquidity(A, "a", null).liquidity()).containsExactly(ofA);
    assertThat(liquidity(B, "b", Bytes.utf8("a")).liquidity())
        .extracting(Liquidity.Total::bank)
        .containsExactly("b");
    assertThatThrownBy(() -> liquidity(B, "a", null)).hasMessageContaining("may not");
    assertThatThrownBy(() -> liquidity(B, null, null)).hasMessageContaining("may not");
  }

  @Test
  void pagesOfLiquidityListEachBankOnce() {
    var accounts = IntStream.range(0, 150).mapToObj(i -> account("d" + i + "/1", "USD"));
    store.call(OPERATOR, Ledger.OPEN, new Open(accounts.toList()));

    Liquidity.Page first = liquidity(OPERATOR, null, null);
    Liquidity.Page second = liquidity(OPERATOR, null, first.next());

    assertThat(second.more()).isFalse();
    assertThat(Stream.of(first, second).flatMap(page -> page.liquidity().stream()))
        .hasSize(153)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSweepHasNoneOfAnOperatorsPowers() {
    assertThat(run(A, hold("a/h", "app:other"))).isEqualTo("ok");
    for (Call call :
        List.of(
            net(new Leg("a/1", -1), new Leg("b/1", 1)),
            new Call(Ledger.OPEN, new Open(List.of(account("a/new", "EUR")))),
            new Call(Ledger.FUND, new Fund("a/1", 1, "EUR", null)),
            defund(1),
            new Call(Ledger.LIMIT, new Limit("a/1", 1)),
            new Call(Ledger.FREEZE, new Freeze("c", true)),
            new Call(Ledger.CLOSE, new Close("today")),
            new Call(Ledger.CUTOFF, Map.of()),
            setPolicy(null),
            batch(defund(1)))) {
      assertThatThrownBy(() -> sweep(call)).hasMessageContaining("a sweep may not");
      assertThatThrownBy(() -> sweep(via("fx", call))).hasMessageContaining("a sweep may not");
      assertThat(run(OPERATOR, via("fx", call))).containsAnyOf("ok", "opened");
    }
    assertThat(sweep(via("fx", RELEASE))).isEqualTo("no_such_hold");
    assertThat(sweep(new Call(Ledger.LAPSE, new Release("a/h")))).isEqualTo("hold_not_expired");
    assertThat(sweep(via("other", RELEASE))).isEmpty();
  }

  @Test
  void aSweepThatNamesTheLedgersProcedureCallsItAsItsApplication() {
    assertThat(run(A, hold("a/h", "app:other"))).isEqualTo("ok");

    assertThat(sweep("fx", RELEASE)).isEqualTo("no_such_hold");
    assertThat(sweep("other", RELEASE)).isEmpty();
  }

  @Test
  void aSweepsNettingIsAMembers() {
    Call netting = via("fx", net(new Leg("a/1", -1), new Leg("b/1", 1)));
    assertThat(run(A, grant("app:fx", Level.SPEND, null))).isEqualTo("ok");
    assertThat(sweep(netting)).isEmpty();

    policy =
        (_, _) -> {
          throw new Decline("screened");
        };
    assertThat(run(OPERATOR, setPolicy("other.policy"))).isEqualTo("ok");
    assertThat(sweep(netting)).isEqualTo("screened");
    assertThat(run(OPERATOR, new Call(Ledger.CUTOFF, new Cutoff(START, null)))).isEqualTo("ok");
    assertThat(sweep(netting)).isEqualTo("past_cutoff");
  }

  @Test
  void everyPartyGetsTheMessageOfASweepsNetting() {
    var netting = new Netting("EUR", List.of(new Leg("a/1", -1), new Leg("b/1", 1)), "invoice 17");
    assertThat(run(A, grant("app:fx", Level.SPEND, null))).isEqualTo("ok");
    assertThat(sweep(via("fx", new Call(Ledger.NET, netting)))).isEmpty();

    assertThat(run(A, new Call(Ledger.STATEMENT, Map.of("account", "a/1")))).contains("invoice 17");
  }

  @Test
  void aCheckThroughAnApplicationTellsNoStrangerHowShortAnAccountIs() {
    assertThat(run(A, grant("app:fx", Level.SPEND, null))).isEqualTo("ok");
    assertThat(run(A, via("fx", checkNet(1000)))).contains("insufficient_funds", "900");
    assertThat(run(C, via("fx", checkNet(1000))))
        .contains("insufficient_funds")
        .doesNotContain("900");
  }

  private String sweep(Call call) {
    return sweep("fx", call);
  }

  private String sweep(String application, Call call) {
    var operation = new Operation.Call(call.procedure(), Json.write(call.arguments()));
    return store
        .execute(Request.ofSweep(OPERATOR, application, operation))
        .result()
        .body()
        .asUtf8();
  }

  /** Needs the hold {@code a/h}. */
  private void assertEveryPaymentGets(String reason) {
    Call netting = net(new Leg("a/1", -2), new Leg("c/1", 1), new Leg("b/1", 1));
    for (Call call : List.of(pay("a/1", "b/1", 1), hold("a/new", null), CAPTURE, netting)) {
      assertThat(run(A, call)).isEqualTo(reason);
      assertThat(run(A, batch(call))).isEqualTo(reason + "@0");
      assertThat(run(A, via("other", call))).isEqualTo(reason);
    }
    assertThat(run(A, checkNet(1))).contains(reason);
  }

  /** The result's JSON, "ok" if there is none, or a decline as the log spells it. */
  private String run(Principal caller, Call call) {
    Result result = store.call(caller, call.procedure(), call.arguments()).result();
    store.commit();
    return result.equals(Result.NONE) ? "ok" : result.body().asUtf8();
  }

  private void assertRefused(ErrorCode code, Principal caller, Call call) {
    assertThatThrownBy(() -> run(caller, call))
        .isInstanceOfSatisfying(
            TidemarkException.class, error -> assertThat(error.code()).isEqualTo(code));
  }

  private Liquidity.Page liquidity(Principal caller, String bank, Bytes cursor) {
    String json = run(caller, new Call(Ledger.LIQUIDITY, new Liquidity.Query(bank, cursor)));
    return Json.read(Bytes.utf8(json), Liquidity.Page.class);
  }

  private long available(String account) {
    return store.get(Tables.AVAILABLE, Keys.balance(account, "EUR")).asLong();
  }

  private static Open.NewAccount account(String name, String currency) {
    return new Open.NewAccount(name, currency, 100, null);
  }

  private static Call via(String application, Call call) {
    return new Call(application + ".call", call);
  }

  private static Call attempts(Call... calls) {
    return new Call("fx.try", new Batch(List.of(calls)));
  }

  private static Call batch(Call... calls) {
    return new Call(Ledger.BATCH, new Batch(List.of(calls)));
  }

  private static Call pay(String from, String to, long amount) {
    return new Call(Ledger.TRANSFER, new Transfer(from, to, amount, "EUR", null));
  }

  private static Call hold(String name, String controller) {
    return new Call(
        Ledger.HOLD, new Hold(name, "a/1", "b/1", 10, "EUR", START + 60_000, "m", controller));
  }

  private static Call net(Leg... legs) {
    return new Call(Ledger.NET, new Netting("EUR", List.of(legs), null));
  }

  private static Call checkNet(long amount) {
    return new Call(
        Ledger.CHECK_NET, net(new Leg("a/1", -amount), new Leg("b/1", amount)).arguments());
  }

  private static Call defund(long amount) {
    return new Call(Ledger.DEFUND, new Fund("a/1", amount, "EUR", null));
  }

  private static Call grant(String grantee, Level level, String account) {
    return new Call(Ledger.GRANT, new Grant(grantee, level, account));
  }

  private static Call setPolicy(String procedure) {
    return new Call(Ledger.POLICY, new Policy(procedure));
  }
}
