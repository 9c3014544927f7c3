package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.window.Span;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scan of one owner's rows costs what those rows cost, however many segments there are. */
class AgedRecordTest {
  private static final Space PAYMENTS = new Space(Family.RECORD, "payments");

  @TempDir Path folder;
  private Rig rig;
  private long period;

  @BeforeEach
  void open() {
    rig = new Rig(folder, Rig.SMALLEST);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aScanSeeksOnlyInSegmentsNearItsOwnersRows() {
    for (int segment = 1; segment <= 280; segment++) {
      addSegment("busy/", segment == 15 || segment == 256 ? "quiet/" : "once" + segment + "/");
      if (segment == 100) {
        rig.restart();
      }
    }

    for (boolean reverse : List.of(false, true)) {
      assertThat(seeksOf(all("unknown/"), reverse, 999)).isLessThanOrEqualTo(2);
      assertThat(seeksOf(all("quiet/"), reverse, 999)).isLessThanOrEqualTo(34);
      assertThat(seeksOf(all("busy/"), reverse, 10)).isLessThanOrEqualTo(20);
      assertThat(seeksOf(RecordKey.between(Bytes.utf8("busy/"), 70, 75), reverse, 999))
          .isLessThanOrEqualTo(6);
    }
    Random random = new Random(1);
    for (int segment = 1; segment <= 280; segment++) {
      long after = random.nextInt(segment);
      KeyRange range = RecordKey.after(Bytes.utf8("once" + segment + "/"), after);
      assertThat(seeksOf(range, random.nextBoolean(), 999)).isLessThanOrEqualTo(18);
    }
  }

  @Test
  void rowsThatAnEarlierReleaseFlushedWithoutNotingTheirOwnersAreFound() {
    addSegment("early/");
    Map<Bytes, byte[]> before = filters();
    for (int segment = 0; segment < 8; segment++) {
      addSegment("unnoted/");
    }
    Database database = rig.engine.state().database();
    filters().keySet().forEach(key -> database.write(out -> out.delete(Column.META, key.array())));
    before.forEach(
        (key, value) ->
            database.putMeta(key.array(), new ByteWriter(0).put(value, 0, value.length)));
    rig.restart();
    for (int segment = 0; segment < 12; segment++) {
      addSegment("late/");
    }
    rig.restart();

    assertThat(seeksOf(all("unnoted/"), false, 999)).isBetween(8L, 16L);
    assertThat(seeksOf(all("unnoted/"), true, 999)).isBetween(8L, 16L);
  }

  @Test
  void theFiltersOfRetiredSegmentsAreDeletedAndNoOthers() {
    for (int segment = 1; segment <= 20; segment++) {
      addSegment("bank/");
    }
    int filters = filters().size();
    var retiring = new Horizon(++period, 0, 0, 1, new TxId(1, 16), 0, 0, 0, List.of());
    rig.commit(
        writer ->
            writer.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(retiring).array()));
    for (int day = 0; day < 4; day++) {
      rig.pass(Duration.ofDays(1));
    }

    assertThat(filters()).hasSize(filters - 1);
    assertThat(seeksOf(all("bank/"), false, 999)).isEqualTo(4);
  }

  /** Appends a row for each owner and flushes them. A new period makes that a new segment. */
  private void addSegment(String... owners) {
    long seqno = rig.model.position().seqno() + 1;
    var horizon = new Horizon(++period, 0, 0, 0, TxId.ZERO, 0, 0, 0, List.of());
    rig.commit(
        writer -> {
          writer.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(horizon).array());
          for (int row = 0; row < owners.length; row++) {
            Bytes key = RecordKey.of(Bytes.utf8(owners[row]), seqno, row);
            writer.insert(PAYMENTS.key(key), new byte[] {(byte) seqno});
          }
        });
    rig.engine.flush();
  }

  /** Checks a scan against the model, and returns how often it sought in a segment. */
  private long seeksOf(KeyRange range, boolean reverse, int limit) {
    Span span = Span.of(PAYMENTS, range);
    var scan = new ScanRange(span.from().array(), span.to().array(), reverse);
    long before = rig.engine.state().work().segmentSeeks();
    try (View view = rig.engine.view()) {
      assertThat(Rig.rows(view, scan, limit)).isEqualTo(Rig.rows(rig.model.view(), scan, limit));
    }
    return rig.engine.state().work().segmentSeeks() - before;
  }

  private Map<Bytes, byte[]> filters() {
    Map<Bytes, byte[]> records = new HashMap<>();
    for (MetaKey kind : List.of(MetaKey.OWNERS, MetaKey.OWNERS_COVERED)) {
      rig.engine
          .state()
          .database()
          .live()
          .scanMeta(kind, (key, value) -> records.put(Bytes.wrap(key), value));
    }
    return records;
  }

  private static KeyRange all(String owner) {
    return RecordKey.after(Bytes.utf8(owner), 0);
  }
}
