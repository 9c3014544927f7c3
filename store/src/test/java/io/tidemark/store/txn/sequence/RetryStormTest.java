package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.RerunLimits;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** However many calls contend, each costs about the same. Work is counted here, and never timed. */
class RetryStormTest {
  private static final Index BY_STATE = Index.of("state", (_, value) -> value);
  private static final Table COUNTERS = Table.of("counters", Table.Layout.SMALL);
  private static final Table QUEUE = Table.of("queue", Table.Layout.SMALL);
  private static final Table JOBS = Table.of("jobs", Table.Layout.SMALL).withIndex(BY_STATE);
  private static final Bytes HOT = Bytes.utf8("hot");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final int CALLS = 6_000;

  private Leader leader = leader(1 << 30);
  private int runs;

  enum Shape {
    ONE_KEY(_ -> tx -> increment(tx, HOT)),
    TWO_OF_EIGHT_KEYS(
        random -> {
          Bytes first = Bytes.ofLong(random.nextInt(8));
          Bytes second = Bytes.ofLong(random.nextInt(8));
          return tx -> {
            increment(tx, first);
            increment(tx, second);
          };
        }),
    SCAN_AND_REWRITE(
        random -> {
          Bytes key = Bytes.ofLong(random.nextInt(8));
          return tx -> tx.put(COUNTERS, key, Bytes.ofLong(sum(tx.scan(COUNTERS, KeyRange.ALL, 8))));
        }),
    POP_A_QUEUE(_ -> tx -> tx.delete(QUEUE, tx.scan(QUEUE, KeyRange.ALL, 1).getFirst().key())),
    POP_FROM_THE_END(
        _ ->
            tx ->
                tx.delete(QUEUE, tx.scan(QUEUE, KeyRange.ALL, Order.REVERSE, 1).getFirst().key())),
    POP_FROM_THE_END_OF_AN_INDEX(
        _ ->
            tx ->
                tx.delete(
                    JOBS,
                    tx.scanIndex(JOBS, BY_STATE, KeyRange.ALL, Order.REVERSE, 1).getFirst().key())),
    POP_BY_INDEX(_ -> tx -> tx.put(JOBS, tx.lookup(JOBS, BY_STATE, OPEN, 1).getFirst().key(), HOT));

    @SuppressWarnings("ImmutableEnumChecker") // Each is a lambda without state.
    final Function<Random, Consumer<Transaction>> body;

    Shape(Function<Random, Consumer<Transaction>> body) {
      this.body = body;
    }
  }

  private static Leader leader(long windowBytes) {
    return Leader.withDeclared(
        new WindowLimits(1 << 20, windowBytes, 1 << 10),
        new Leader.App("storm", List.of(COUNTERS, QUEUE, JOBS), List.of()));
  }

  private static void increment(Transaction tx, Bytes key) {
    Bytes value = tx.get(COUNTERS, key);
    tx.put(COUNTERS, key, Bytes.ofLong(value == null ? 1 : value.asLong() + 1));
  }

  private static long sum(List<Row> rows) {
    return 1 + rows.stream().mapToLong(row -> row.value().asLong()).sum() % 1_000_003;
  }

  private Prepared<Reply> prepare(Consumer<Transaction> body) {
    return leader.prepare(
        new Operation.Inline(
            tx -> {
              runs++;
              body.accept(tx);
            }));
  }

  /** Runs them all on one snapshot, so that at most the first can win. */
  private List<Reply> race(int count, Consumer<Transaction> body) {
    List<Prepared<Reply>> all = Stream.generate(() -> prepare(body)).limit(count).toList();
    leader.sequencer.submitAll(all);
    leader.sequencer.flush(leader.nanos);
    return all.stream().map(Prepared::token).toList();
  }

  private void finishOneRerun() {
    Rerun<Reply> rerun = leader.reruns.removeFirst();
    rerun.run();
    leader.sequencer.resume(rerun);
    leader.sequencer.flush(leader.nanos);
  }

  @ParameterizedTest
  @EnumSource
  void eachCallRunsAboutTwiceWhileNewcomersKeepArriving(Shape shape) {
    leader.execute(
        new Operation.Inline(
            tx -> {
              for (int i = 0; i < CALLS; i++) {
                tx.put(QUEUE, Bytes.ofLong(i), OPEN);
                tx.put(JOBS, Bytes.ofLong(i), OPEN);
              }
            }));
    leader.answered.clear();
    Random random = new Random(1);
    int sent = 0;
    int reruns = 0;
    while (leader.answered.size() < CALLS) {
      // The newcomers run while the rerun is away, and reach the sequencer before it does.
      List<Rerun<Reply>> away = List.copyOf(leader.reruns);
      leader.reruns.clear();
      away.forEach(Rerun::run);
      List<Prepared<Reply>> newcomers = new ArrayList<>();
      while (sent < CALLS && sent - leader.answered.size() < CALLS / 2) {
        newcomers.add(prepare(shape.body.apply(random)));
        sent++;
      }
      leader.sequencer.submitAll(newcomers);
      away.forEach(leader.sequencer::resume);
      leader.sequencer.flush(leader.nanos);
      reruns += away.size();
      assertThat(runs).isLessThan(CALLS * 22 / 10);
      assertThat(leader.sequencer.lostRaces()).isLessThan(CALLS * 12 / 10);
    }
    assertThat(leader.answered).allMatch(reply -> reply.outcome instanceof Outcome.Applied);
    assertThat(reruns).isLessThan(CALLS / 100);
  }

  @Test
  void aLongLineDoesNotDelayAShortOne() {
    List<Reply> crowd = race(20_000, tx -> increment(tx, HOT));
    List<Reply> pair = race(2, tx -> increment(tx, OPEN));
    finishOneRerun();
    List.copyOf(leader.reruns).forEach(_ -> finishOneRerun());

    assertThat(pair).allMatch(reply -> reply.outcome instanceof Outcome.Applied);
    assertThat(crowd).filteredOn(reply -> reply.outcome != null).hasSizeLessThan(1_000);
  }

  @Test
  void aSlowLineHoldsUpNoOtherAndLeavesItThreads() {
    for (int line = 0; line < 40; line++) {
      Bytes key = Bytes.ofLong(line);
      race(
          2,
          tx -> {
            leader.nanos += RerunLimits.LATE_NANOS + 1;
            increment(tx, key);
          });
      leader.nanos = 0;
    }
    int slow = leader.reruns.size();
    List<Reply> quick = race(2, tx -> increment(tx, HOT));

    assertThat(leader.reruns).hasSize(slow + 1).hasSizeLessThan(RerunLimits.MAX_RERUNS);
    leader.reruns.addFirst(leader.reruns.removeLast());
    finishOneRerun();
    assertThat(quick).allMatch(reply -> reply.outcome instanceof Outcome.Applied);
    leader.finishReruns();
    assertThat(leader.answered).hasSize(82);
  }

  @Test
  void thoseParkedBehindARerunAreWokenAStepAtATime() {
    race(2, tx -> increment(tx, HOT));
    race(20_000, tx -> tx.add(COUNTERS, HOT, 1, Bound.NONE));
    finishOneRerun();
    assertThat(leader.answered).hasSizeLessThan(5_000);
    assertThat(leader.sequencer.hasWork()).isTrue();

    leader.finishReruns();
    assertThat(leader.get(COUNTERS, HOT).asLong()).isEqualTo(20_002);
  }

  @Test
  void aFullLineTurnsAwayItsOwnNewcomersAndNoOthers() {
    leader = leader(4 << 20);
    List<Reply> crowd = race(5_000, tx -> increment(tx, HOT));
    List<Reply> pair = race(2, tx -> increment(tx, OPEN));
    leader.finishReruns();

    assertThat(pair).allMatch(reply -> reply.outcome instanceof Outcome.Applied);
    assertThat(((Outcome.Refused) crowd.getLast().outcome).error().code())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(crowd)
        .filteredOn(reply -> reply.outcome instanceof Outcome.Applied)
        .hasSizeGreaterThan(1_000)
        .hasSize((int) leader.get(COUNTERS, HOT).asLong());
  }

  @Test
  void aCallThatCatchesEverythingNeverActsOnTheStoresOwnSignal() {
    leader.execute(new Operation.Inline(tx -> tx.put(QUEUE, HOT, OPEN)));
    List<Reply> calls =
        race(
            50,
            tx -> {
              Row row = tx.scan(QUEUE, KeyRange.ALL, 1).getFirst();
              try {
                tx.put(QUEUE, HOT, Bytes.utf8(row.version().toString()));
              } catch (Throwable caught) {
                tx.put(COUNTERS, HOT, Bytes.ofLong(1));
                tx.put(QUEUE, HOT, OPEN);
              }
            });
    leader.finishReruns();

    assertThat(calls).allMatch(call -> call.outcome instanceof Outcome.Applied);
    assertThat(leader.get(COUNTERS, HOT)).isNull();
  }

  @Test
  void aCallThatAsksForARowsVersionGetsTheRealOne() {
    TxId last = leader.execute(new Operation.Inline(tx -> tx.put(QUEUE, HOT, OPEN))).applied().id();
    List<Reply> calls =
        race(
            50,
            tx -> {
              Row row = tx.scan(QUEUE, KeyRange.ALL, 1).getFirst();
              tx.put(QUEUE, HOT, Bytes.utf8(row.version().toString()));
              tx.put(COUNTERS, Bytes.utf8(row.version().toString()), Bytes.ofLong(1));
            });
    leader.finishReruns();

    for (Reply call : calls) {
      assertThat(leader.get(COUNTERS, Bytes.utf8(last.toString()))).isNotNull();
      last = call.applied().id();
    }
    assertThat(runs).isLessThan(200);
  }
}
