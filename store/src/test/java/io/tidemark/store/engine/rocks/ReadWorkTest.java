package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The work of a read grows with what it returns, and not with what was deleted or rewritten. */
class ReadWorkTest {
  private static final Space QUEUE = Rig.BALANCES;
  private static final ScanRange ALL = ScanRange.forward(QUEUE.start(), QUEUE.end());

  @TempDir Path temp;
  private Rig rig;

  @BeforeEach
  void open() {
    rig = new Rig(temp, Rig.SMALLEST);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aQueueIsServedWithoutPassingOverWhatItHasServed(boolean reverse, boolean flushed) {
    int served = 50_000;
    IntUnaryOperator place = turn -> reverse ? 1_000_000 - turn : turn;
    ScanRange range = new ScanRange(ALL.from(), ALL.to(), reverse);
    write(IntStream.range(0, served + 100).map(place), new byte[8]);
    rig.engine.flush();
    write(IntStream.range(0, served).map(place), null);
    if (flushed) {
      rig.engine.flush();
    }

    for (int turn = served; turn < served + 40; turn++) {
      assertThat(rows(rig.engine.view(), range, 1)).isEqualTo(rows(rig.model.view(), range, 1));
      write(IntStream.of(place.applyAsInt(turn)), null);
    }
    assertThat(work().skippedDeletes()).isBetween((long) served, 2L * served);
  }

  @Test
  void aRowThatIsPutAmongDeletedOnesIsFoundOnlyByLaterViews() {
    write(IntStream.range(0, 2000), new byte[8]);
    write(IntStream.range(0, 1999), null);
    try (View before = rig.engine.view()) {
      assertThat(Rig.rows(before, ALL, 9)).hasSize(1);
      write(IntStream.of(700), new byte[8]);
      assertThat(rows(rig.engine.view(), ALL, 9)).hasSize(2);
      write(IntStream.of(700, 1999), null);
      assertThat(rows(rig.engine.view(), ALL, 9)).isEmpty();
      assertThat(Rig.rows(before, ALL, 9)).hasSize(1);
    }
  }

  @Test
  void anIndexKeyIsReadWithoutPassingOverTheRowsThatHaveLeftIt() {
    Index byPayee = Index.of("payee", (_, value) -> value);
    Table holds = Table.of("holds", Table.Layout.SMALL).withIndex(byPayee);
    StoredTable stored = new StoredTable(holds);
    Bytes payee = Bytes.utf8("north/");
    Random random = new Random(1);
    List<Bytes> open = new ArrayList<>();
    BiConsumer<List<Bytes>, Boolean> change =
        (names, opens) ->
            rig.commit(
                writer -> {
                  for (Bytes name : names) {
                    writer.write(stored.key(name).bytes(), opens ? payee.array() : null);
                    writer.write(
                        stored.indexes().getFirst().entry(name, payee.array()).bytes(),
                        opens ? new byte[0] : null);
                  }
                });
    List<Bytes> closed =
        Stream.generate(() -> Bytes.ofLong(random.nextLong())).limit(50_000).toList();
    change.accept(closed, true);
    change.accept(closed, false);
    rig.engine.flush();

    for (int turn = 0; turn < 30; turn++) {
      open.add(Bytes.ofLong(random.nextLong()));
      change.accept(List.of(open.getLast()), true);
      if (open.size() > 3) {
        change.accept(List.of(open.removeFirst()), false);
      }
      try (Snapshot snapshot = Snapshot.of(rig.engine.view())) {
        assertThat(snapshot.lookup(holds, byPayee, payee, 100).stream().map(Row::key))
            .containsExactlyInAnyOrderElementsOf(open);
      }
    }
    assertThat(work().skippedDeletes()).isLessThan(2L * closed.size());
  }

  @Test
  void aRangeIsCompactedOnceScansHaveSpentAsMuchOnItsDeletes() {
    write(IntStream.range(0, 100_000), new byte[8]);
    rig.engine.flush();
    write(IntStream.range(0, 9000).filter(key -> key % 100 > 0), null);
    rig.engine.flush();
    rows(rig.engine.view(), ALL, 200);
    rig.settle();
    for (int scan = 0; scan < 20; scan++) {
      rows(rig.engine.view(), ALL, 200);
    }
    long skipped = work().skippedDeletes();

    rig.settle();
    assertThat(rows(rig.engine.view(), ALL, 200)).hasSize(200);
    assertThat(work().skippedDeletes()).isEqualTo(skipped).isGreaterThan(20L * 8000);
  }

  @Test
  void aTableThatWasMostlyDeletedIsCompactedBeforeAnyScan() {
    write(IntStream.range(0, 30_000), new byte[8]);
    write(IntStream.range(1, 30_000), null);
    rig.settle();

    assertThat(rows(rig.engine.view(), ALL, 9)).hasSize(1);
    assertThat(work().skippedDeletes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void rowsThatWereSinceDeletedAreReadAboutOnce(boolean deletedDescending, boolean reverse) {
    int count = 200_000;
    TxId full = write(IntStream.range(0, count), new byte[8]);
    for (int run = 0; run < 40; run++) {
      int first = (deletedDescending ? 39 - run : run) * 5000;
      write(IntStream.range(first, first + 5000), null);
      rig.engine.flush();
    }
    ScanRange range = new ScanRange(ALL.from(), ALL.to(), reverse);
    long history = rig.engine.stats().historyBytes();

    assertThat(rows(rig.engine.viewAt(full), range, 10)).hasSize(10);
    assertThat(work().undoBytesRead()).as("for the first page").isLessThan(history / 3);
    assertThat(rows(rig.engine.viewAt(full), range, count))
        .isEqualTo(rows(rig.model.viewAt(full), range, count));
    assertThat(work().undoBytesRead()).isLessThan(5 * history);
    assertThat(work().skippedDeletes()).isLessThan(2L * count);
  }

  @Test
  void scansOfThePastKeepTheirSlicesThoughManyOthersHaveJustEnded() {
    TxId full = write(IntStream.range(0, 40_000), new byte[8]);
    write(IntStream.range(0, 40_000), new byte[9]);
    rig.engine.flush();
    for (int ended = 0; ended < 4 * 300; ended++) {
      int key = 39_000 + ended % 300 * 2;
      rows(rig.engine.viewAt(full), ScanRange.forward(keyOf(key), keyOf(key + 1)), 1);
    }

    long afterFirstPages = 0;
    for (int page = 0; page < 5; page++) {
      for (int scan = 0; scan < 16; scan++) {
        var rest = ScanRange.forward(keyOf(2000 * scan + 100 * page), ALL.to());
        assertThat(rows(rig.engine.viewAt(full), rest, 100)).hasSize(100);
      }
      afterFirstPages = page == 0 ? work().undoBytesRead() : afterFirstPages;
    }
    assertThat(work().undoBytesRead()).isPositive().isEqualTo(afterFirstPages);
  }

  /** Values of 300 bytes are too long for the hot cache. */
  @Test
  void oneBatchFindsKeysInTheCacheTheWriteBufferAndTheFiles() {
    write(IntStream.range(0, 40), new byte[300]);
    rig.engine.flush();
    write(IntStream.range(0, 10), new byte[301]);
    write(IntStream.range(10, 20), null);
    write(IntStream.range(20, 30), new byte[8]);
    byte[][] keys =
        new Random(1).ints(64, 0, 50).mapToObj(ReadWorkTest::keyOf).toArray(byte[][]::new);

    try (View real = rig.engine.view();
        View model = rig.model.view()) {
      assertThat(real.getAll(keys)).isEqualTo(model.getAll(keys));
    }
  }

  @Test
  void aKeysWholeHistoryIsReadAboutOnce() {
    byte[] key = keyOf(1);
    for (int drain = 0; drain < 10; drain++) {
      rig.engine.apply(
          Stream.generate(() -> rig.prepare(writer -> writer.write(key, new byte[20])))
              .limit(10_000)
              .toList());
      if (drain == 6) {
        rig.engine.flush();
      }
    }

    for (long seqno = 100_000; seqno > 0; seqno -= 2000) {
      try (View view = rig.engine.viewAt(new TxId(1, seqno))) {
        assertThat(view.revisions(key, 2000))
            .isEqualTo(rig.model.viewAt(view.position()).revisions(key, 2000));
      }
    }
    assertThat(work().undoBytesRead()).isLessThan(4 * rig.engine.stats().historyBytes());
  }

  private EngineStats work() {
    return rig.engine.stats();
  }

  private TxId write(IntStream keys, byte @Nullable [] value) {
    return rig.commit(writer -> keys.forEach(key -> writer.write(keyOf(key), value)));
  }

  private static byte[] keyOf(int number) {
    return QUEUE.key(Bytes.ofLong(number));
  }

  private static List<String> rows(View opened, ScanRange range, int limit) {
    try (View view = opened) {
      return Rig.rows(view, range, limit);
    }
  }
}
