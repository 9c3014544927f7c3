package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.RerunLimits;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Who waits for whom when transactions race. */
class LostRacesTest {
  private static final Table TABLE = Table.of("t", Table.Layout.LARGE);
  private static final Bytes HOT = Bytes.utf8("hot");
  private static final Bytes COLD = Bytes.utf8("cold");
  private static final long SLOW_NANOS = 4 * RerunLimits.LAPSE_NANOS;

  private Leader leader = new Leader(new WindowLimits(1 << 20, 1 << 30, 16));

  private Prepared<Reply> prepare(Consumer<Transaction> body) {
    return leader.prepare(new Operation.Inline(body));
  }

  private Reply add(Bytes key) {
    return leader.submit(prepare(tx -> tx.add(TABLE, key, 1, Bound.NONE)));
  }

  private static long read(Transaction tx, Bytes key) {
    Bytes value = tx.get(TABLE, key);
    return value == null ? 0 : value.asLong();
  }

  private static void increment(Transaction tx) {
    tx.put(TABLE, HOT, Bytes.ofLong(read(tx, HOT) + 1));
  }

  /** Sends an increment of the hot key into a rerun, which has not run yet. */
  private Reply loseARace(Consumer<Transaction> body) {
    Prepared<Reply> loser = prepare(body);
    add(HOT);
    return leader.submit(loser);
  }

  @Test
  void addsToOneKeyNeverRace() {
    List<Prepared<Reply>> adds =
        Stream.generate(() -> prepare(tx -> tx.add(TABLE, HOT, 1, Bound.NONE))).limit(50).toList();
    adds.forEach(leader::submit);
    assertThat(leader.sequencer.lostRaces()).isZero();
    assertThat(leader.get(TABLE, HOT).asLong()).isEqualTo(50);
  }

  @Test
  void allWhoLoseOnOneKeyShareOneRerun() {
    Stream.generate(() -> prepare(LostRacesTest::increment))
        .limit(200)
        .toList()
        .forEach(leader.sequencer::submit);
    leader.sequencer.flush(0);
    assertThat(leader.reruns).hasSize(1);

    leader.finishReruns();
    assertThat(leader.sequencer.lostRaces()).isEqualTo(199);
    assertThat(leader.get(TABLE, HOT).asLong()).isEqualTo(200);
  }

  @Test
  void aRerunHoldsUpOnlyThoseWhoWriteWhatItRead() {
    Reply loser = loseARace(LostRacesTest::increment);
    Reply rival = add(HOT);
    assertThat(add(COLD).outcome).isNotNull();
    assertThat(leader.submit(prepare(tx -> read(tx, HOT))).outcome).isNotNull();
    assertThat(rival.outcome).isNull();

    leader.finishReruns();
    assertThat(loser.applied().id()).isLessThan(rival.applied().id());
    assertThat(leader.get(TABLE, HOT).asLong()).isEqualTo(3);
  }

  @Test
  void aStuckRerunLosesItsReservation() {
    Reply loser = loseARace(LostRacesTest::increment);
    Reply rival = add(HOT);
    leader.nanos += RerunLimits.LAPSE_NANOS + 1;
    leader.sequencer.flush(leader.nanos);
    assertThat(rival.outcome).isInstanceOf(Outcome.Applied.class);

    leader.finishReruns();
    assertThat(loser.applied().id()).isGreaterThan(rival.applied().id());
  }

  @Test
  void aSlowTransactionFinishesOnAKeyThatKeepsChanging() {
    Reply slow =
        loseARace(
            tx -> {
              increment(tx);
              leader.nanos += RerunLimits.LAPSE_NANOS + 1;
            });
    for (int tries = 0; tries < 10 && !leader.reruns.isEmpty(); tries++) {
      Rerun<Reply> rerun = leader.reruns.removeFirst();
      rerun.run();
      add(HOT);
      leader.sequencer.flush(leader.nanos);
      leader.sequencer.resume(rerun);
      leader.sequencer.flush(leader.nanos);
    }

    assertThat(slow.outcome).isInstanceOf(Outcome.Applied.class);
  }

  private void incrementSlowly(Transaction tx) {
    increment(tx);
    leader.nanos += SLOW_NANOS;
  }

  /** Runs the reruns while the hot key keeps changing. */
  private void finishAmongRivals() {
    while (!leader.reruns.isEmpty()) {
      Rerun<Reply> rerun = leader.reruns.removeFirst();
      rerun.run();
      add(HOT);
      leader.sequencer.resume(rerun);
      leader.sequencer.flush(leader.nanos);
    }
  }

  @Test
  void aTransactionThatIsSlowOnlyFromItsSecondRunOnFinishesToo() {
    var runs = new AtomicInteger();
    Reply slow =
        loseARace(
            tx -> {
              increment(tx);
              leader.nanos += runs.incrementAndGet() == 1 ? 0 : SLOW_NANOS;
            });

    finishAmongRivals();

    assertThat(slow.outcome).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void aSlowTransactionHoldsItsKeysNoLongerThanItMayRun() {
    long limitNanos = TransactionOptions.DEFAULT.timeLimit().toNanos();
    loseARace(this::incrementSlowly);
    Reply rival = add(HOT);

    leader.sequencer.flush(leader.nanos + limitNanos);
    assertThat(rival.outcome).isNull();
    leader.sequencer.flush(leader.nanos + limitNanos + RerunLimits.LAPSE_NANOS + 1);
    assertThat(rival.outcome).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void oneIdentitysSlowTransactionsHoldKeysForATenthOfTheTime() {
    long beganNanos = leader.nanos;
    List<Reply> replies = new ArrayList<>();
    while (leader.nanos - beganNanos < 100 * SLOW_NANOS) {
      replies.add(loseARace(this::incrementSlowly));
      finishAmongRivals();
    }

    assertThat(replies).allMatch(each -> each.outcome != null);
    assertThat(replies.subList(0, 2)).allMatch(each -> each.outcome instanceof Outcome.Applied);
    assertThat(replies)
        .filteredOn(each -> each.outcome instanceof Outcome.Applied)
        .hasSizeBetween(10, 13);
  }

  @Test
  void aSlowTransactionLetsGoOnceTheWritesSinceItBeganTakeHalfOfTheWindow() {
    leader = new Leader(new WindowLimits(1 << 20, 8 << 20, 16));
    loseARace(this::incrementSlowly);
    Reply rival = add(HOT);
    for (int i = 0; i < 10; i++) {
      leader.submit(prepare(tx -> tx.put(TABLE, COLD, Bytes.wrap(new byte[512 << 10]))));
      leader.store.commit(leader.store.head());
      leader.store.drain();
    }

    leader.sequencer.flush(leader.nanos + RerunLimits.LAPSE_NANOS + 1);

    assertThat(rival.outcome).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void aCallThatWaitsForASlowTransactionHoldsUpNobodyInItsOwnLine() {
    Reply slow = loseARace(this::incrementSlowly);
    Rerun<Reply> slowRerun = leader.reruns.removeFirst();
    Consumer<Transaction> onCold = tx -> tx.put(TABLE, COLD, Bytes.ofLong(read(tx, COLD) + 1));
    Prepared<Reply> onBoth = prepare(onCold.andThen(tx -> tx.add(TABLE, HOT, 1, Bound.NONE)));
    Prepared<Reply> bystander = prepare(onCold);
    add(COLD);

    leader.submit(onBoth);
    leader.submit(bystander);
    leader.finishReruns();
    assertThat(bystander.token().outcome).isInstanceOf(Outcome.Applied.class);
    assertThat(onBoth.token().outcome).isNull();

    leader.reruns.add(slowRerun);
    leader.finishReruns();
    assertThat(slow.applied().id()).isLessThan(onBoth.token().applied().id());
    assertThat(leader.get(TABLE, COLD).asLong()).isEqualTo(3);
  }

  @Test
  void aSlowTransactionThatOnlyReadsHoldsNobodyUpForLong() {
    loseARace(
        tx -> {
          read(tx, HOT);
          leader.nanos += SLOW_NANOS;
        });
    Reply rival = add(HOT);

    leader.sequencer.flush(leader.nanos + RerunLimits.LAPSE_NANOS + 1);

    assertThat(rival.outcome).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void aTransactionThatReadsANewKeyEachTimeStillFinishes() {
    List<Bytes> targets = new ArrayList<>(List.of(HOT));
    Reply wanderer = loseARace(tx -> read(tx, targets.getLast()));
    while (wanderer.outcome == null) {
      assertThat(targets).hasSizeLessThan(10);
      targets.add(Bytes.ofLong(targets.size()));
      Rerun<Reply> rerun = leader.reruns.removeFirst();
      rerun.run();
      add(targets.getLast());
      leader.sequencer.resume(rerun);
      leader.sequencer.flush(0);
    }
    assertThat(wanderer.outcome).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void losingOneKeyAgainAndAgainReservesNoOthers() {
    Reply loser = loseARace(LostRacesTest::increment);
    for (int defeat = 0; defeat < 5; defeat++) {
      Rerun<Reply> rerun = leader.reruns.removeFirst();
      rerun.run();
      add(HOT);
      leader.nanos += RerunLimits.LAPSE_NANOS + 1;
      leader.sequencer.flush(leader.nanos);
      leader.sequencer.resume(rerun);
      leader.sequencer.flush(leader.nanos);
      assertThat(loser.outcome).isNull();
      assertThat(add(COLD).outcome).isInstanceOf(Outcome.Applied.class);
    }
    leader.finishReruns();
    assertThat(leader.get(TABLE, HOT).asLong()).isEqualTo(7);
  }

  @Test
  void aWriteThatHasLeftTheWindowIsStillSeen() {
    Prepared<Reply> slow = prepare(LostRacesTest::increment);
    add(HOT);
    for (int i = 0; i < 100; i++) {
      add(COLD);
      leader.store.commit(leader.store.head());
      leader.store.drain();
    }
    assertThat(leader.store.window().view().floor()).isGreaterThan(1);
    leader.submit(slow);
    leader.finishReruns();
    assertThat(leader.get(TABLE, HOT).asLong()).isEqualTo(2);
  }

  @Test
  void aRunThatReadALotHoldsNoneOfItAndStillNoticesAChange() {
    Bytes large = Bytes.wrap(new byte[1 << 20]);
    Consumer<Transaction> measure =
        tx -> tx.put(TABLE, HOT, Bytes.ofLong(tx.get(TABLE, HOT).length()));
    leader.submit(prepare(tx -> tx.put(TABLE, HOT, large)));
    Prepared<Reply> first = prepare(measure);
    Prepared<Reply> second = prepare(measure);
    assertThat(new FlatRun().open(first.flat()).keys()).allMatch(key -> key.prior().isAbsent());
    assertThat(first.bytes()).isLessThan(256);

    leader.submit(first);
    assertThat(leader.get(TABLE, HOT).asLong()).isEqualTo(large.length());
    leader.submit(second);
    leader.finishReruns();
    assertThat(leader.get(TABLE, HOT).asLong()).isEqualTo(Long.BYTES);
  }

  @Test
  void theEndOfATermRefusesAllThatWasNotSealed() {
    Reply loser = loseARace(LostRacesTest::increment);
    Reply waiter = add(HOT);
    Prepared<Reply> unsealed = prepare(tx -> tx.put(TABLE, COLD, COLD));
    leader.sequencer.submit(unsealed);
    leader.newTerm(leader.store.head());

    assertThat(List.of(loser, waiter, unsealed.token()))
        .allMatch(reply -> reply.outcome instanceof Outcome.Refused);
    assertThat(add(HOT).applied().id()).isEqualTo(new TxId(2, 2));
    assertThat(leader.get(TABLE, COLD)).isNull();
  }
}
