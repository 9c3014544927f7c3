package io.tidemark.store.txn.sequence;

import static io.tidemark.store.txn.sequence.Leader.ADMIN;
import static io.tidemark.store.txn.sequence.Leader.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.window.WindowLimits;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A run that a follower made counts only if the leader's own run would have been the same. */
class ShippedRunsTest {
  private static final Table MONEY = Table.of("money", Table.Layout.SMALL);
  private static final Bytes KEY = Bytes.utf8("a");
  private static final Bytes TEXT = Bytes.utf8("text");
  private static final Bound FUNDED =
      Bound.atLeast(0, new Decline("insufficient_funds")).mustExist(new Decline("no_account"));
  private static final Bound NAMED = FUNDED.namingShortfall();
  private static final Bound CAPPED = new Bound(-5, 1000, new Decline("too_much"), null);
  private static final Leader.App BANK =
      new Leader.App(
          "bank",
          List.of(MONEY),
          List.of(
              new Procedure<>("set", Long.class, ShippedRunsTest::set),
              new Procedure<>("add", Long.class, ShippedRunsTest::add),
              new Procedure<>("draw", Long.class, ShippedRunsTest::draw),
              new Procedure<>("stubborn", Long.class, ShippedRunsTest::stubborn),
              new Procedure<>("swap", String.class, ShippedRunsTest::swap),
              new Procedure<>("stamp", Long.class, ShippedRunsTest::stamp),
              new Procedure<>("double", Long.class, ShippedRunsTest::addAsMuchAgain),
              new Procedure<>("times", Long.class, ShippedRunsTest::times),
              new Procedure<>(
                  "count", Long.class, (tx, _) -> tx.scan(MONEY, KeyRange.ALL, 9).size())));

  private final Leader leader = new Leader(new WindowLimits(100, 1 << 30, 2), BANK);
  private TxId opened;

  private static Object set(Transaction tx, long value) {
    if (value < 0) {
      tx.delete(MONEY, KEY);
    } else {
      tx.put(MONEY, KEY, Bytes.ofLong(value));
    }
    return "set";
  }

  private static Object add(Transaction tx, long amount) {
    tx.add(MONEY, KEY, amount, FUNDED);
    tx.add(MONEY, KEY, 0, CAPPED);
    return "added";
  }

  private static Object draw(Transaction tx, long amount) {
    tx.add(MONEY, KEY, -amount, NAMED);
    return "drawn";
  }

  private static Object times(Transaction tx, long factor) {
    long product = tx.get(MONEY, KEY).asLong() * factor;
    tx.put(MONEY, KEY, Bytes.ofLong(product));
    return product;
  }

  private static Object addAsMuchAgain(Transaction tx, long unused) {
    tx.add(MONEY, KEY, tx.get(MONEY, KEY).asLong(), FUNDED);
    return "doubled";
  }

  /** Replaces a text, and returns the first letter of the old one. */
  private static Object swap(Transaction tx, String text) {
    Bytes old = tx.get(MONEY, TEXT);
    tx.put(MONEY, TEXT, Bytes.utf8(text));
    return old == null ? "" : old.asUtf8().substring(0, 1);
  }

  private static Object stamp(Transaction tx, long number) {
    tx.put(MONEY, TEXT, Bytes.utf8(number + tx.get(MONEY, TEXT).asUtf8()));
    return "stamped";
  }

  private static Object stubborn(Transaction tx, long unused) {
    try {
      return tx.scan(MONEY, KeyRange.ALL, 9).size();
    } catch (Throwable stopped) {
      return -1;
    }
  }

  private static int sizeOf(Request shipped) {
    return ((Operation.Shipped) shipped.operation()).run().length();
  }

  private static Request request(String id, String procedure, long argument) {
    return new Request(ADMIN, Bytes.utf8(id), 0, call(procedure, argument));
  }

  private Request shipped(String id, String procedure, long argument) {
    Request shipped = leader.ship(request(id, procedure, argument));
    assertThat(shipped.operation()).isInstanceOf(Operation.Shipped.class);
    return shipped;
  }

  private long balance() {
    return leader.get(MONEY, KEY).asLong();
  }

  private void assertSentBack(Request shipped) {
    TxId head = leader.store.head();
    assertThat(leader.execute(shipped).outcome).isEqualTo(Preparer.RUN_IT_HERE);
    assertThat(leader.store.head()).isEqualTo(head);
  }

  @BeforeEach
  void open() {
    opened = leader.execute(call("set", 100)).applied().id();
  }

  @Test
  void addsAreJudgedByTheBalanceAtTheHead() {
    Request first = shipped("1", "add", -70);
    Request second = shipped("2", "add", -70);
    Request third = shipped("3", "add", 980);
    Request fourth = shipped("4", "add", 1);

    assertThat(leader.execute(first).applied().result().json()).isEqualTo(Bytes.utf8("\"added\""));
    assertThat(leader.execute(second).applied().result())
        .isEqualTo(new Result.Declined("insufficient_funds"));
    assertThat(leader.execute(third).applied().result()).isEqualTo(new Result.Declined("too_much"));
    assertThat(balance()).isEqualTo(30);
    leader.execute(shipped("5", "set", -1));
    assertThat(leader.execute(fourth).applied().result())
        .isEqualTo(new Result.Declined("no_account"));
  }

  @Test
  void aRunWhoseReadIsStaleRunsAgainOnTheLeaderUnderItsRequestId() {
    Request stale = shipped("1", "times", 2);
    leader.execute(call("add", 50));

    Outcome.Applied applied = leader.execute(stale).applied();

    assertThat(balance()).isEqualTo(300);
    assertThat(leader.execute(request("1", "times", 2)).applied())
        .isEqualTo(new Outcome.Applied(applied.id(), applied.result(), true));
  }

  @Test
  void aCounterThatARunReadsAndAddsToMustNotHaveChanged() {
    leader.execute(request("1", "set", 10));
    Request late = shipped("2", "double", 0);
    leader.execute(request("3", "add", 5));

    leader.execute(late).applied();

    assertThat(leader.get(MONEY, KEY)).isEqualTo(Bytes.ofLong(30));
  }

  @Test
  void aLargeValueThatIsReplacedTravelsOnceAndIsStillValidated() {
    leader.execute(call("swap", "a".repeat(1300)));
    Request first = leader.ship(Request.of(ADMIN, call("swap", "b".repeat(1300))));
    Request second = leader.ship(Request.of(ADMIN, call("swap", "c".repeat(1300))));

    assertThat(sizeOf(first)).isLessThan(1440);
    assertThat(leader.execute(first).applied().result().json().asUtf8()).isEqualTo("\"a\"");
    assertThat(leader.get(MONEY, TEXT).asUtf8()).isEqualTo("b".repeat(1300));
    assertThat(leader.execute(second).applied().result().json().asUtf8()).isEqualTo("\"b\"");
    assertThat(leader.get(MONEY, TEXT).asUtf8()).isEqualTo("c".repeat(1300));
  }

  @Test
  void aLargeValueThatIsEditedTravelsOnce() {
    leader.execute(call("swap", "a".repeat(1300)));
    Request first = shipped("1", "stamp", 1);
    Request second = shipped("2", "stamp", 2);

    assertThat(sizeOf(first)).isLessThan(1490);
    leader.execute(first);
    leader.execute(second);
    assertThat(leader.get(MONEY, TEXT).asUtf8()).isEqualTo("21" + "a".repeat(1300));
  }

  @Test
  void aRequestRunOnSeveralNodesTakesEffectOnce() {
    Request here = shipped("1", "add", 5);
    Request there = shipped("1", "add", 5);

    TxId id = leader.execute(here).applied().id();

    assertThat(leader.execute(there).applied().id()).isEqualTo(id);
    assertThat(leader.execute(request("1", "add", 5)).applied().id()).isEqualTo(id);
    assertThat(balance()).isEqualTo(105);
  }

  @Test
  void aRunOnAnUndoneVersionIsSentBack() {
    leader.execute(call("add", 500));
    Request undone = shipped("1", "add", -600);
    leader.newTerm(opened);
    assertSentBack(undone);

    leader.execute(call("add", 1));
    leader.execute(call("add", 1));
    assertSentBack(undone);
  }

  @Test
  void aRunOlderThanTheWindowIsSentBackOrRunAgain() {
    Request blind = shipped("1", "add", -100);
    Request reading = shipped("2", "times", 3);
    leader.execute(call("set", 7));
    for (int i = 0; i < 20; i++) {
      leader.execute(Operation.Commit.of(new Mutation.Put("other", Bytes.ofLong(i), KEY)));
      leader.store.commit(leader.store.head());
      assertThat(leader.store.drain()).isFalse();
    }

    assertSentBack(blind);
    leader.execute(reading);
    assertThat(balance()).isEqualTo(21);
  }

  @Test
  void aRunByAnotherClockIsSentBack() {
    Request shipped = shipped("1", "add", 1);
    leader.millis -= 2001;
    assertSentBack(shipped);
    leader.millis += 4002;
    assertSentBack(shipped);
  }

  @Test
  void aRunByOtherCodeIsSentBack() {
    var options =
        TransactionOptions.DEFAULT.withClocks(() -> Instant.ofEpochMilli(leader.millis), () -> 0);
    var other = new Preparer(Catalog.of(List.of(BANK)), options, 1);
    assertSentBack(leader.ship(other, request("1", "add", 1)));
  }

  @Test
  void aRunThatIsCutShortIsSentBack() {
    byte[] run = ((Operation.Shipped) shipped("1", "times", 2).operation()).run().array();
    for (int length = 0; length < run.length; length++) {
      assertSentBack(
          Request.of(ADMIN, new Operation.Shipped(Bytes.wrap(Arrays.copyOf(run, length)))));
    }
  }

  @Test
  void aProposalThatIsCutShortHasItsWholeRunsSequencedAndTheRestSentBack() {
    List<Request> runs =
        List.of(shipped("1", "add", 1), shipped("2", "add", 2), shipped("3", "add", 4));
    var flat = new ByteWriter(16);
    runs.subList(0, 2).forEach(run -> WriteCodec.putRequest(run, flat));
    flat.truncate(flat.size() - 1);

    List<Leader.Reply> replies = leader.receive(runs, flat, leader.millis);
    leader.finishReruns();

    assertThat(balance()).isEqualTo(101);
    assertThat(replies.subList(1, 3)).allMatch(reply -> reply.outcome.equals(Preparer.RUN_IT_HERE));
  }

  @Test
  void aRunThatPassedIntoABatchWhichTheTermsEndDropsIsSentBack() {
    Leader.Reply reply = leader.receive(List.of(shipped("1", "add", 1))).getFirst();
    leader.newTerm(opened);

    assertThat(reply.outcome).isEqualTo(Preparer.RUN_IT_HERE);
    assertThat(balance()).isEqualTo(100);
  }

  @Test
  void refusalsDuplicatesAndScansAreLeftToTheLeader() {
    leader.execute(request("1", "add", 1));

    assertThat(List.of(request("1", "add", 1), request("2", "nope", 1), request("3", "count", 0)))
        .allSatisfy(request -> assertThat(leader.ship(request)).isEqualTo(request));
  }

  @Test
  void anEarlyRunIsStoppedAtItsScanAndCountsForNothingEvenIfItCatchesThat() {
    Request request = request("1", "stubborn", 0);
    try (Snapshot snapshot = leader.store.snapshot()) {
      assertThat(
              leader
                  .preparer
                  .propose(snapshot, request, leader.preparer.newReadTimer(), new ByteWriter(16))
                  .result())
          .isNull();
    }

    assertThat(leader.execute(leader.ship(request)).applied().result().json().asUtf8())
        .isEqualTo("1");
  }

  @Test
  void aShortfallIsWhatTheCounterLackedWhenTheRunGotItsId() {
    Request run = shipped("r", "draw", 90);
    leader.execute(call("set", 70));
    var named = Bytes.utf8("[{\"key\":\"a\",\"amount\":20}]");
    var declined = new Result.Declined("insufficient_funds", named);
    assertThat(leader.execute(run).applied().result()).isEqualTo(declined);
    assertThat(leader.execute(request("r", "draw", 90)).applied().result()).isEqualTo(declined);
  }
}
