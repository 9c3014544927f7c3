package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A refusal names the right culprit, and rests on nothing that may be undone. */
class RefusalsTest {
  private static final Index ALL = Index.of("all", (_, _) -> Bytes.EMPTY);
  private static final Table ROWS = Table.of("rows", Table.Layout.SMALL).withIndex(ALL);
  private static final Bytes KEY = Bytes.utf8("key");

  record Stored(long amount) {}

  record Dated(Instant at) {}

  private BiFunction<Transaction, String, Object> body = (_, _) -> null;
  private final Leader leader =
      new Leader(
          new WindowLimits(1 << 20, 1 << 30, 1 << 16),
          new Leader.App(
              "app",
              List.of(ROWS),
              List.of(new Procedure<>("work", String.class, (tx, text) -> body.apply(tx, text)))));

  private static Request request(Operation operation) {
    return new Request(Leader.ADMIN, Bytes.utf8("id"), 0, operation);
  }

  private static TidemarkException refusal(Reply reply) {
    return ((Outcome.Refused) reply.outcome).error();
  }

  private Reply call(String argument, BiFunction<Transaction, String, Object> work) {
    body = work;
    return leader.execute(Leader.call("work", argument));
  }

  private void put(int from, int to, String value) {
    leader.execute(
        new Operation.Inline(
            tx -> {
              for (int i = from; i < to; i++) {
                tx.put(ROWS, Bytes.ofLong(i), Bytes.utf8(value));
              }
            }));
  }

  @Test
  void aReusedIdIsReportedOnlyOnceItsFirstUseIsCommitted() {
    leader.commitsByItself = true;
    TxId first = leader.execute(request(Leader.call("work", "one"))).applied().id();
    Reply other = leader.execute(request(Leader.call("work", "two")));
    assertThat(other.outcome).isNull();

    leader.store.commit(first);
    leader.finishReruns();
    assertThat(refusal(other).code()).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
  }

  @Test
  void aRefusalThatRestedOnAnInvalidWriteBecomesOneToRetry() {
    leader.commitsByItself = true;
    leader.execute(request(Leader.call("work", "one")));
    Reply resend = leader.execute(request(Leader.call("work", "two")));
    put(0, 1, "withdrawn");
    Reply forbidden =
        call(
            "",
            (tx, _) -> {
              throw TidemarkException.forbidden(tx.get(ROWS, Bytes.ofLong(0)).asUtf8());
            });
    leader.newTerm(TxId.ZERO);

    assertThat(List.of(resend, forbidden))
        .allMatch(reply -> refusal(reply).code() == ErrorCode.UNAVAILABLE);
  }

  @Test
  void aConflictIsReportedOnlyOnceTheWriteThatWonIsCommitted() {
    leader.commitsByItself = true;
    leader.execute(Operation.Commit.of(new Mutation.Put("locks", KEY, Bytes.utf8("bob"))));
    Reply undone = leader.execute(takeLock());
    leader.newTerm(TxId.ZERO);
    assertThat(refusal(undone).code()).isEqualTo(ErrorCode.UNAVAILABLE);

    TxId won = leader.execute(takeLock()).applied().id();
    Reply lost = leader.execute(takeLock());
    assertThat(lost.outcome).isNull();
    leader.store.commit(won);
    leader.finishReruns();
    assertThat(refusal(lost).code()).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void aDeleteOfAnAbsentKeyIsNoConflict() {
    var sawEmptyTable =
        new Operation.Commit(
            List.of(),
            List.of(new Operation.Range("locks", KeyRange.ALL)),
            List.of(new Mutation.Put("notes", KEY, KEY)));
    for (Operation.Commit commit : List.of(sawEmptyTable, takeLock())) {
      Prepared<Reply> run = leader.prepare(commit);
      leader.execute(Operation.Commit.of(new Mutation.Delete("locks", KEY)));
      Reply reply = leader.submit(run);
      leader.finishReruns();
      assertThat(reply.outcome).isInstanceOf(Outcome.Applied.class);
    }
  }

  private static Operation.Commit takeLock() {
    return new Operation.Commit(
        List.of(new Operation.Read("locks", KEY, null)),
        List.of(),
        List.of(new Mutation.Put("locks", KEY, Bytes.utf8("alice"))));
  }

  @Test
  void aCopyThatFailsOnTheOtherCopysWritesIsADuplicate() {
    put(0, 2, "a");
    Bytes serial = Bytes.ofLong(0);
    Bytes voucher = Bytes.ofLong(1);
    body =
        (tx, _) -> {
          tx.put(ROWS, serial, tx.get(ROWS, serial).concat(KEY));
          if (tx.get(ROWS, voucher) == null) {
            throw new TidemarkException(ErrorCode.NOT_FOUND, "no such voucher");
          }
          tx.delete(ROWS, voucher);
          return "redeemed";
        };
    Request redeem = request(Leader.call("work", ""));
    List<Prepared<Reply>> copies = List.of(leader.prepare(redeem), leader.prepare(redeem));
    put(0, 1, "b");
    leader.sequencer.submitAll(copies);
    leader.finishReruns();

    Outcome.Applied first = copies.getFirst().token().applied();
    assertThat(copies.getLast().token().outcome)
        .isEqualTo(new Outcome.Applied(first.id(), first.result(), true));
  }

  @Test
  void aNullWhereTheServerNeedsAValueFailsOnlyTheProcedure() {
    var counters = Table.of("counters", Table.Layout.LARGE);
    List<Consumer<Transaction>> mistakes =
        List.of(
            tx -> tx.add(counters, KEY, -1, Bound.atLeast(0, null)),
            tx -> tx.add(counters, KEY, 1, Bound.NONE.mustExist(null)),
            _ -> {
              throw new TidemarkException(ErrorCode.NOT_FOUND, "no wait", null, null);
            },
            _ -> {
              throw new TidemarkException(null, "no code");
            });
    assertThat(mistakes)
        .map(mistake -> refusal(leader.execute(new Operation.Inline(mistake))).code())
        .containsOnly(ErrorCode.PROCEDURE_FAILED);
  }

  @Test
  void aWriteFromAnotherThreadFailsTheProcedureEvenIfThatIsIgnored() {
    Reply reply =
        call(
            "",
            (tx, _) ->
                CompletableFuture.runAsync(() -> tx.put(ROWS, KEY, KEY), Thread::startVirtualThread)
                    .exceptionally(_ -> null)
                    .join());
    assertThat(refusal(reply).code()).isEqualTo(ErrorCode.PROCEDURE_FAILED);
  }

  @Test
  void aProceduresErrorIsCutToWhatALinkCanCarry() {
    Reply reply =
        call(
            "",
            (_, _) -> {
              Duration forever = ChronoUnit.FOREVER.getDuration();
              throw new TidemarkException(
                  ErrorCode.BAD_REQUEST, "bad line; ".repeat(100_000), forever, null);
            });
    assertThat(refusal(reply).code()).isEqualTo(ErrorCode.BAD_REQUEST);
    assertThat(refusal(reply).getMessage().length()).isEqualTo(4096);
    assertThat(refusal(reply)).hasMessageStartingWith("bad line").hasMessageEndingWith("...");
    assertThat(refusal(reply).retryAfter()).isEqualTo(Duration.ofDays(7));
  }

  @Test
  void theSameWritesAfterOtherReadsAreNoDuplicate() {
    List<Mutation> writes = List.of(new Mutation.Put("locks", KEY, Bytes.utf8("alice")));
    var sawNobody = List.of(new Operation.Read("locks", KEY, null));
    var sawBob = List.of(new Operation.Read("locks", KEY, new TxId(1, 7)));
    Request first = request(new Operation.Commit(sawNobody, List.of(), writes));
    leader.execute(first);

    Reply second = leader.execute(request(new Operation.Commit(sawBob, List.of(), writes)));
    assertThat(refusal(second).code()).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
    assertThat(leader.execute(first).applied().duplicate()).isTrue();
  }

  @Test
  void aRowThatCannotBeDecodedIsNotTheCallersFault() {
    put(0, 1, "{\"amount\":1,\"secret\":2}");
    Bytes key = Bytes.ofLong(0);
    List<Reply> replies =
        List.of(
            call("", (tx, _) -> Json.read(tx.get(ROWS, key), Stored.class)),
            call("", (tx, _) -> tx.get(ROWS, key).asLong()),
            call(
                "",
                (tx, _) -> Json.read(tx.scan(ROWS, KeyRange.ALL, 1).get(0).value(), int.class)));
    for (Reply reply : replies) {
      assertThat(refusal(reply).code()).isEqualTo(ErrorCode.PROCEDURE_FAILED);
      assertThat(refusal(reply)).hasMessageContaining("work").hasMessageNotContaining("secret");
    }

    Reply lenient = call("", (tx, _) -> Json.readStored(tx.get(ROWS, key), Stored.class));
    assertThat(lenient.applied().result().json().asUtf8()).isEqualTo("{\"amount\":1}");
  }

  @Test
  void aCallThatReadsARenamedFieldFails() {
    put(0, 1, "{\"cents\":700}");

    Reply reply = call("", (tx, _) -> Json.readStored(tx.get(ROWS, Bytes.ofLong(0)), Stored.class));

    assertThat(refusal(reply).code()).isEqualTo(ErrorCode.PROCEDURE_FAILED);
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Fee(Long most) {}

  @Test
  void aProcedureCannotPassAnotherAMisspeltArgument() {
    var inner = new Procedure<>("inner", Fee.class, (_, fee) -> fee);
    var outer =
        new Procedure<>("outer", String.class, (tx, name) -> tx.call("inner", Map.of(name, 1)));
    var own =
        new Leader(
            WindowLimits.defaults(), new Leader.App("app", List.of(), List.of(inner, outer)));

    assertThat(own.execute(Leader.call("outer", "most")).outcome)
        .isInstanceOf(Outcome.Applied.class);
    assertThat(refusal(own.execute(Leader.call("outer", "mots")))).hasMessageContaining("mots");
  }

  @Test
  void badJsonInsideAnArgumentIsTheCallersFault() {
    put(0, 1, "{\"amount\":1}");
    Reply reply =
        call(
            "{\"amout\":1}",
            (tx, text) ->
                List.of(tx.get(ROWS, Bytes.ofLong(0)), Json.read(Bytes.utf8(text), Stored.class)));
    assertThat(refusal(reply).code()).isEqualTo(ErrorCode.BAD_REQUEST);
  }

  @Test
  void aProcedureThatRunsOutOfTimeIsNamed() {
    Reply reply = call("", (_, _) -> leader.nanos += Duration.ofSeconds(6).toNanos());
    assertThat(refusal(reply)).hasMessageContainingAll("work", "past its limit");
  }

  @Test
  void aKeyCountsOnceHoweverItIsRead() {
    for (int from = 0; from < Limits.TRANSACTION_KEYS; from += 10_000) {
      put(from, from + 10_000, "");
    }
    BiFunction<Transaction, String, Object> readAll =
        (tx, _) -> {
          tx.scan(ROWS, KeyRange.ALL, Integer.MAX_VALUE).forEach(row -> tx.get(ROWS, row.key()));
          return tx.lookup(ROWS, ALL, Bytes.EMPTY, Integer.MAX_VALUE).size();
        };
    assertThat(call("", readAll).outcome).isInstanceOf(Outcome.Applied.class);

    put(-1, 0, "");
    assertThat(refusal(call("", readAll)).code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void aTimeCanBeAnArgumentAndAResult() {
    String json = "{\"at\":\"2030-01-31T16:00:00Z\"}";
    Reply echo = call(json, (_, text) -> Json.read(Bytes.utf8(text), Dated.class));
    assertThat(echo.applied().result().json().asUtf8()).isEqualTo(json);

    Reply number = call("{\"at\":17}", (_, text) -> Json.read(Bytes.utf8(text), Dated.class));
    assertThat(refusal(number)).hasMessageContaining("a time such as");
  }
}
