package io.tidemark.store.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Order;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the model tests of the store are too small to meet. */
class WindowTest {
  private static final Space TABLE = new Space(Family.SMALL, "t");
  private static final Space RECORD = new Space(Family.RECORD, "r");

  private final Window window = new Window(new TxId(1, 0), new WindowLimits(1, 1, 1024));

  @Test
  void keysWithOneHashKeepTheirOwnVersions() {
    List<StoredKey> keys = twoWithOneHash();
    StoredKey odd = keys.getFirst();
    StoredKey even = keys.getLast();
    for (int seqno = 1; seqno <= 5; seqno++) {
      window.write(1, seqno, seqno % 2 == 1 ? odd : even, new byte[] {(byte) seqno});
    }
    window.advance(new TxBatch(1, 1, 5, new byte[0]));
    WindowView view = window.view();

    assertThat(view.find(even, 0, 5).seqno()).isEqualTo(4);
    assertThat(view.find(odd, 0, 4).seqno()).isEqualTo(3);
    assertThat(view.find(even, 0, 1)).isNull();
    assertThat(window.findAbove(even, 4)).isNull();
    List<Long> revisions = new ArrayList<>();
    view.forEachRevision(odd, 0, 5, revision -> revisions.add(revision.version().seqno()));
    assertThat(revisions).containsExactly(5L, 3L, 1L);
    assertThat(view.keys(Span.of(TABLE), Order.FORWARD, 0, 5))
        .toIterable()
        .containsExactlyInAnyOrder(odd.bytes(), even.bytes());
  }

  @Test
  void drainedGenerationsOfLargeValuesAreKeptOnlyAsFarAsTheyFit() {
    int writes = 5 * 1024;
    for (int seqno = 1; seqno <= writes; seqno++) {
      window.write(1, seqno, new StoredKey(TABLE.key(Bytes.ofLong(seqno))), new byte[4000]);
    }
    window.advance(new TxBatch(1, 1, writes, new byte[0]));
    window.commit(new TxId(1, writes));

    window.release(writes, 100 << 20);
    assertThat(window.view().floor()).isEqualTo(1024);
    window.release(writes, 10 << 20);
    assertThat(window.view().floor()).isEqualTo(3 * 1024);
  }

  @Test
  void theBatchesThatAppendedRowsLieInAreCountedAndLetGo() {
    var writer = new BatchWriter();
    for (int seqno = 1; seqno <= 100; seqno++) {
      writer.begin(1, seqno, 0);
      writer.insert(RECORD.key(RecordKey.of(Bytes.EMPTY, seqno, 0)), new byte[10_000]);
      writer.endTransaction();
      TxBatch batch = writer.seal();
      window.write(batch);
      window.advance(batch);
    }
    assertThat(window.bytesAbove(0)).isBetween(1_000_000L, 1_500_000L);

    window.commit(new TxId(1, 100));
    window.release(100, 200_000);
    assertThat(window.bytesAbove(0)).isLessThanOrEqualTo(200_000);
  }

  @Test
  void aShortRowKeepsNoBatchOfLargeValuesAlive() {
    var row = new StoredKey(RECORD.key(RecordKey.of(Bytes.EMPTY, 1, 0)));
    var writer = new BatchWriter();
    writer.begin(1, 1, 0);
    writer.insert(TABLE.key(Bytes.EMPTY), new byte[1 << 20]);
    writer.insert(row.bytes(), new byte[] {7});
    writer.endTransaction();
    TxBatch batch = writer.seal();
    window.write(batch);
    window.advance(batch);

    assertThat(window.bytesAbove(0)).isLessThan(3 << 19);
    assertThat(window.view().find(row, 0, 1).value()).containsExactly(7);
  }

  @Test
  void anUndoneVersionThatWroteNothingNeverShowsItsSuccessorsWrites() {
    var key = new StoredKey(TABLE.key(Bytes.EMPTY));
    window.write(1, 1, key, new byte[] {1});
    window.advance(TxBatch.empty(new TxId(1, 1)));
    window.advance(TxBatch.empty(new TxId(1, 2)));
    WindowView undone = window.view();

    window.rollbackTo(new TxId(1, 1));
    window.write(2, 2, key, new byte[] {2});

    assertThat(undone.find(key, 0, 2).seqno()).isEqualTo(1);
  }

  @Test
  void aCheckOfARangeSeesTheWriteThatWasJustMade() {
    Spans table = Spans.of(List.of(Span.of(TABLE)));
    var key = new StoredKey(TABLE.key(Bytes.EMPTY));
    window.write(1, 1, key, new byte[] {1});
    assertThat(window.anyWritten(table, 0)).isEqualTo(key.bytes());

    window.write(1, 2, key, new byte[] {2});
    List<Long> seen = new ArrayList<>();
    window.forEachWritten(table, 0, (_, seqno) -> seen.add(seqno));
    assertThat(seen).containsExactly(2L, 1L);
  }

  private static List<StoredKey> twoWithOneHash() {
    Map<Integer, StoredKey> seen = new HashMap<>();
    for (long number = 0; ; number++) {
      StoredKey key = new StoredKey(TABLE.key(Bytes.ofLong(number)));
      StoredKey other = seen.put(key.hashCode(), key);
      if (other != null) {
        return List.of(other, key);
      }
    }
  }
}
