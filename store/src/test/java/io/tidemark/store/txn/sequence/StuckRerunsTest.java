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
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.RerunLimits;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A procedure that does not return from a rerun holds up nobody for good. */
class StuckRerunsTest {
  private static final Table ROWS = Table.of("rows", Table.Layout.SMALL);
  private static final Bytes HOT = Bytes.utf8("hot");
  private static final Bytes DONE = Bytes.utf8("done");

  private Runnable inRerun = () -> {};
  private int stuck;
  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "app",
              List.of(ROWS),
              List.of(new Procedure<>("work", String.class, (tx, _) -> work(tx)))));

  private Object work(Transaction tx) {
    leader.nanos += Duration.ofMillis(10).toNanos(); // So that each has a rerun to itself.
    if (tx.get(ROWS, HOT) != null) {
      inRerun.run();
    }
    tx.put(ROWS, DONE, DONE);
    return null;
  }

  private List<Reply> loseARace(int calls) {
    return loseARace(
        Stream.generate(() -> leader.prepare(Leader.call("work", ""))).limit(calls).toList());
  }

  private Prepared<Reply> prepareEmbedded() {
    Request request = Request.of(Leader.ADMIN, Leader.call("work", ""));
    try (Snapshot snapshot = leader.store.snapshot()) {
      return leader.preparer.prepareEmbedded(snapshot, request, new Reply(request));
    }
  }

  private void passTheLimit() {
    leader.nanos += Duration.ofSeconds(7).toNanos();
    leader.sequencer.flush(leader.nanos);
  }

  private List<Reply> loseARace(List<Prepared<Reply>> runs) {
    leader.execute(new Operation.Inline(tx -> tx.put(ROWS, HOT, HOT)));
    leader.sequencer.submitAll(runs);
    leader.sequencer.flush(leader.nanos);
    return runs.stream().map(Prepared::token).toList();
  }

  @Test
  void itsCallIsRefusedAndStaysWithoutEffectIfItReturnsAfterAll() {
    Reply reply = loseARace(1).getFirst();
    leader.nanos += Duration.ofSeconds(7).toNanos();
    leader.sequencer.flush(leader.nanos);

    assertThat(reply.outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.error().code()).isEqualTo(ErrorCode.UNAVAILABLE));
    leader.finishReruns();
    assertThat(leader.get(ROWS, DONE)).isNull();
  }

  @Test
  void aPauseOfTheProcessIsNotTakenForOne() {
    Reply reply = loseARace(1).getFirst();
    // The clock that times procedures has stood still.
    leader.sequencer.flush(leader.nanos + Duration.ofSeconds(7).toNanos());
    leader.finishReruns();

    assertThat(reply.outcome).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void anEmbeddedCallerThatWaitsForACarrierIsNotTakenForOne() {
    Reply reply = loseARace(List.of(prepareEmbedded())).getFirst();
    Rerun<Reply> rerun = leader.reruns.removeFirst();
    passTheLimit();
    inRerun = () -> leader.sequencer.flush(leader.nanos);
    rerun.run();
    passTheLimit();
    leader.sequencer.resume(rerun);
    leader.sequencer.flush(leader.nanos);

    assertThat(reply.outcome).isInstanceOf(Outcome.Applied.class);
  }

  /** A pinned waiter may hold the carrier that it needs, or an error may have ended the caller. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmbeddedCallerThatNeverBeginsOrHandsItBackIsGivenUpOn(boolean hasRun) {
    Reply reply = loseARace(List.of(prepareEmbedded())).getFirst();
    Rerun<Reply> rerun = leader.reruns.removeFirst();
    if (hasRun) {
      rerun.run();
    }
    leader.nanos += Duration.ofSeconds(21).toNanos();
    leader.sequencer.flush(leader.nanos);

    assertThat(reply.outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.error().code()).isEqualTo(ErrorCode.UNAVAILABLE));
    if (!hasRun) {
      rerun.run();
    }
    leader.sequencer.resume(rerun);
    leader.sequencer.flush(leader.nanos);
    assertThat(leader.get(ROWS, DONE)).isNull();
  }

  @Test
  void anEmbeddedOneIsRefusedThoughAnOlderRerunHasNotBegun() {
    List<Reply> replies = loseARace(List.of(prepareEmbedded(), prepareEmbedded()));
    leader.nanos += Duration.ofMillis(260).toNanos();
    leader.sequencer.flush(leader.nanos);
    inRerun = this::passTheLimit;
    leader.reruns.get(1).run();

    assertThat(replies.getFirst().outcome).isNull();
    assertThat(replies.getLast().outcome).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void itTakesOnlyAQuarterOfTheThreads() {
    // Each rerun stays on the stack while the sequencer goes on with the next.
    inRerun =
        () -> {
          stuck++;
          leader.nanos += Duration.ofMillis(260).toNanos();
          leader.finishReruns();
        };
    List<Reply> replies = loseARace(RerunLimits.MAX_RERUNS);
    leader.finishReruns();

    assertThat(stuck).isEqualTo(RerunLimits.MAX_RERUNS / 4);
    assertThat(replies).allMatch(reply -> reply.outcome != null);
  }
}
