package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.ScanRequest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordScansTest {
  private static final Table BEFORE = Table.of("events", Table.Layout.APPEND);
  private static final Table EVENTS = Table.of("events", Table.Layout.RECORD);

  @Test
  void anIdDividesTheRowsOfTheFirstReleaseToo(@TempDir Path folder) {
    TxId first;
    try (var store = EmbeddedStore.open(folder, BEFORE)) {
      first = store.put(BEFORE, Bytes.utf8("ann/1"), Bytes.utf8("first"));
      store.put(BEFORE, Bytes.utf8("ann/2"), Bytes.utf8("second"));
      store.commit();
    }
    try (var store = EmbeddedStore.open(folder, EVENTS)) {
      store.update(tx -> tx.append(EVENTS, Bytes.utf8("ann/"), Bytes.utf8("third")));
      store.commit();
      ScanRequest span = ScanRequest.newBuilder().addSpanIds(Wire.version(first)).build();
      var through = scan(store, span.toBuilder().setAppendedThrough(first.seqno()).build());
      var after = scan(store, span.toBuilder().setAppendedAfter(first.seqno()).build());

      assertThat(List.of(through, after))
          .isEqualTo(List.of(List.of("first"), List.of("second", "third")));
    }
  }

  @Test
  void aPageEndsAfterSoManyRowsOfOtherTimesAndALaterSpanReadsNone(@TempDir Path folder) {
    TxId early;
    try (var store = EmbeddedStore.open(folder, BEFORE)) {
      early =
          store.update(
              tx -> {
                for (int row = 0; row < Limits.PAGE_ROWS; row++) {
                  tx.put(BEFORE, Bytes.utf8("ann/" + row), Bytes.utf8("early"));
                }
              });
      store.put(BEFORE, Bytes.utf8("bob/1"), Bytes.utf8("late"));
      store.commit();
    }
    try (var store = EmbeddedStore.open(folder, EVENTS)) {
      TxId appended = store.update(tx -> tx.append(EVENTS, Bytes.utf8("cat/"), Bytes.utf8("one")));
      store.update(tx -> tx.append(EVENTS, Bytes.utf8("cat/"), Bytes.utf8("two")));
      store.commit();

      Page first = page(store, KeyRange.ALL, after(early));
      assertThat(values(first)).isEmpty();
      var rest = new KeyRange(Wire.bytes(first.getNext()), null);
      assertThat(values(page(store, rest, after(early)))).containsExactly("late", "one", "two");
      assertThat(scan(store, after(appended))).containsExactly("two");
    }
  }

  @Test
  void anOwnersSpanThatEndsBeforeItsFirstIdIsEmptyThoughBothAreRetired() {
    var store = new Store(new MemoryEngine(), WindowLimits.defaults());
    for (int seqno = 1; seqno <= 5; seqno++) {
      store.apply(TxBatch.empty(new TxId(1, seqno)));
    }
    var horizon = new Horizon(1, 0, 0, 1, store.head(), 0, 0, 0, List.of());
    var batch = new BatchWriter();
    batch.begin(1, 6, 0);
    batch.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(horizon).array());
    batch.endTransaction();
    store.apply(batch.seal());
    KeyRange fromTheFourth = RecordKey.after(Bytes.utf8("ann/"), 3);
    ScanRequest throughTheSecond = ScanRequest.newBuilder().setAppendedThrough(2).build();

    assertThat(values(page(store.snapshot(), fromTheFourth, throughTheSecond))).isEmpty();
  }

  private static ScanRequest after(TxId id) {
    return ScanRequest.newBuilder()
        .addSpanIds(Wire.version(id))
        .setAppendedAfter(id.seqno())
        .build();
  }

  private static List<String> scan(EmbeddedStore store, ScanRequest request) {
    return values(page(store, KeyRange.ALL, request));
  }

  private static Page page(EmbeddedStore store, KeyRange range, ScanRequest request) {
    return page(store.committedSnapshot(), range, request);
  }

  /** No retired row is read, so the scan needs no log and no archive. It closes the snapshot. */
  @SuppressWarnings("NullAway")
  private static Page page(Snapshot snapshot, KeyRange range, ScanRequest request) {
    var page = new PageWriter(10, false, Bytes::successor);
    try (snapshot) {
      new RecordScans(null, false).read(snapshot, EVENTS, range, request, page);
    }
    return page.finish(ReadPoint.getDefaultInstance());
  }

  private static List<String> values(Page page) {
    return page.getRowsList().stream().map(row -> row.getValue().toStringUtf8()).toList();
  }
}
