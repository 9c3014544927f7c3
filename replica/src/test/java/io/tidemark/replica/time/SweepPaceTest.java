package io.tidemark.replica.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.Snapshot;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Drives a sweeper as a node does, on a simulated clock. A row's value is when it falls due. */
class SweepPaceTest implements Sweeper.Listener {
  private static final Table ROWS = Table.of("rows", Table.Layout.LARGE);
  private static final Table OTHER = Table.of("other", Table.Layout.LARGE);
  private static final Duration STEP = Duration.ofMillis(3);
  private static final long COMMIT_MILLIS = 30;
  private static final long NEVER = Long.MAX_VALUE;

  private record Sent(long answerMillis, List<Write> calls) {}

  @AutoClose final EmbeddedStore store = EmbeddedStore.inMemory();

  private final Queue<Sent> sent = new ArrayDeque<>();
  private final Sweeper sweeper =
      new Sweeper(new Principal("node", Role.OPERATOR), "app", this::send, this);
  private final List<Sweep> sweeps = List.of(sweep(ROWS), sweep(OTHER));
  private long nowMillis;
  private long restUntilMillis;
  private boolean refuses;
  private int steps;
  private int calls;
  private int refusals;
  private int mostInFlight;

  @Test
  void twoHundredThousandRowsThatAreDueTogetherAreDoneWithinFiveSecondsByOneCallEach() {
    fill(ROWS, 0, 200_000, _ -> 30_000);
    fill(OTHER, 0, 50_000, _ -> NEVER);
    runUntil(29_999);
    assertThat(calls).isZero();

    runUntil(35_000);

    assertThat(calls).isEqualTo(200_000);
    assertThat(mostInFlight).isBetween(1_000, 2_500);
  }

  @Test
  void aSweepKeepsUpWithElevenThousandRowsASecondThatAreScatteredAmongMore() {
    for (int second = 0; second < 20; second++) {
      long due = (second + 10) * 1_000L;
      fill(ROWS, second * 11_000L, 11_000, i -> due + i % 1_000);
      runUntil((second + 1) * 1_000L);
    }
    assertThat(calls).as("at most two seconds behind").isGreaterThan(8 * 11_000);
  }

  @Test
  void anIdleSweepTakesATwentiethOfItsThreadAlsoAfterABurst() {
    fill(ROWS, 0, 60_000, i -> i < 10_000 ? 0 : NEVER);
    runUntil(10_000);
    assertThat(calls).isEqualTo(10_000);
    steps = 0;

    runUntil(30_000);

    assertThat(STEP.multipliedBy(steps)).isLessThanOrEqualTo(Duration.ofMillis(1_003));
  }

  @Test
  void callsThatAreRefusedAreReportedAndGoAtTheIdlePaceAPageAtATime() {
    refuses = true;
    fill(ROWS, 0, 50_000, _ -> 0);

    runUntil(10_000);

    assertThat(STEP.multipliedBy(steps)).isLessThanOrEqualTo(Duration.ofMillis(506));
    assertThat(mostInFlight).isEqualTo(Sweeper.PAGE_ROWS);
    assertThat(refusals).isPositive().isGreaterThanOrEqualTo(calls - Sweeper.PAGE_ROWS);
  }

  @Test
  void aStepThatSpansAPauseIsFollowedByOnlyASecondOfRest() {
    assertThat(sweeper.restAfter(Duration.ofSeconds(5))).isEqualTo(Duration.ofSeconds(1));
  }

  @Override
  public void refused(String procedure, TidemarkException reason) {
    refusals++;
  }

  private static Sweep sweep(Table table) {
    return new Sweep(
        table, "p", row -> Instant.ofEpochMilli(row.value().asLong()), row -> row.key().asLong());
  }

  /** Scatters the keys, as random names would be. */
  private void fill(Table table, long first, int count, LongUnaryOperator dueMillis) {
    for (long from = first; from < first + count; from += 1_000) {
      long[] numbers = LongStream.range(from, from + 1_000).toArray();
      store.update(
          tx -> {
            for (long i : numbers) {
              tx.put(table, Bytes.ofLong(Long.reverse(i)), Bytes.ofLong(dueMillis.applyAsLong(i)));
            }
          });
      store.commit();
    }
  }

  private void send(List<Write> page) {
    calls += page.size();
    sent.add(new Sent(nowMillis + COMMIT_MILLIS, page));
    mostInFlight = Math.max(mostInFlight, sent.stream().mapToInt(s -> s.calls().size()).sum());
  }

  private void runUntil(long endMillis) {
    for (; nowMillis < endMillis; nowMillis++) {
      while (!sent.isEmpty() && sent.element().answerMillis() <= nowMillis) {
        answer(sent.remove().calls());
      }
      if (nowMillis >= restUntilMillis && !sweeper.isWaiting()) {
        steps++;
        try (Snapshot committed = store.committedSnapshot()) {
          boolean more = sweeper.step(sweeps, committed, Instant.ofEpochMilli(nowMillis));
          Duration rest = more ? sweeper.restAfter(STEP) : Sweeper.BETWEEN_ROUNDS;
          restUntilMillis = nowMillis + STEP.plus(rest).toMillis();
        }
      }
    }
  }

  private void answer(List<Write> page) {
    if (refuses) {
      page.forEach(call -> call.refused(TidemarkException.forbidden("no grant")));
      return;
    }
    TxId id = store.update(tx -> page.forEach(call -> tx.delete(ROWS, keyOf(call))));
    store.commit();
    var outcome = new Outcome.Applied(id, new Result.Returned(Bytes.utf8("null")), false);
    page.forEach(call -> call.settled(outcome, TxStatus.COMMITTED));
  }

  private static Bytes keyOf(Write call) {
    var operation = (Operation.Call) call.request().operation();
    return Bytes.ofLong(Long.parseLong(operation.arguments().asUtf8()));
  }
}
