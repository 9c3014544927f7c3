package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.audit.Act;
import io.tidemark.store.txn.audit.PackedCall;
import io.tidemark.store.txn.flat.KeyAccess;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ReadPoint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The trail of calls whose rows of the record have retired. */
class AuditRowsTest {
  private static final Table PAID = Table.of("paid", Table.Layout.RECORD);
  private static final Bytes OWNER = Bytes.utf8("ann/");
  private static final int CALLS = 100;

  private final Store store = new Store(new MemoryEngine(), WindowLimits.defaults());
  private int callsInAPart;
  private long givenUpThrough;
  private int replays;
  private int pages;

  AuditRowsTest() {
    var batch = new BatchWriter();
    batch.begin(1, 1, 0);
    for (long seqno = 1; seqno <= CALLS; seqno++) {
      var row = new KeyAccess(new StoredTable(PAID).appendedKey(OWNER, 0), 0);
      row.set(message(seqno).array());
      batch.write(
          Space.of(Act.TABLE).key(Bytes.utf8(Act.keyPrefix(Instant.ofEpochMilli(seqno)) + "/0")),
          PackedCall.pack(
              new Principal("olga", Role.OPERATOR), "01", "pay", message(seqno), List.of(row)));
      batch.endTransaction();
    }
    var horizon = new Horizon(1, 0, 0, 1, new TxId(1, CALLS), 0, 0, 0, List.of());
    batch.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(horizon).array());
    batch.endTransaction();
    store.apply(batch.seal());
  }

  @Test
  void callsThatLieTogetherShareOneReadOfTheArchive() {
    callsInAPart = CALLS;

    assertThat(details(Order.FORWARD)).isEqualTo(messages());
    assertThat(replays).isOne();
  }

  @Test
  void aPageEndsEarlyWhereEachCallNeedsAReadOfItsOwnAndNoCallIsSkipped() {
    callsInAPart = 1;

    assertThat(details(Order.FORWARD)).isEqualTo(messages());
    assertThat(pages).isGreaterThan(5);
    assertThat(details(Order.REVERSE)).isEqualTo(messages().reversed());
  }

  @Test
  void anActStaysAndSaysSoWhenTheArchiveHasGivenUpItsText() {
    callsInAPart = CALLS;
    givenUpThrough = 2;

    assertThat(details(Order.FORWARD))
        .hasSize(CALLS)
        .startsWith(PackedCall.GIVEN_UP, PackedCall.GIVEN_UP, message(3).asUtf8());
  }

  private List<String> details(Order order) {
    List<String> details = new ArrayList<>();
    for (KeyRange left = KeyRange.ALL; ; pages++) {
      var writer = new PageWriter(1_000, false, key -> key);
      try (Snapshot snapshot = store.snapshot()) {
        new AuditRows(snapshot, this::replayAll).scan(left, order, 1_000, writer);
      }
      Page page = writer.finish(ReadPoint.getDefaultInstance());
      page.getRowsList()
          .forEach(row -> details.add(Json.read(Wire.row(row).value(), Act.class).details()));
      if (!page.hasNext()) {
        return details;
      }
      Bytes next = Wire.bytes(page.getNext());
      left = order == Order.FORWARD ? new KeyRange(next, null) : new KeyRange(Bytes.EMPTY, next);
    }
  }

  private long replayAll(long after, BiConsumer<String, Row> visitor) {
    if (after < givenUpThrough) {
      throw new TidemarkException(ErrorCode.TOO_OLD, "given up");
    }
    replays++;
    long through = Math.min(CALLS, after + callsInAPart);
    for (long seqno = after + 1; seqno <= through; seqno++) {
      visitor.accept(
          PAID.name(), new Row(RecordKey.of(OWNER, seqno, 0), message(seqno), new TxId(1, seqno)));
    }
    return through;
  }

  private static List<String> messages() {
    return LongStream.rangeClosed(1, CALLS).mapToObj(seqno -> message(seqno).asUtf8()).toList();
  }

  private static Bytes message(long seqno) {
    return Bytes.utf8(("invoice " + seqno + " ").repeat(10));
  }
}
