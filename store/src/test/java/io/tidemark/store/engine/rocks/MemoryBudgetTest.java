package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever was Committed can be applied, also when it replaces far more than the heap holds. */
class MemoryBudgetTest {
  private static final Space DETAILS = Rig.SPACES.get(2);

  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(strings = {"one delete of all", "many deletes", "many tables", "long names"})
  void aHeapOf64MibAppliesIt(String work) throws Exception {
    ChildProcess.Ended ended = ChildProcess.run(Child.class, temp, "64m", work);
    assertThat(ended.exitCode()).as(ended.output()).isZero();
  }

  @Test
  void aMuchRewrittenRowIsNotCopiedWholeToReadItsNeighbours() {
    try (Rig rig = new Rig(temp.resolve("state"), EngineOptions.DEFAULT.withMemoryBytes(1 << 30))) {
      rig.put(DETAILS, "a", "old");
      TxId before = rig.put(DETAILS, "c", "old");
      for (int i = 0; i < 30; i++) {
        rig.put(DETAILS, "b", Integer.toString(i % 10).repeat(1_000_000));
      }
      rig.put(DETAILS, "a", "new");
      rig.put(DETAILS, "c", "new");
      rig.engine.flush();

      assertThat(rig.read(before, DETAILS, "a")).isEqualTo("old");
      assertThat(rig.read(before, DETAILS, "c")).isEqualTo("old");
      assertThat(rig.engine.stats().undoBytesRead()).isLessThan(10_000_000);
    }
  }

  @Test
  void spilledHistoryIsReadBeforeAndAfterItsFlush() {
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST)) {
      List<TxId> versions =
          List.of(
              fillAsEarlierRelease(rig),
              deleteAll(rig),
              rig.put(DETAILS, "k3", "back"),
              rig.put(DETAILS, "k3", "again"));
      assertReadsAsTheModel(rig, versions);
      rig.engine.flush();
      assertReadsAsTheModel(rig, versions);
      rig.restart();
      assertReadsAsTheModel(rig, versions);
    }
  }

  /** The history copies from a waning file, as it does from RocksDB's own. */
  @Test
  void valuesOfAWaningFileAreSpilledAndCountAsDead() {
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST)) {
      TxId full = fill(rig);
      rig.engine.flush();
      ValueFiles values = rig.engine.state().values();
      values.list().files().values().forEach(values::letWane);
      List<TxId> versions = List.of(full, deleteAll(rig));
      assertThat(rig.engine.stats().historyBytes()).isGreaterThan(40 * 200_000);

      rig.settle();

      assertThat(values.list().files().values()).allMatch(file -> file.liveFrameBytes() == 0);
      assertReadsAsTheModel(rig, versions);
    }
  }

  @Test
  void historyThatPointsToMoreThanItsBudgetGoesWithItsFlush() {
    try (Rig rig =
        new Rig(temp.resolve("state"), Rig.SMALLEST.withHistory(Duration.ofHours(1), 3 << 20))) {
      fill(rig);
      rig.engine.flush();
      TxId empty = deleteAll(rig);

      rig.settle();
      rig.settle();

      assertThat(rig.engine.oldest()).isEqualTo(empty);
      assertThat(rig.engine.stats().diskBytes()).isLessThan(4 << 20);
    }
  }

  @Test
  void whatWasSpilledBeforeACrashDoesNotMixWithTheReplay() throws IOException {
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST)) {
      TxId full = fillAsEarlierRelease(rig);
      deleteAll(rig);
      try (Rig crashed = new Rig(rig.filesOnDisk(temp.resolve("crashed")), Rig.SMALLEST)) {
        assertThat(crashed.engine.position()).isEqualTo(full);
        crashed.engine.close();
        try (Database files = new Database(crashed.folder.resolve("db"), 32 << 20)) {
          byte[] after = Longs.toByteArray(full.seqno() + 1);
          List<byte[]> left = new ArrayList<>();
          files.live().scan(Column.UNDO, after, new byte[] {127}, false, (key, _) -> left.add(key));
          assertThat(left).isEmpty();
        }
      }
    }
  }

  @Test
  void historyThatIsWrittenAgainAfterACrashOutlastsTheRemovalOfTheFirstTry() throws IOException {
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST)) {
      TxId full = fillAsEarlierRelease(rig);
      deleteAll(rig);

      try (Rig crashed = new Rig(rig.filesOnDisk(temp.resolve("crashed")), Rig.SMALLEST)) {
        var replay = new BatchWriter();
        replay.begin(1, full.seqno() + 1, 0);
        replay.write(Rig.key(DETAILS, "k3"), null);
        replay.endTransaction();
        crashed.engine.apply(List.of(replay.seal()));
        crashed.settle();
        crashed.restart();

        assertThat(crashed.read(full, DETAILS, "k3"))
            .isEqualTo(rig.read(full, DETAILS, "k3"))
            .isNotNull();
      }
    }
  }

  @Test
  void historyThatIsLargerThanItsBudgetIsGivenUpAndNotWritten() {
    try (Rig rig =
        new Rig(temp.resolve("state"), Rig.SMALLEST.withHistory(Duration.ofHours(1), 3 << 20))) {
      TxId full = fillAsEarlierRelease(rig);
      long before = rig.engine.stats().diskBytes();
      TxId empty = deleteAll(rig);

      assertThat(rig.engine.stats().diskBytes() - before).isLessThan(4 << 20);
      assertThatThrownBy(() -> rig.read(full, DETAILS, "k1"))
          .hasMessageContaining("no longer kept");
      assertThat(rig.engine.oldest()).isEqualTo(empty);
      rig.pass(Duration.ZERO);
      rig.restart();
      assertThat(rig.engine.oldest()).isEqualTo(empty);
      assertThat(rig.engine.stats().historyBytes()).isLessThan(1 << 20);
    }
  }

  private static TxId fill(Rig rig) {
    return fill(rig, rig::commit);
  }

  /** The history cannot point to these values, and so has to copy them. */
  private static TxId fillAsEarlierRelease(Rig rig) {
    var _ = fill(rig, rig::prepare);
    return rig.flushAsEarlierRelease();
  }

  private static TxId fill(Rig rig, Consumer<Consumer<BatchWriter>> commit) {
    Random random = new Random(1);
    for (int i = 0; i < 41; i++) {
      byte[] key = Rig.key(DETAILS, "k" + i % 40);
      byte[] value = new byte[200_000];
      random.nextBytes(value);
      commit.accept(writer -> writer.write(key, value));
    }
    return rig.model.position();
  }

  private static TxId deleteAll(Rig rig) {
    return rig.commit(
        writer ->
            IntStream.range(0, 40).forEach(i -> writer.write(Rig.key(DETAILS, "k" + i), null)));
  }

  private static void assertReadsAsTheModel(Rig rig, List<TxId> versions) {
    for (TxId version : versions) {
      try (View view = rig.engine.viewAt(version);
          View model = rig.model.viewAt(version)) {
        byte[] key = Rig.key(DETAILS, "k3");
        assertThat(Rig.rows(view, DETAILS.start(), DETAILS.end()))
            .isEqualTo(Rig.rows(model, DETAILS.start(), DETAILS.end()));
        assertThat(view.get(key)).isEqualTo(model.get(key));
        assertThat(view.revisions(key, 9)).isEqualTo(model.revisions(key, 9));
      }
    }
  }

  /** Has no model beside the engine, as that would keep every value on the heap. */
  static final class Child {
    private static final int VALUES = 640;

    private final RocksEngine engine;
    private final List<TxBatch> batches = new ArrayList<>();

    private Child(RocksEngine engine) {
      this.engine = engine;
    }

    public static void main(String[] arguments) {
      try (RocksEngine engine = RocksEngine.open(Path.of(arguments[0], "state"), Rig.SMALLEST)) {
        Child child = new Child(engine);
        switch (arguments[1]) {
          case "one delete of all" -> child.purge(VALUES);
          case "many deletes" -> child.purge(1);
          case "many tables" -> child.writeToManyTables();
          default -> child.writeUnderALongName();
        }
      }
    }

    private void purge(int keysEach) {
      for (int i = 0; i < VALUES; i++) {
        byte[] key = keyOf(i);
        add(writer -> writer.write(key, new byte[1 << 20]));
        apply();
      }
      TxId full = engine.position();
      for (List<Integer> keys :
          Lists.partition(IntStream.range(0, VALUES).boxed().toList(), keysEach)) {
        add(writer -> keys.forEach(i -> writer.write(keyOf(i), null)));
      }
      apply();
      engine.flush();
      try (View past = engine.viewAt(full);
          View present = engine.view()) {
        for (int i = 0; i < VALUES; i += 37) {
          assertThat(past.get(keyOf(i)).value()).hasSize(1 << 20);
          assertThat(present.get(keyOf(i))).isNull();
        }
        var all = ScanRange.forward(DETAILS.start(), DETAILS.end());
        assertThat(Rig.rows(past, all, 1)).hasSize(1);
      }
    }

    private static byte[] keyOf(int number) {
      return Rig.key(number % 4 == 0 ? Rig.BALANCES : DETAILS, "k" + number);
    }

    private void writeToManyTables() {
      for (int large = 0; large < 100; large++) {
        int chosen = large;
        add(
            writer -> {
              for (int table = 0; table < 100; table++) {
                byte[] key = Rig.key(new Space(Family.LARGE, "t" + table), "k" + chosen);
                writer.write(key, new byte[table == chosen ? 900_000 : 1]);
              }
            });
        apply();
      }
    }

    private void writeUnderALongName() {
      Space space = new Space(Family.SMALL, "t".repeat(64) + "/" + "i".repeat(64));
      for (int i = 0; i < 2000; i++) {
        add(
            writer ->
                IntStream.range(0, 256)
                    .forEach(
                        key ->
                            writer.write(
                                space.key(Bytes.wrap(new byte[] {(byte) key})), new byte[0])));
      }
      apply();
    }

    private void add(Consumer<BatchWriter> writes) {
      BatchWriter writer = new BatchWriter();
      writer.begin(1, engine.position().seqno() + batches.size() + 1, 0);
      writes.accept(writer);
      writer.endTransaction();
      batches.add(writer.seal());
    }

    private void apply() {
      engine.apply(batches);
      batches.clear();
    }
  }
}
