package io.tidemark.sim;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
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
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** How the ledger's dates follow wall clocks that move by days. */
class LedgerDatesTest {
  private final Scenario s = new Scenario(3);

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
            () -> Catalog.of(List.of(new Bank(), new AdvanceTime(node.ledgerClock()))));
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
