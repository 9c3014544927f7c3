package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a run was told of the time still holds when it gets its ID. */
class DeadlinesTest {
  private static final Table OFFERS = Table.of("offers", Table.Layout.SMALL);
  private static final Bytes KEY = Bytes.utf8("key");

  private long slowMillis;
  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "app",
              List.of(OFFERS),
              List.of(
                  new Procedure<>("late", Long.class, DeadlinesTest::isLate),
                  new Procedure<>("time", Long.class, (tx, _) -> time(tx)))));
  private final long start = leader.millis;

  private static boolean isLate(Transaction tx, long deadline) {
    var _ = tx.get(OFFERS, KEY);
    return tx.hasPassed(Instant.ofEpochMilli(deadline));
  }

  private long time(Transaction tx) {
    var _ = tx.get(OFFERS, KEY);
    leader.millis += slowMillis;
    return tx.now().toEpochMilli() - start;
  }

  private Request lateAfter(long millis) {
    return Request.of(Leader.ADMIN, Leader.call("late", start + millis));
  }

  private String finish(Prepared<Reply> run) {
    Reply reply = leader.submit(run);
    leader.finishReruns();
    return reply.applied().result().json().asUtf8();
  }

  private String finish(Request shipped) {
    return leader.execute(shipped).applied().result().json().asUtf8();
  }

  private Preparer followerAt(long millis) {
    var options = TransactionOptions.DEFAULT;
    return new Preparer(
        leader.catalogs, options.withClocks(() -> Instant.ofEpochMilli(start + millis), () -> 0));
  }

  @Test
  void aRunWhoseDeadlinePassesBeforeItsIdRunsAgain() {
    leader.beginTerm();
    Prepared<Reply> inTime = leader.prepare(lateAfter(301));
    Prepared<Reply> overtaken = leader.prepare(lateAfter(300));
    Request shipped = leader.ship(lateAfter(300));
    leader.millis += 300;

    assertThat(finish(inTime)).isEqualTo("false");
    assertThat(leader.sequencer.lostRaces()).isZero();
    assertThat(finish(overtaken)).isEqualTo("true");
    assertThat(finish(shipped)).isEqualTo("true");
  }

  @Test
  void onceOneTransactionHasFoundItPassedNoSlowerClockFindsOtherwise() {
    assertThat(finish(leader.ship(followerAt(400), lateAfter(300)))).isEqualTo("true");

    assertThat(finish(leader.prepare(lateAfter(300)))).isEqualTo("true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onceOneTransactionHasFoundItPassedTheNextLeadersClockCannotFindOtherwise(boolean sameNode) {
    assertThat(finish(leader.ship(followerAt(400), lateAfter(300)))).isEqualTo("true");
    Leader next = sameNode ? leader : new Leader(WindowLimits.defaults(), _ -> leader.catalogs);
    if (!sameNode) {
      leader.log.forEach(next.store::apply);
    }
    next.newTerm(next.store.head());

    Reply reply = next.submit(next.prepare(lateAfter(300)));
    next.finishReruns();
    assertThat(reply.applied().result().json().asUtf8()).isEqualTo("true");
  }

  @Test
  void aFirstAttemptBetweenClocksThatDisagreeIsNotInTheFuture() {
    var options =
        TransactionOptions.DEFAULT
            .withClocks(() -> Instant.ofEpochMilli(start), () -> 0)
            .withWallClockDoubt(() -> Duration.ofHours(1));
    var inDoubt = new Preparer(leader.catalogs, options);
    for (int hours : new int[] {1, 2}) {
      long first = start + Duration.ofHours(hours).toMillis();
      var request =
          new Request(Leader.ADMIN, Bytes.utf8("r" + hours), first, new Operation.Inline(_ -> {}));
      try (Snapshot head = leader.store.snapshot()) {
        assertThat(leader.submit(inDoubt.prepare(head, request, new Reply(request))).outcome)
            .isInstanceOf(hours == 1 ? Outcome.Applied.class : Outcome.Refused.class);
      }
    }
  }

  @Test
  void aDeadlineBetweenClocksThatDisagreeIsNotJudged() {
    var options =
        TransactionOptions.DEFAULT
            .withClocks(() -> Instant.ofEpochMilli(start), () -> 0)
            .withWallClockDoubt(() -> Duration.ofMinutes(5));
    var inDoubt = new Preparer(leader.catalogs, options);
    try (Snapshot head = leader.store.snapshot()) {
      Request near = lateAfter(299_000);
      Request far = lateAfter(301_000);

      assertThat(leader.submit(inDoubt.prepare(head, near, new Reply(near))).outcome)
          .isInstanceOfSatisfying(
              Outcome.Refused.class,
              refused -> assertThat(refused.error().code()).isEqualTo(ErrorCode.UNAVAILABLE));
      assertThat(finish(inDoubt.prepare(head, far, new Reply(far)))).isEqualTo("false");
    }
  }

  @Test
  void aClockThatIsSetBackIsFollowed() {
    leader.millis += 60_000;
    assertThat(finish(leader.prepare(lateAfter(300)))).isEqualTo("true");

    leader.millis = start;
    assertThat(finish(leader.prepare(lateAfter(300)))).isEqualTo("false");
  }

  @Test
  void aRunThatLostARaceIsToldTheTimeAnew() {
    Prepared<Reply> run = leader.prepare(Leader.call("time", 0));
    leader.execute(new Operation.Inline(tx -> tx.put(OFFERS, KEY, KEY)));
    leader.millis += 500;

    assertThat(finish(run)).isEqualTo("500");
  }

  @Test
  void aRunWhoseTimeHasGrownOldRunsAgainButOnlyOnce() {
    slowMillis = 3000;

    assertThat(finish(leader.prepare(Leader.call("time", 0)))).isEqualTo("3000");
  }
}
