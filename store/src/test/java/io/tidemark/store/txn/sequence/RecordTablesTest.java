package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.AppendedSpan;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordTablesTest {
  private static final Table EVENTS = Table.of("events", Table.Layout.RECORD);
  private static final Table COUNT = Table.of("count", Table.Layout.SMALL);
  private static final Bytes ANN = Bytes.utf8("ann/");
  private static final Bytes BOB = Bytes.utf8("bob/");

  private final Leader leader =
      new Leader(WindowLimits.defaults(), new Leader.App("app", List.of(EVENTS, COUNT), List.of()));

  @Test
  void rowsAreReadInCommitOrderOnEveryReplicaAndAnIdIsTheCursor() {
    Prepared<Reply> ranFirst = leader.prepare(appending("late"));
    TxId first = leader.execute(appending("one", "two")).applied().id();
    leader.submit(ranFirst);
    Store follower = new Store(new MemoryEngine(), WindowLimits.defaults());
    leader.log.forEach(follower::apply);

    assertThat(leader.reruns).isEmpty();
    for (Store store : List.of(leader.store, follower)) {
      assertThat(read(store, RecordKey.after(ANN, 0))).containsExactly("one", "two", "late");
      assertThat(read(store, RecordKey.after(ANN, first.seqno()))).containsExactly("late");
      assertThat(read(store, RecordKey.between(ANN, 0, first.seqno()))).hasSize(2);
      assertThat(read(store, RecordKey.after(BOB, 0))).isEmpty();
    }
  }

  @Test
  void aSpanOfTransactionsIsReadAcrossOwnersFromTheEngineAndTheWindow() {
    for (int i = 1; i <= 6; i++) {
      Bytes owner = i % 2 == 0 ? ANN : BOB;
      Bytes value = Bytes.utf8(Integer.toString(i));
      leader.execute(new Operation.Inline(tx -> tx.append(EVENTS, owner, value)));
      if (i == 3) {
        leader.store.commit(leader.store.head());
        leader.store.drain();
      }
    }
    List<Row> rows = new ArrayList<>();
    try (Snapshot head = leader.store.snapshot()) {
      new AppendedSpan(EVENTS, 1, 5, false).scan(head, KeyRange.ALL, Order.FORWARD, rows::add);
    }

    assertThat(rows).map(row -> row.value().asUtf8()).containsExactly("2", "4", "3", "5");
  }

  @Test
  void callsThatRunAgainInARowSeeEachOthersAppends() {
    for (KeyRange range : List.of(RecordKey.after(ANN, 0), RecordKey.between(ANN, 0, 1000))) {
      var appendTheCount =
          new Operation.Inline(
              tx -> tx.append(EVENTS, ANN, Bytes.utf8("" + tx.scan(EVENTS, range, 99).size())));
      leader.sequencer.submitAll(
          Stream.generate(() -> leader.prepare(appendTheCount)).limit(20).toList());
      leader.finishReruns();
    }

    assertThat(read(leader.store, KeyRange.ALL))
        .isEqualTo(IntStream.range(0, 40).mapToObj(Integer::toString).toList());
  }

  @Test
  void aRollbackTakesItsRowsAway() {
    TxId kept = leader.execute(appending("kept")).applied().id();
    leader.execute(appending("undone", "undone"));
    leader.newTerm(kept);
    leader.execute(appending("next"));

    assertThat(read(leader.store, KeyRange.ALL)).containsExactly("kept", "next");
  }

  @Test
  void aTransactionThatScannedRunsAgainAfterAnAppendAndDoesNotSeeItsOwn() {
    Prepared<Reply> counting =
        leader.prepare(
            new Operation.Inline(
                tx -> {
                  tx.append(EVENTS, ANN, Bytes.utf8("own"));
                  tx.put(COUNT, ANN, Bytes.ofLong(tx.scan(EVENTS, KeyRange.ALL, 9).size()));
                }));
    leader.execute(appending("meanwhile"));
    leader.submit(counting);
    leader.finishReruns();

    assertThat(leader.get(COUNT, ANN).asLong()).isEqualTo(1);
    assertThat(read(leader.store, KeyRange.ALL)).containsExactly("meanwhile", "own");
  }

  @Test
  void aReadThatReachesRetiredRowsSaysSoAndNeverFindsThemAbsent() {
    TxId old = leader.execute(appending("old")).applied().id();
    leader.execute(appending("new"));
    Bytes horizon = Json.write(new Horizon(1, 0, 0, 1, old, 5, 0, 0, List.of()));
    leader.execute(new Operation.Inline(tx -> tx.put(Horizon.TABLE, Horizon.KEY, horizon)));

    assertThat(read(leader.store, RecordKey.after(ANN, old.seqno()))).containsExactly("new");
    List<Consumer<Reader>> tooOld =
        List.of(
            reader -> reader.scan(EVENTS, KeyRange.ALL, 1),
            reader -> reader.scan(EVENTS, KeyRange.prefix(ANN), 1),
            reader -> reader.scan(EVENTS, RecordKey.after(ANN, old.seqno() - 1), 1),
            reader -> reader.scan(EVENTS, new KeyRange(RecordKey.of(ANN, 9, 0), null), 1),
            reader -> reader.get(EVENTS, RecordKey.of(ANN, old.seqno(), 0)));
    try (Snapshot head = leader.store.snapshot();
        Snapshot before = leader.store.snapshotAt(old)) {
      for (Consumer<Reader> read : tooOld) {
        read.accept(before);
        assertThatThrownBy(() -> read.accept(head)).hasMessageContaining("only in the archive");
        assertThat(leader.execute(new Operation.Inline(read::accept)).outcome)
            .isInstanceOfSatisfying(
                Outcome.Refused.class, no -> assertThat(no.error().version()).contains(old));
      }
      List<Row> kept = new ArrayList<>();
      new AppendedSpan(EVENTS, AppendedSpan.START, 99, true)
          .scan(head, KeyRange.ALL, Order.FORWARD, kept::add);
      assertThat(kept).map(row -> row.value().asUtf8()).containsExactly("new");
    }
  }

  @Test
  void aClientTransactionAndAKeysHistoryNeverFindRetiredRowsAbsent() {
    TxId old = leader.execute(appending("old")).applied().id();
    TxId kept = leader.execute(appending("new")).applied().id();
    Bytes horizon = Json.write(new Horizon(1, 0, 0, 1, old, 5, 0, 0, List.of()));
    var later =
        leader.prepare(
            new Operation.Commit(
                List.of(new Operation.Read("events", RecordKey.of(ANN, kept.seqno(), 0), kept)),
                List.of(new Operation.Range("events", RecordKey.after(ANN, old.seqno()))),
                List.of()));
    leader.execute(new Operation.Inline(tx -> tx.put(Horizon.TABLE, Horizon.KEY, horizon)));
    Bytes key = RecordKey.of(ANN, old.seqno(), 0);

    assertThat(leader.submit(later).outcome).isInstanceOf(Outcome.Applied.class);
    for (TxId claimed : Arrays.asList(null, old)) {
      var read = new Operation.Read("events", key, claimed);
      assertRefused(new Operation.Commit(List.of(read), List.of(), List.of()), ErrorCode.TOO_OLD);
    }
    assertRefused(ifEmpty(RecordKey.between(ANN, 0, old.seqno())), ErrorCode.TOO_OLD);
    try (Snapshot head = leader.store.snapshot()) {
      assertThatThrownBy(() -> head.revisions(EVENTS, key, 9))
          .hasMessageContaining("only in the archive");
    }
  }

  @Test
  void aClientTransactionSeesTheRowsThatWerePutUnderTheFormerLayout() {
    Bytes looksStamped = RecordKey.of(BOB, 0, 0);
    var former = new StoredTable(Table.of("events", Table.Layout.APPEND));
    leader.execute(
        new Operation.Inline(
            tx -> ((StoredTransaction) tx).set(former.key(looksStamped), new byte[1])));

    assertRefused(ifEmpty(KeyRange.prefix(BOB)), ErrorCode.CONFLICT);
    var absent = new Operation.Read("events", looksStamped, null);
    assertRefused(new Operation.Commit(List.of(absent), List.of(), List.of()), ErrorCode.CONFLICT);
  }

  private static Operation ifEmpty(KeyRange keys) {
    return new Operation.Commit(List.of(), List.of(new Operation.Range("events", keys)), List.of());
  }

  private void assertRefused(Operation operation, ErrorCode code) {
    assertThat(leader.execute(operation).outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, no -> assertThat(no.error().code()).isEqualTo(code));
  }

  @Test
  void onlyAppendsAreTakenAndOnlyByRecordTables() {
    List<Consumer<Transaction>> refused =
        List.of(
            tx -> tx.put(EVENTS, ANN, ANN),
            tx -> tx.delete(EVENTS, ANN),
            tx -> tx.add(EVENTS, ANN, 1, Bound.NONE),
            tx -> tx.append(EVENTS, Bytes.ofLong(-1), ANN),
            tx -> tx.append(COUNT, ANN, ANN));

    assertThat(refused)
        .allMatch(
            body -> leader.execute(new Operation.Inline(body)).outcome instanceof Outcome.Refused);
  }

  @Test
  void anAppendTableBecomesARecordTableAndKeepsItsRows(@TempDir Path folder) {
    Table before = Table.of(EVENTS.name(), Table.Layout.APPEND);
    Bytes looksStamped = RecordKey.of(BOB, 0, 0);
    try (EmbeddedStore store = EmbeddedStore.open(folder, before)) {
      store.put(before, Bytes.utf8("ann/1"), Bytes.utf8("put"));
      store.put(before, looksStamped, Bytes.utf8("odd"));
    }
    try (EmbeddedStore store = EmbeddedStore.open(folder, EVENTS)) {
      store.update(tx -> tx.append(EVENTS, ANN, Bytes.utf8("appended")));
      store.commit();
      List<Row> rows = store.compute(tx -> tx.scan(EVENTS, KeyRange.ALL, 9));

      assertThat(rows).map(row -> row.value().asUtf8()).containsExactly("put", "appended", "odd");
      assertThat(rows).allMatch(row -> row.value().equals(store.get(EVENTS, row.key())));
    }
    assertThatThrownBy(() -> EmbeddedStore.open(folder, before)).hasMessageContaining("events");
  }

  private static Operation appending(String... values) {
    return new Operation.Inline(
        tx -> List.of(values).forEach(value -> tx.append(EVENTS, ANN, Bytes.utf8(value))));
  }

  private static List<String> read(Store store, KeyRange range) {
    try (Snapshot snapshot = store.snapshot()) {
      return snapshot.scan(EVENTS, range, 100).stream().map(row -> row.value().asUtf8()).toList();
    }
  }
}
