package io.tidemark.store.txn.sequence;

import static io.tidemark.store.txn.sequence.Leader.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Operation.Commit;
import io.tidemark.store.txn.Operation.Range;
import io.tidemark.store.txn.Operation.Read;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.audit.Act;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Request IDs, client transactions, permissions and limits. */
class RequestsTest {
  private static final Table MONEY = Table.of("money", Table.Layout.SMALL);
  private static final Table PLAIN = Table.of("plain", Table.Layout.LARGE);
  private static final Principal ANN = new Principal("ann", Role.MEMBER);
  private static final Principal BOB = new Principal("bob", Role.MEMBER);
  private static final Bytes KEY = Bytes.utf8("ann/a");
  private static final Bytes OTHER = Bytes.utf8("ann/b");
  private static final Bound FUNDED = Bound.atLeast(0, new Decline("insufficient_funds"));

  private Consumer<Transaction> body = _ -> {};
  private final Leader leader =
      new Leader(
          new WindowLimits(100, 1 << 30, 1 << 10),
          new Leader.App(
              "bank",
              List.of(MONEY),
              List.of(
                  new Procedure<>("add", Long.class, RequestsTest::add),
                  new Procedure<>("body", Long.class, this::runBody))),
          new Leader.App("other", List.of(Table.of("foreign", Table.Layout.LARGE)), List.of()));

  private static Object add(Transaction tx, long amount) {
    tx.add(MONEY, KEY, amount, FUNDED);
    return "added";
  }

  private Object runBody(Transaction tx, long resultChars) {
    body.accept(tx);
    return "x".repeat((int) resultChars);
  }

  private static Request request(Principal caller, String id, Operation operation) {
    return new Request(caller, Bytes.utf8(id), 0, operation);
  }

  private static Mutation put(String table, Bytes key) {
    return new Mutation.Put(table, key, Bytes.utf8("value"));
  }

  private static TidemarkException refusal(Reply reply) {
    assertThat(reply.outcome).isInstanceOf(Outcome.Refused.class);
    return ((Outcome.Refused) reply.outcome).error();
  }

  private ErrorCode codeOf(Principal caller, Operation operation) {
    TxId before = leader.store.head();
    ErrorCode code = refusal(leader.execute(Request.of(caller, operation))).code();
    assertThat(leader.store.head()).isEqualTo(before);
    return code;
  }

  private ErrorCode codeOf(Consumer<Transaction> procedure) {
    body = procedure;
    return codeOf(ANN, call("body", 0));
  }

  @Test
  void twoAttemptsInFlightTakeEffectOnce() {
    Request request = request(ANN, "r", call("add", 5));
    Prepared<Reply> late = leader.prepare(request);
    Outcome.Applied first = leader.execute(request).applied();

    assertThat(leader.submit(late).outcome)
        .isEqualTo(new Outcome.Applied(first.id(), first.result(), true));
    assertThat(leader.get(MONEY, KEY).asLong()).isEqualTo(5);
  }

  @Test
  void aDeclineStaysADeclineOnceFundsArrive() {
    Request spend = request(ANN, "r", call("add", -5));
    Outcome.Applied declined = leader.execute(spend).applied();
    leader.execute(call("add", 100));

    assertThat(declined.result().json().asUtf8())
        .isEqualTo("{\"declined\":\"insufficient_funds\"}");
    assertThat(leader.execute(spend).outcome)
        .isEqualTo(new Outcome.Applied(declined.id(), declined.result(), true));
    assertThat(leader.get(MONEY, KEY).asLong()).isEqualTo(100);
  }

  @Test
  void aRolledBackRequestIsNoDuplicateEvenToAnAttemptThatSawIt() {
    Request request = request(ANN, "r", call("add", 5));
    leader.execute(request);
    Prepared<Reply> sawIt = leader.prepare(request);
    leader.newTerm(TxId.ZERO);
    leader.submit(sawIt);
    leader.finishReruns();

    assertThat(sawIt.token().applied().id()).isEqualTo(new TxId(2, 1));
    assertThat(sawIt.token().applied().duplicate()).isFalse();
  }

  @Test
  void aRequestIdBelongsToOneMemberAndOneRequest() {
    leader.execute(request(ANN, "r", call("add", 5)));
    assertThat(leader.execute(request(BOB, "r", call("add", 5))).applied().duplicate()).isFalse();
    assertThat(refusal(leader.execute(request(ANN, "r", call("add", 6)))).code())
        .isEqualTo(ErrorCode.REQUEST_ID_REUSED);
  }

  @Test
  void aRequestThatCouldOutliveItsRecordIsRefused() {
    long day = Duration.ofDays(1).toMillis();
    Request old = new Request(ANN, KEY, leader.millis - day, call("add", 5));
    Request early = new Request(ANN, KEY, leader.millis + day, call("add", 5));
    assertThat(refusal(leader.execute(old)).code()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    assertThat(refusal(leader.execute(early)).code()).isEqualTo(ErrorCode.BAD_REQUEST);
  }

  @Test
  void anOverflowIsADecline() {
    leader.execute(call("add", Long.MAX_VALUE));
    assertThat(leader.execute(call("add", 1)).applied().result())
        .isEqualTo(new Result.Declined("overflow"));
  }

  @Test
  void aClientTransactionConflictsOnAChangedAnAbsentOrAPhantomKey() {
    TxId version = leader.execute(Commit.of(put("plain", KEY))).applied().id();
    List<Read> sawKey = List.of(new Read("plain", KEY, version));
    List<Mutation> write = List.of(put("plain", Bytes.utf8("z")));
    Range range = new Range("plain", KeyRange.prefix(Bytes.utf8("ann/")));
    Commit absent = new Commit(List.of(new Read("plain", OTHER, null)), List.of(), write);
    Commit scanned = new Commit(sawKey, List.of(range), write);
    Commit changed = new Commit(sawKey, List.of(), write);

    for (Commit commit : List.of(absent, scanned, changed)) {
      assertThat(leader.execute(commit).outcome).isInstanceOf(Outcome.Applied.class);
      Bytes key = commit.equals(changed) ? KEY : OTHER;
      Prepared<Reply> inFlight = leader.prepare(commit);
      leader.execute(Commit.of(put("plain", key)));
      for (Reply reply : List.of(leader.submit(inFlight), leader.execute(commit))) {
        assertThat(refusal(reply).code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(refusal(reply)).hasMessageContaining(key.asUtf8());
      }
      leader.execute(Commit.of(new Mutation.Delete("plain", OTHER)));
    }
  }

  @Test
  void aReadOfAnUndoneVersionConflictsThoughItsSequenceNumberIsBack() {
    TxId undone = leader.execute(Commit.of(put("plain", KEY))).applied().id();
    leader.newTerm(TxId.ZERO);
    leader.execute(Commit.of(put("plain", KEY)));
    Commit commit = new Commit(List.of(new Read("plain", KEY, undone)), List.of(), List.of());
    assertThat(codeOf(ANN, commit)).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void rawWritesAndReadSetsReachOnlyWhatIsTheCallersOwn() {
    Range spillsOver = new Range("plain", new KeyRange(KEY, Bytes.utf8("bob/")));
    assertThat(
            List.of(
                codeOf(Leader.ADMIN, Commit.of(put("money", KEY))),
                codeOf(Leader.ADMIN, Commit.of(put("sys.revoked", KEY))),
                codeOf(BOB, Commit.of(put("plain", KEY))),
                codeOf(new Principal("ann", Role.AUDITOR), call("add", 1)),
                codeOf(
                    BOB, new Commit(List.of(new Read("money", KEY, null)), List.of(), List.of())),
                codeOf(ANN, new Commit(List.of(), List.of(spillsOver), List.of())),
                codeOf(tx -> tx.put(Table.of("foreign", Table.Layout.LARGE), KEY, KEY)),
                codeOf(tx -> tx.put(Table.of("sys.revoked", Table.Layout.LARGE), KEY, KEY))))
        .containsOnly(ErrorCode.FORBIDDEN);

    Range own = new Range("plain", KeyRange.prefix(Bytes.utf8("ann/")));
    Commit allowed = new Commit(List.of(), List.of(own), List.of(put("plain", KEY)));
    assertThat(leader.execute(Request.of(ANN, allowed)).outcome)
        .isInstanceOf(Outcome.Applied.class);
    assertThat(leader.execute(new Operation.ServerWrite(List.of(put("sys.revoked", KEY)))).outcome)
        .isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void whatIsPastALimitIsRefusedEvenIfTheProcedureCatchesTheError() {
    Bytes largest = Bytes.wrap(new byte[Limits.VALUE_BYTES]);
    assertThat(
            List.of(
                codeOf(ANN, call("body", Limits.RESULT_BYTES)),
                codeOf(tx -> tx.put(PLAIN, Bytes.wrap(new byte[Limits.KEY_BYTES + 1]), KEY)),
                codeOf(tx -> times(9, i -> tx.put(PLAIN, i, largest))),
                codeOf(tx -> times(Limits.TRANSACTION_KEYS + 1, i -> tx.get(PLAIN, i))),
                codeOf(tx -> times(Limits.TRANSACTION_KEYS + 1, i -> tx.delete(PLAIN, i))),
                codeOf(
                    tx -> {
                      try {
                        tx.put(PLAIN, KEY, largest.successor());
                      } catch (TidemarkException e) {
                        throw new Decline("hidden");
                      }
                    })))
        .containsOnly(ErrorCode.TOO_LARGE);
  }

  @Test
  void aBrokenProcedureIsRefusedAndKeepsItsMessageToItself() {
    body =
        tx -> {
          tx.put(PLAIN, KEY, KEY);
          throw new StackOverflowError("secret");
        };
    assertThat(refusal(leader.execute(call("body", 0))).getMessage())
        .contains("StackOverflowError")
        .doesNotContain("secret");
    assertThat(leader.get(PLAIN, KEY)).isNull();

    assertThat(
            codeOf(
                tx -> {
                  while (tx.get(PLAIN, KEY) == null) {
                    leader.nanos += 1_000_000;
                  }
                }))
        .isEqualTo(ErrorCode.PROCEDURE_FAILED);
    assertThat(codeOf(ANN, call("missing", 0))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(codeOf(ANN, call("add", "five"))).isEqualTo(ErrorCode.BAD_REQUEST);
  }

  @Test
  void anAddToSomethingElseThanACounterIsRefused() {
    leader.execute(Commit.of(put("plain", KEY)));
    assertThat(codeOf(ANN, Commit.of(new Mutation.Add("plain", KEY, 1, Bound.NONE))))
        .isEqualTo(ErrorCode.BAD_REQUEST);
  }

  @Test
  void aFullWindowRefusesWritesUntilItDrains() {
    times(100, _ -> leader.execute(call("add", 1)));
    assertThat(codeOf(ANN, call("add", 1))).isEqualTo(ErrorCode.OVERLOADED);
    leader.store.commit(leader.store.head());
    leader.store.drain();
    assertThat(leader.execute(call("add", 1)).applied().id()).isEqualTo(new TxId(1, 101));
  }

  @Test
  void anAdministratorsEqualWritesToAMembersKeyAreEachAnActAndDoNotConflict() {
    Request write = byAnAdministrator(List.of(put("plain", KEY)));
    Prepared<Reply> late = leader.prepare(write);

    leader.execute(write).applied();
    leader.submit(late).applied();

    assertThat(acts())
        .hasSize(2)
        .allSatisfy(act -> assertThat(act.details()).contains("plain", "ann/a"));
  }

  @Test
  void itsOtherWritesShareOneActWhichTakesNothingFromTheirLimits() {
    List<Mutation> most = new ArrayList<>();
    times(Limits.TRANSACTION_KEYS, key -> most.add(put("plain", key)));

    leader.execute(byAnAdministrator(most)).applied();
    leader.execute(byAnAdministrator(most.subList(0, 1))).applied();

    assertThat(acts()).map(Act::details).containsExactly("{\"tables\":[\"plain\"]}");
  }

  private static Request byAnAdministrator(List<Mutation> writes) {
    return Request.of(new Principal("boss", Role.ADMIN), new Commit(List.of(), List.of(), writes))
        .certified("01");
  }

  private List<Act> acts() {
    try (var state = leader.store.snapshot()) {
      return state.scan(Act.TABLE, KeyRange.ALL, 10).stream()
          .map(row -> Json.readKnown(row.value(), Act.class))
          .toList();
    }
  }

  private static void times(int count, Consumer<Bytes> action) {
    for (int i = 0; i < count; i++) {
      action.accept(Bytes.ofLong(i));
    }
  }
}
