package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Shortfall;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Batch.Call;
import io.tidemark.ledger.Declines;
import io.tidemark.ledger.Freeze;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Grant;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Limit;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Policy;
import io.tidemark.ledger.ProposedPayment;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Draws books, rules and payments, with amounts up to the ends of 64 bits. */
class RandomNettingsTest {
  private static final Principal A = new Principal("a", Role.MEMBER);
  private static final Principal B = new Principal("b", Role.MEMBER);
  private static final Principal OPERATOR = new Principal("operator", Role.OPERATOR);
  private static final List<String> PAYERS = List.of("a/1", "a/1", "a/2", "b/1", "b/1", "a/none");
  private static final List<String> PAYEES = List.of("a/1", "a/2", "b/1", "c/1", "c/1", "c/none");

  static IntStream seeds() {
    return IntStream.range(0, 70);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCheckANettingAndABatchOfItAgree(int seed) {
    List<String> netted = new ArrayList<>();
    List<String> batched = new ArrayList<>();
    try (var books = new Books(seed, 0);
        var twin = new Books(seed, 0)) {
      for (int i = 0; i < 60; i++) {
        Principal caller = i % 4 == 0 ? OPERATOR : A;
        Netting netting = books.netting();
        var check =
            Json.read(books.run(caller, Ledger.CHECK_NET, netting).json(), Netting.Check.class);
        Result real = books.run(caller, Ledger.NET, netting);

        assertThat(check.reason()).as("%s", netting).isEqualTo(reasonOf(real));
        assertThat(check.settles()).isEqualTo(reasonOf(real) == null);
        if (real instanceof Result.Declined(_, Bytes lacking, _)
            && !lacking.isEmpty()
            && books.rule != Rule.FEE) {
          assertThat(check.shortfalls())
              .containsExactlyInAnyOrder(Json.read(lacking, Shortfall[].class));
        }
        netted.add(reasonOf(real));
        batched.add(
            reasonOf(
                twin.run(caller, Ledger.BATCH, new Batch(List.of(new Call(Ledger.NET, netting))))));
      }
    }
    assertThat(batched).isEqualTo(netted);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noAnswerToAMemberDependsOnABalanceThatItMayNotRead(int seed) {
    assertThat(answersWith(seed, 1L << 62)).isEqualTo(answersWith(seed, 0));
  }

  private static List<Result> answersWith(int seed, long hiddenBalance) {
    List<Result> answers = new ArrayList<>();
    try (var books = new Books(seed, hiddenBalance)) {
      for (int i = 0; i < 120; i++) {
        Call call =
            switch (i % 3) {
              case 0 -> new Call(Ledger.CHECK_NET, books.netting());
              case 1 -> books.payment();
              default ->
                  new Call(
                      Ledger.BATCH, new Batch(Stream.generate(books::payment).limit(3).toList()));
            };
        answers.add(books.run(A, call.procedure(), call.arguments()));
      }
    }
    return answers;
  }

  private static String reasonOf(Result result) {
    return result instanceof Result.Declined declined ? declined.reason() : null;
  }

  /** Policies that decline with the ledger's own reasons. */
  private enum Rule implements Application {
    NONE,
    RESERVE,
    ONLY_LOOKS,
    NO_FROZEN_PAYEE,
    NOTHING_LARGE,
    FEE;

    @Override
    public List<Table> tables() {
      return List.of();
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(new Procedure<>("rule.policy", ProposedPayment.class, this::screen));
    }

    private Object screen(Transaction tx, ProposedPayment payment) {
      Bytes funds =
          this == RESERVE || this == ONLY_LOOKS
              ? tx.get(Tables.AVAILABLE, Keys.balance(payment.from(), "EUR"))
              : null;
      if (this == RESERVE && funds != null && funds.asLong() - 50 < payment.amount()) {
        throw Declines.INSUFFICIENT_FUNDS;
      } else if (this == NO_FROZEN_PAYEE
          && tx.get(Tables.FROZEN, Keys.bank(Keys.bankOf(payment.to()))) != null) {
        throw Declines.BANK_FROZEN;
      } else if (this == NOTHING_LARGE && payment.amount() > 40) {
        throw Bound.OVERFLOW;
      }
      return this == FEE && payment.application() == null
          ? tx.call(Ledger.TRANSFER, new Transfer(payment.from(), "a/fees", 7, "EUR", null))
          : null;
    }
  }

  /** The member {@code a} may spend from {@code b}, and knows nothing of {@code c}. */
  private static final class Books implements AutoCloseable {
    final Rule rule;
    private final Random random;
    private final EmbeddedStore store;

    Books(int seed, long hiddenBalance) {
      random = new Random(seed * 7919L);
      rule = pick(List.of(Rule.values()));
      store = EmbeddedStore.inMemory(new Ledger(), rule);
      for (String account : List.of("a/1", "a/2", "a/fees", "b/1", "c/1")) {
        set(OPERATOR, Ledger.OPEN, new Open(List.of(new Open.NewAccount(account, "EUR", 0, null))));
      }
      set(B, Ledger.GRANT, new Grant("a", Grant.Level.SPEND, null));
      if (random.nextInt(3) == 0) {
        long nearlyAll = Long.MAX_VALUE - 20; // Takes two positions close to their ends.
        set(OPERATOR, Ledger.FUND, new Fund("a/1", nearlyAll, "EUR", null));
        set(A, Ledger.TRANSFER, new Transfer("a/1", "b/1", nearlyAll, "EUR", null));
        set(OPERATOR, Ledger.DEFUND, new Fund("b/1", nearlyAll, "EUR", null));
      }
      set(OPERATOR, Ledger.FUND, new Fund("c/1", hiddenBalance + 1, "EUR", null));
      set(OPERATOR, Ledger.FUND, new Fund("b/1", 200, "EUR", null));
      set(OPERATOR, Ledger.LIMIT, new Limit("a/2", 200));
      set(A, Ledger.TRANSFER, new Transfer("a/2", "a/1", 150, "EUR", null));
      set(OPERATOR, Ledger.LIMIT, new Limit("a/2", random.nextInt(250)));
      set(OPERATOR, Ledger.FREEZE, new Freeze(pick(List.of("b", "c")), random.nextBoolean()));
      set(OPERATOR, Ledger.POLICY, new Policy(rule == Rule.NONE ? null : "rule.policy"));
    }

    Result run(Principal caller, String procedure, Object arguments) {
      return store.call(caller, procedure, arguments).result();
    }

    Netting netting() {
      long total = amount();
      List<Netting.Leg> legs = new ArrayList<>();
      for (int sign : List.of(-1, 1)) {
        long part = random.nextBoolean() ? 0 : random.nextLong(Math.min(total, 60));
        Stream.of(part, total - part)
            .filter(amount -> amount > 0)
            .forEach(
                amount ->
                    legs.add(new Netting.Leg(pick(sign < 0 ? PAYERS : PAYEES), sign * amount)));
      }
      Collections.shuffle(legs, random);
      return new Netting("EUR", legs, null);
    }

    Call payment() {
      return switch (random.nextInt(3)) {
        case 0 -> new Call(Ledger.NET, netting());
        case 1 ->
            new Call(Ledger.TRANSFER, new Transfer(pick(PAYERS), "c/1", amount(), "EUR", null));
        default ->
            new Call(
                Ledger.HOLD,
                new Hold("a/h" + random.nextInt(999), "a/2", "c/1", amount(), "EUR", null, null));
      };
    }

    private long amount() {
      int little = 1 + random.nextInt(90);
      return random.nextInt(3) == 0 ? Long.MAX_VALUE - little : little;
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private void set(Principal caller, String procedure, Object arguments) {
      assertThat(reasonOf(run(caller, procedure, arguments))).isNull();
    }

    @Override
    public void close() {
      store.close();
    }
  }
}
