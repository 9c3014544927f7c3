package io.tidemark.replica.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SweeperTest {
  private static final Table DUE = Table.of("due", Table.Layout.LARGE);
  private static final long ROWS = 2 * Sweeper.PAGE_ROWS + 7;
  private static final Sweep EVEN =
      new Sweep(
          DUE,
          "p",
          row -> row.key().asLong() % 2 == 0 ? Instant.EPOCH : null,
          row -> row.key().asLong());

  private static final Table RECORD = Table.of("record", Table.Layout.RECORD);

  private record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  @AutoClose
  final EmbeddedStore store = EmbeddedStore.inMemory(new App("app", List.of(RECORD), List.of()));

  private final List<Write> sent = new ArrayList<>();
  private final Sweeper sweeper =
      new Sweeper(
          new Principal("node", Role.OPERATOR), "app", sent::addAll, new Sweeper.Listener() {});

  @BeforeEach
  void fill() {
    store.update(
        tx -> LongStream.range(0, ROWS).forEach(i -> tx.put(DUE, Bytes.ofLong(i), Bytes.EMPTY)));
  }

  @Test
  void eachRoundCallsOnceForEachRowThatIsDue() {
    for (int round = 0; round < 2; round++) {
      List<Long> called = new ArrayList<>();
      while (step(List.of(EVEN))) {
        assertThat(sweeper.isWaiting()).isTrue();
        for (Write write : sent) {
          called.add(
              Long.valueOf(((Operation.Call) write.request().operation()).arguments().asUtf8()));
          write.refused(TidemarkException.unavailable("no longer the leader"));
        }
        sent.clear();
        assertThat(sweeper.isWaiting()).isFalse();
      }
      assertThat(called)
          .isEqualTo(LongStream.range(0, ROWS).filter(i -> i % 2 == 0).boxed().toList());
    }
  }

  @Test
  void aSweepThatThrowsDoesNotKeepTheNextFromRunning() {
    List<Sweep> sweeps =
        List.of(
            new Sweep(DUE, "p", row -> Instant.ofEpochMilli(row.value().asLong()), Row::key), EVEN);
    assertThatThrownBy(() -> step(sweeps)).isInstanceOf(RuntimeException.class);
    step(sweeps);
    assertThat(sent).hasSize(Sweeper.PAGE_ROWS / 2);
  }

  @Test
  void aRowOnWhichEitherFunctionThrowsCostsOnlyThatRow() {
    var sweep =
        new Sweep(
            DUE,
            "p",
            row -> Instant.ofEpochMilli(-Math.abs(1 / (row.key().asLong() - 1))),
            row -> 1 / (row.key().asLong() - 3));

    assertThatThrownBy(() -> step(List.of(sweep))).isInstanceOf(RuntimeException.class);

    assertThat(sent).hasSize(Sweeper.PAGE_ROWS - 2);
  }

  @Test
  void aRowThatWasSeenIsCalledForAtItsTimeWhereverTheWalkIsUnlessItHasGone() {
    Instant soon = Instant.EPOCH.plusSeconds(60);
    var sweeps =
        List.of(
            new Sweep(
                DUE, "p", row -> row.key().asLong() < 2 ? soon : null, row -> row.key().asLong()));
    step(sweeps, soon.minusMillis(1));
    assertThat(sent).isEmpty();
    store.update(tx -> tx.delete(DUE, Bytes.ofLong(0)));

    step(sweeps, soon);

    assertThat(sent)
        .map(write -> ((Operation.Call) write.request().operation()).arguments().asUtf8())
        .containsExactly("1");
  }

  @Test
  void aLargeTableDoesNotDelayTheNextWalkOfASmallOne() {
    Table small = Table.of("small", Table.Layout.LARGE);
    var sweeps =
        List.of(
            new Sweep(small, "p", _ -> Instant.EPOCH, Row::key),
            new Sweep(DUE, "p", _ -> null, Row::key));
    step(sweeps);
    step(sweeps);
    store.put(small, Bytes.utf8("new"), Bytes.EMPTY);

    step(sweeps, Instant.EPOCH.plusSeconds(1));

    assertThat(sent).singleElement().matches(write -> write.request().isSweep());
  }

  @Test
  void largeRowsAreReadAndCalledForAFewAtATime() {
    Table large = Table.of("large", Table.Layout.LARGE);
    Bytes value = Bytes.utf8("x".repeat(1_000_000));
    LongStream.range(0, 40).forEach(i -> store.put(large, Bytes.ofLong(i), value));
    Instant soon = Instant.EPOCH.plusSeconds(60);
    List<Row> seen = new ArrayList<>();
    var sweeps =
        List.of(
            new Sweep(large, "p", row -> seen.add(row) ? soon : null, row -> row.value().asUtf8()));

    step(sweeps);
    assertThat(seen.size()).as("rows in a page").isLessThan(10);
    while (step(sweeps)) {}
    assertThat(seen.size()).isEqualTo(40);

    step(sweeps, soon);
    assertThat(sent.size()).as("calls in flight").isBetween(1, 10);
  }

  @Test
  void aRecordTableIsStillSweptOnceAPeriodHasRetired() {
    var horizon = new Horizon(1, 0, 0, 1, store.commit(), 0, 0, 0, List.of());
    var retire = new Mutation.Put(Horizon.TABLE.name(), Horizon.KEY, Json.write(horizon));
    var _ =
        store.execute(
            Request.of(
                new Principal("node", Role.NODE), new Operation.ServerWrite(List.of(retire))));
    store.update(tx -> tx.append(RECORD, Bytes.utf8("a/"), Bytes.EMPTY));

    step(List.of(new Sweep(RECORD, "p", _ -> Instant.EPOCH, Row::key)));

    assertThat(sent).hasSize(1);
  }

  private boolean step(List<Sweep> sweeps) {
    return step(sweeps, Instant.EPOCH);
  }

  private boolean step(List<Sweep> sweeps, Instant now) {
    try (Snapshot snapshot = store.snapshot()) {
      return sweeper.step(sweeps, snapshot, now);
    }
  }
}
