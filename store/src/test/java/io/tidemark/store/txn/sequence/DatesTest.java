package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction is dated when it gets its ID, and dates never fall. */
class DatesTest {
  private static final Table NOTES = Table.of("notes", Table.Layout.RECORD);
  private static final Bytes BLANK = Bytes.wrap(new byte[2 + LedgerTime.DATE_BYTES]);
  private static final Request NOTE = Request.of(Leader.ADMIN, Leader.call("note", 2));
  private static final Leader.App APP =
      new Leader.App(
          "app",
          List.of(NOTES),
          List.of(
              new Procedure<>("note", Integer.class, DatesTest::note),
              new Procedure<>(
                  "past", Long.class, (tx, ms) -> tx.hasPassed(Instant.ofEpochMilli(ms))),
              new Procedure<>(
                  "final", Long.class, (tx, ms) -> tx.reaches(Instant.ofEpochMilli(ms)))));

  private final Leader leader = new Leader(WindowLimits.defaults(), APP);
  private final long start = leader.millis;

  private static boolean note(Transaction tx, int offset) {
    tx.appendDated(NOTES, Bytes.utf8("ann/"), BLANK, offset);
    return true;
  }

  private List<Long> dates(Snapshot state) {
    try (state) {
      return state.scan(NOTES, KeyRange.ALL, 99).stream()
          .map(row -> LedgerTime.readDate(row.value(), 2) - start)
          .toList();
    }
  }

  private String answer(Request request) {
    return leader.execute(request).applied().result().json().asUtf8();
  }

  @Test
  void aRunThatWasHeldUpHereOrOnAFollowerIsDatedWhenItGetsItsId() {
    leader.beginTerm();
    var own = leader.prepare(NOTE);
    Request shipped = leader.ship(NOTE);
    leader.millis += 9000;
    var _ = leader.submit(own);
    leader.millis += 1;
    var _ = leader.receive(List.of(shipped), start);
    leader.finishReruns();

    assertThat(shipped.operation()).isInstanceOf(Operation.Shipped.class);
    assertThat(dates(leader.store.snapshot())).containsExactly(9000L, 9001L);
    assertThat(leader.sequencer.lostRaces()).isZero();
    assertThat(BLANK.array()).containsOnly(0);
  }

  @Test
  void aDateThatDoesNotFitItsRowIsRefused() {
    assertThat(leader.execute(Leader.call("note", 3)).outcome).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void whileAnEarlierReleaseMayLeadTheLogHasOnlyItsFormat() {
    leader.keepsDatesInOrder = false;
    leader.execute(NOTE);

    assertThat(leader.log.getLast().payload()[0]).isEqualTo((byte) 2);
    assertThat(leader.get(LedgerTime.TABLE, LedgerTime.LATEST)).isNull();
  }

  @Test
  void aLeaderThatHasNotHeardOfTheUpgradeStillKeepsTheOrderThatItsLogHas() {
    leader.execute(NOTE);
    leader.keepsDatesInOrder = false;
    leader.millis -= 70_000;
    leader.newTerm(leader.store.head());
    leader.execute(NOTE);

    assertThat(dates(leader.store.snapshot())).containsExactly(0L, 0L);
    assertThat(new BatchReader().open(leader.log.getLast()).isDated()).isTrue();
  }

  @Test
  void theStartIsWrittenAgainIfItWasRolledBack() {
    leader.execute(NOTE);
    leader.newTerm(TxId.ZERO);
    leader.millis += 5;
    leader.execute(NOTE);
    leader.millis += 5;
    leader.execute(NOTE);

    try (Snapshot head = leader.store.snapshot()) {
      assertThat(LedgerTime.start(head)).isEqualTo(new LedgerTime.Start(1, start + 5));
    }
  }

  @Test
  void aCheckpointCarriesTheLatestDate() {
    leader.execute(NOTE);
    var engine = new MemoryEngine();
    var replica = new Store(engine, WindowLimits.defaults());
    replica.beginReset();
    engine.apply(leader.log);
    replica.reset();
    assertThat(replica.knowsLatestDate()).isFalse();

    var _ = replica.drain();
    assertThat(replica.knowsLatestDate()).isTrue();
    assertThat(replica.latestDateMillis()).isEqualTo(start);
  }

  @Test
  void anEmbeddedStoreKeepsItsOrderThroughARollbackAndAReopening(@TempDir Path folder) {
    for (long millis : new long[] {50, -1_000_000, 60}) {
      Instant now = Instant.ofEpochMilli(start + millis);
      try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT, () -> now, APP)) {
        store.execute(NOTE);
        store.rollback();
        store.execute(NOTE);
      }
    }
    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT, APP)) {
      assertThat(dates(store.snapshot())).containsExactly(50L, 50L, 60L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-30, 30})
  void aLedgerTimeThatIsOffChangesNoDeadlineAndRefusesNoRequest(int days) {
    leader.ledgerAheadMillis = Duration.ofDays(days).toMillis();
    leader.execute(NOTE);
    String today = Instant.ofEpochMilli(start).toString().substring(0, 10);

    for (String id : List.of("undated", today + "/dated")) {
      assertThat(answer(new Request(Leader.ADMIN, Bytes.utf8(id), start, NOTE.operation())))
          .isEqualTo("true");
    }
    assertThat(answer(Request.of(Leader.ADMIN, Leader.call("past", start)))).isEqualTo("true");
    assertThat(answer(Request.of(Leader.ADMIN, Leader.call("past", start + 1)))).isEqualTo("false");
    assertThat(answer(Request.of(Leader.ADMIN, Leader.call("final", start))))
        .isEqualTo(Boolean.toString(days > 0));
  }
}
