package io.tidemark.sim;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.replica.time.AdvanceTime;
import io.tidemark.replica.time.Ticks;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Preparer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the ledger's dates follow wall clocks that move by days. */
class LedgerDatesTest {
  private final Scenario s = new Scenario(3);

  /** Appends a row that holds nothing but its date. */
  private record Dating(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {
    static final String NAME = "dating";
    static final Table DATES = Table.of(NAME, Table.Layout.RECORD);

    Dating() {
      this(NAME, List.of(DATES), List.of(new Procedure<>(NAME, Integer.class, Dating::append)));
    }

    static boolean append(Transaction tx, int offset) {
      tx.appendDated(DATES, Bytes.utf8("a/"), Bytes.wrap(new byte[LedgerTime.DATE_BYTES]), offset);
      return true;
    }
  }

  @Test
  void dailyTicksKeepAColdStartFromTakingIdleWeeksForAJumpOfTheClocks() {
    s.commit(s.leader());
    for (int day = 2; day <= 14; day += 2) {
      setWallClocksAhead(ofDays(day));
      restartAll();
      ticks().keepRecent(s.leader().running().ledgerClock());
      s.run(ofSeconds(1));

      assertThat(committedDate()).isCloseTo(ofDays(day), ofMinutes(5));
    }
  }

  @Test
  void onlyAnAdminLetsTheDatesFollowALongJumpAndNoFurtherThanTheClocks() {
    s.world.prepareWith(LedgerDatesTest::withAdvanceTime);
    restartAll();
    s.commit(s.leader());
    setWallClocksAhead(ofDays(30));

    assertThat(advance(Role.OPERATOR, ofDays(30))).isCloseTo(Duration.ZERO, ofMinutes(5));
    assertThat(advance(Role.ADMIN, ofDays(10))).isCloseTo(ofDays(10), ofMinutes(5));
    assertThat(advance(Role.ADMIN, ofDays(300))).isCloseTo(ofDays(30), ofMinutes(5));
  }

  @ParameterizedTest
  @CsvSource({"PT2M, false", "P8D, true"})
  void noRowIsDatedAfterALongStepOrStopUntilTheTimeIsAdvanced(Duration gap, boolean stopped) {
    s.world.prepareWith(LedgerDatesTest::withAdvanceTime);
    restartAll();
    assertThat(appendDated(s.leader())).isCompleted();

    setWallClocksAhead(gap);
    if (stopped) {
      restartAll();
    }

    assertNoNodeDates("advance-time");
    advance(Role.ADMIN, gap.plusDays(1));
    assertThat(appendDated(s.leader())).isCompleted();
    assertThat(committedDate()).isCloseTo(gap.plusNanos(s.world.now()), ofSeconds(1));
  }

  @Test
  void noRowIsDatedWhileTheClocksOfABareMajorityAreOverAMinuteApart() {
    s.world.prepareWith(LedgerDatesTest::withAdvanceTime);
    restartAll();

    s.leader().setClockDoubt(ofSeconds(61));
    assertNoNodeDates("61 s apart");

    s.leader().setClockDoubt(ofSeconds(59));
    assertThat(appendDated(s.leader())).isCompleted();
  }

  private void assertNoNodeDates(String advice) {
    for (Machine machine : s.cluster.machines()) {
      CompletableFuture<TxId> answer = appendDated(machine);
      assertThat(answer).isCompletedExceptionally();
      assertThat(answer.exceptionNow()).hasMessageContaining(advice);
    }
    s.commit(s.leader()); // Other writes go on.
  }

  private CompletableFuture<TxId> appendDated(Machine machine) {
    var call = new Operation.Call(Dating.NAME, Json.write(0));
    var answer =
        UnjudgedWrite.commit(
            machine.running(), Request.of(new Principal("caller", Role.ADMIN), call));
    s.await("an answer", answer::isDone);
    return answer;
  }

  /** Asks a follower to advance the time, and returns the date of the next commit. */
  private Duration advance(Role role, Duration to) {
    var call =
        new Operation.Call(
            AdvanceTime.PROCEDURE, Json.write(new AdvanceTime.Step(Node.EPOCH.plus(to))));
    var answer =
        UnjudgedWrite.commit(
            s.allBut(s.leader()).getFirst().running(),
            Request.of(new Principal("caller", role), call));
    s.await("an answer", answer::isDone);
    s.commit(s.leader());
    return committedDate();
  }

  private Duration committedDate() {
    return Duration.between(Node.EPOCH, Instant.ofEpochMilli(ticks().committedMillis()));
  }

  private Ticks ticks() {
    Node leader = s.leader().running();
    return new Ticks(leader.service(), leader.storage().store());
  }

  private void setWallClocksAhead(Duration error) {
    s.cluster.machines().forEach(machine -> machine.setWallClockError(error));
  }

  private void restartAll() {
    s.cluster.machines().forEach(Machine::kill);
    s.cluster.machines().forEach(Machine::start);
    s.run(ofSeconds(6));
  }

  /** The catalog is made at its first use, since a node gets its preparer before its clock. */
  private static Preparer withAdvanceTime(Node node) {
    Supplier<Catalog> catalog =
        Suppliers.memoize(
            () ->
                Catalog.of(List.of(new Bank(), new Dating(), new AdvanceTime(node.ledgerClock()))));
    var catalogs =
        new Catalogs() {
          @Override
          public Catalog at(Snapshot snapshot) {
            return latest();
          }

          @Override
          public Catalog latest() {
            return catalog.get();
          }
        };
    return new Preparer(
        catalogs,
        TransactionOptions.DEFAULT.withClocks(node.machine()::wallClock, node.machine()::clock));
  }
}
