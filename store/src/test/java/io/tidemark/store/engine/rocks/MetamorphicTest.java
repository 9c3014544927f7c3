package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RequestId;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.rocks.read.Shortcut;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The same operations give the same answers whichever shortcuts are on, however much memory there
 * is, and whenever the store drains, flushes, compacts or restarts. The answers to compare with
 * come from the engine that keeps everything in one sorted map.
 */
class MetamorphicTest {
  private static final int STEPS = 100;
  private static final int KEYS = 3000;

  /** All that may differ between two runs of one seed. */
  record Tuning(
      Set<Shortcut> shortcuts, long memoryBytes, int generationWrites, long scheduleSeed) {}

  @TempDir Path temp;

  static Stream<Arguments> tunings() {
    List<Set<Shortcut>> sets = new ArrayList<>(List.of(Shortcut.ALL, Set.of()));
    for (Shortcut off : Shortcut.values()) {
      sets.add(Sets.difference(Shortcut.ALL, Set.of(off)));
    }
    sets.add(Shortcut.ALL);
    return IntStream.range(0, sets.size())
        .mapToObj(
            i ->
                Arguments.of(
                    i % 2,
                    new Tuning(sets.get(i), (i % 3 == 2 ? 256L : 32L) << 20, 1 << (4 + i), i)));
  }

  @ParameterizedTest
  @MethodSource("tunings")
  void theAnswersDoNotDependOnTheTuning(long seed, Tuning tuning) {
    Store reference = new Store(new MemoryEngine(), WindowLimits.defaults());
    EngineOptions options =
        Rig.SMALLEST.withMemoryBytes(tuning.memoryBytes).withHistory(Duration.ofDays(1), 1 << 30);
    WindowLimits limits = new WindowLimits(1 << 30, 1 << 30, tuning.generationWrites);
    Random operations = new Random(seed);
    Random schedule = new Random(tuning.scheduleSeed);
    List<TxId> versions = new ArrayList<>();
    long term = 1;
    try (Rig rig = new Rig(temp, options, tuning.shortcuts)) {
      Store tuned = new Store(rig.engine, limits);
      for (int step = 0; step < STEPS; step++) {
        for (int i = operations.nextInt(4); i >= 0; i--) {
          TxBatch batch = nextBatch(reference, term, operations, schedule);
          reference.apply(batch);
          tuned.apply(batch);
          versions.add(batch.last());
        }
        switch (operations.nextInt(8)) {
          case 0 -> {
            TxId kept = reference.committed();
            reference.rollbackTo(kept);
            tuned.rollbackTo(kept);
            versions.removeIf(version -> version.seqno() > kept.seqno());
            term++;
          }
          case 1, 2 -> {}
          default -> {
            reference.commit(reference.head());
            tuned.commit(tuned.head());
          }
        }
        int upkeep = schedule.nextInt(30);
        if (upkeep < 22) {
          tuned.drain();
        }
        if (upkeep < 4) {
          rig.pass(Duration.ofSeconds(1));
        } else if (upkeep == 4) {
          rig.settle();
        } else if (upkeep == 5 && tuned.drained().equals(tuned.head())) {
          rig.restart();
          tuned = new Store(rig.engine, limits);
        }
        assertSameAnswers(tuned, reference, reference.head(), operations);
        assertSameRequests(tuned, reference);
        if (!versions.isEmpty()) {
          assertSameAnswers(
              tuned, reference, versions.get(operations.nextInt(versions.size())), operations);
        }
      }
    }
  }

  /** One transaction: scattered writes, or a stretch of keys put or deleted. */
  private static TxBatch nextBatch(Store reference, long term, Random operations, Random schedule) {
    Space space = anySpace(operations);
    int kind = operations.nextInt(10);
    int first = operations.nextInt(KEYS);
    int count = kind < 5 ? operations.nextInt(10) : operations.nextInt(kind < 7 ? 600 : 2000);
    Set<Integer> keys = new LinkedHashSet<>();
    for (int i = 0; i < count; i++) {
      keys.add(kind < 5 ? anyKey(operations) : (first + i) % KEYS);
    }
    BatchWriter writer = new BatchWriter();
    writer.begin(term, reference.head().seqno() + 1, 0);
    try (Snapshot before = reference.snapshot()) {
      for (int number : keys) {
        byte[] key = space.key(keyOf(number));
        byte[] value = null;
        if (kind < 7 && operations.nextInt(8) > 0) {
          value =
              new byte
                  [operations.nextInt(kind == 0 ? 40_000 : operations.nextInt(20) == 0 ? 900 : 12)];
          Arrays.fill(value, (byte) operations.nextInt());
        }
        if (schedule.nextBoolean()) {
          writer.write(key, value);
        } else {
          writer.replace(key, value, before.read(new StoredKey(key)));
        }
      }
    }
    requestKeys(reference.head().seqno() + 1).forEach(key -> writer.insert(key, new byte[1]));
    writer.endTransaction();
    return writer.seal();
  }

  /** A dated ID, an undated one and one of release 0.1.0, none of which rise with the number. */
  private static List<byte[]> requestKeys(long seqno) {
    String caller = "bank-" + seqno % 3;
    long number = seqno * 389 % 1009;
    Bytes undated = Bytes.utf8("id-" + number);
    return List.of(
        RequestKeys.of(caller, RequestId.pack(RequestId.uuid7(number, 0, 0))),
        RequestKeys.of(caller, RequestId.pack(undated)),
        RequestKeys.frozen(caller, undated));
  }

  /** An ID that is wrongly found absent would pay twice. */
  private static void assertSameRequests(Store tuned, Store reference) {
    try (Snapshot actual = tuned.snapshot();
        Snapshot expected = reference.snapshot()) {
      for (long seqno = 1; seqno < reference.head().seqno() + 10; seqno++) {
        for (byte[] key : requestKeys(seqno)) {
          assertThat(actual.read(new StoredKey(key)) != null)
              .as("a request ID of transaction %d", seqno)
              .isEqualTo(expected.read(new StoredKey(key)) != null);
        }
      }
    }
  }

  private static void assertSameAnswers(
      Store tuned, Store reference, TxId version, Random operations) {
    try (Snapshot actual = tuned.snapshotAt(version);
        Snapshot expected = reference.snapshotAt(version)) {
      for (int i = 0; i < 12; i++) {
        Space space = anySpace(operations);
        Table table = Table.of(space.name(), Table.Layout.valueOf(space.family().name()));
        Bytes key = keyOf(anyKey(operations));
        KeyRange range =
            operations.nextBoolean() ? KeyRange.ALL : new KeyRange(key, keyOf(anyKey(operations)));
        int limit = 1 << operations.nextInt(10);
        String what = "%s at %s, %s of %s".formatted(space, version, limit, range);

        assertThat(actual.row(table, key)).as(what).isEqualTo(expected.row(table, key));
        assertThat(actual.scan(table, range, limit))
            .as(what)
            .isEqualTo(expected.scan(table, range, limit));
        assertThat(actual.revisions(table, key, limit))
            .as(what)
            .isEqualTo(expected.revisions(table, key, limit));
      }
    }
  }

  private static Space anySpace(Random random) {
    return Rig.SPACES.get(random.nextInt(Rig.SPACES.size()));
  }

  private static int anyKey(Random random) {
    return random.nextInt(random.nextBoolean() ? 5 : KEYS);
  }

  /** Under three owners, with zero bytes, and some a prefix of others. */
  private static Bytes keyOf(int number) {
    return Bytes.utf8(number / 1000 + "/")
        .concat(Bytes.ofLong(number / 2))
        .concat(Bytes.wrap(new byte[number % 2]));
  }
}
