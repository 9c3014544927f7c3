package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.undo.UndoBlock;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each step of a job fails in turn. The files of values then wane, so that the next try writes the
 * history otherwise. Every version must read as in the model, before and after that try.
 */
class RepeatedStepsTest {
  private static final Space DETAILS = Rig.SPACES.get(2);
  private static final int KEYS = 100;

  /** A flush includes the ingestion of its tables. */
  enum Job {
    FLUSH,
    SPILL,
    MOVE
  }

  @TempDir Path temp;
  private final Random random = new Random(1);
  private final List<TxId> versions = new ArrayList<>();
  private Rig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @EnumSource
  void aJobLeavesNothingOfATryThatFailedAtAnyCallOfRocksDb(Job job) throws IOException {
    int step = 1;
    for (Runnable work = begin(job); failsAtCall(step, work); work = begin(job)) {
      repeat(work);
      rig.close();
      step++;
    }
    assertThat(step).isGreaterThan(5);
  }

  @ParameterizedTest
  @CsvSource({
    "FLUSH, staged-3-small",
    "FLUSH, staged-3-large",
    "FLUSH, staged-3-undo0",
    "FLUSH, values-000002.blob",
    "FLUSH, staged-link",
    "SPILL, spilled-undo3",
    "MOVE, values-000003.blob"
  })
  void aJobLeavesNothingOfATryThatCouldNotMakeAFile(Job job, String file) throws IOException {
    Runnable work = begin(job);
    Path obstacle = rig.folder.resolve("db").resolve(file);
    Files.createDirectories(obstacle.resolve("occupied"));
    assertThatThrownBy(work::run).isInstanceOf(EngineException.class);
    Trees.delete(obstacle);
    repeat(work);
  }

  @Test
  void staleBlocksOfTheEarlierReleaseReadRightlyEvenOnceTheirValuesHaveMoved() throws IOException {
    Runnable flush = begin(Job.FLUSH);
    for (int step = 1; blocks().isEmpty(); step++) {
      assertThat(failsAtCall(step, flush)).isTrue();
    }
    Map<Bytes, byte[]> stale = blocks();
    letAllFilesWane();
    flush.run();
    stale.keySet().removeAll(blocks().keySet());
    assertThat(stale).isNotEmpty();
    UndoRun run = UndoRun.readAll(database().live()).getLast();
    database()
        .write(
            writes -> {
              stale.forEach(
                  (key, block) ->
                      writes.put(
                          Column.UNDO, key.array(), new ByteWriter(0).put(block, 0, block.length)));
              asLargeAndUnmeasured(run).put(writes);
            });

    rig.restart();
    assertReadsAsTheModel();
    letAllFilesWane();
    rig.settle();
    assertThat(rig.folder.resolve("db/values-000001.blob")).doesNotExist();
    assertReadsAsTheModel();
    rig.restart();
    assertReadsAsTheModel();
  }

  private static UndoRun asLargeAndUnmeasured(UndoRun run) {
    return new UndoRun(
        run.last(),
        run.span(),
        run.millis(),
        128 << 20,
        run.bandSpaces(),
        run.deletedSpaces(),
        true,
        OptionalInt.empty());
  }

  /** Opens a new state in which the job is due, and returns one try at it. */
  private Runnable begin(Job job) throws IOException {
    Trees.delete(temp.resolve("state"));
    versions.clear();
    rig = new Rig(temp.resolve("state"), Rig.SMALLEST.withHistory(Duration.ofHours(1), 1 << 30));
    rig.put(Rig.BALANCES, "first", "The first buffer ends early.");
    rig.engine.flush();
    rig.commit(
        writer -> IntStream.range(0, KEYS).forEach(key -> writer.write(key(key), anyValue())));
    // A batch carries only priors this old. They also lie in another band than later versions.
    rig.engine.apply(IntStream.range(0, 4200).mapToObj(_ -> rig.prepare(_ -> {})).toList());
    versions.add(rig.engine.flush());
    return switch (job) {
      case FLUSH -> {
        changeSlightly();
        yield rig.engine::flush;
      }
      case SPILL -> {
        var keys = IntStream.range(0, 6).mapToObj(i -> Rig.key(Rig.BALANCES, "k" + i)).toList();
        versions.add(rig.commit(w -> keys.forEach(key -> w.write(key, new byte[1_000_000]))));
        rig.engine.flush();
        TxBatch deletes = rig.prepare(writer -> keys.forEach(key -> writer.write(key, null)));
        yield () -> rig.engine.apply(List.of(deletes));
      }
      case MOVE -> {
        letAllFilesWane();
        changeSlightly();
        rig.engine.flush();
        yield rig.engine.state().collector()::finish;
      }
    };
  }

  /** The batches carry the priors, so a flush may copy each of them or point to it. */
  private void changeSlightly() {
    List<TxBatch> batches = new ArrayList<>();
    for (int round = 0; round < 24; round++) {
      // A busy key's history takes several records, which end elsewhere if its prior is a pointer.
      for (int number = 0; number < (round == 0 ? KEYS - 5 : 30); number += round == 0 ? 1 : 3) {
        byte[] key = key(number);
        Versioned before = rig.model.view().get(key);
        byte[] value = Arrays.copyOf(before.value(), before.value().length + 1);
        batches.add(rig.prepare(writer -> writer.replace(key, value, before)));
      }
      versions.add(rig.model.position());
    }
    batches.add(rig.prepare(writer -> writer.write(Rig.key(Rig.BALANCES, "first"), null)));
    rig.engine.apply(batches);
  }

  /** False if the work needs fewer calls than that. */
  private boolean failsAtCall(int number, Runnable work) {
    var calls = new AtomicInteger();
    Thread caller = Thread.currentThread();
    var full = new EngineException(EngineException.Kind.DISK_FULL, "the disk is full", null);
    database()
        .beforeEachCall(
            () -> {
              Thread thread = Thread.currentThread();
              if ((thread.equals(caller) || thread.getName().matches("(flush|upkeep-values)-.*"))
                  && calls.incrementAndGet() == number) {
                throw full;
              }
            });
    try {
      work.run();
    } catch (EngineException e) {
      assertThat(e).hasMessage(full.getMessage());
    } finally {
      database().beforeEachCall(() -> {});
    }
    return calls.get() >= number;
  }

  private void repeat(Runnable work) throws IOException {
    letAllFilesWane();
    assertReadsAsTheModel();
    work.run();
    assertReadsAsTheModel();
    rig.settle();
    assertThat(Trees.list(rig.folder.resolve("db")))
        .map(file -> file.getFileName().toString())
        .filteredOn(name -> name.startsWith("values-"))
        .containsExactlyInAnyOrderElementsOf(values().list().checksums().keySet());
    rig.restart();
    assertThat(rig.engine.position()).isEqualTo(rig.model.position());
    assertReadsAsTheModel();

    List<String> records = new ArrayList<>();
    for (byte[] bytes : blocks().values()) {
      for (UndoBlock block = new UndoBlock().open(bytes); block.next(); ) {
        records.add(Bytes.wrap(block.copyKey()) + " from " + block.firstSeqno());
      }
    }
    assertThat(records).isNotEmpty().doesNotHaveDuplicates();
  }

  private void assertReadsAsTheModel() {
    for (TxId version : versions) {
      try (View real = rig.engine.viewAt(version);
          View model = rig.model.viewAt(version)) {
        for (Space space : List.of(Rig.BALANCES, DETAILS)) {
          for (boolean isReverse : List.of(false, true)) {
            var range = new ScanRange(space.start(), space.end(), isReverse);
            assertThat(Rig.rows(real, range, 1000)).isEqualTo(Rig.rows(model, range, 1000));
          }
        }
        for (int number = 0; number < KEYS; number += 3) {
          byte[] key = key(number);
          assertThat(real.get(key)).isEqualTo(model.get(key));
          assertThat(real.revisions(key, 30)).isEqualTo(model.revisions(key, 30));
        }
      }
    }
    assertThat(rig.engine.damage()).isEmpty();
  }

  private Map<Bytes, byte[]> blocks() {
    Map<Bytes, byte[]> blocks = new TreeMap<>();
    database()
        .live()
        .scan(
            Column.UNDO,
            Longs.toByteArray(0),
            Longs.toByteArray(Long.MAX_VALUE),
            false,
            (key, block) -> blocks.put(Bytes.wrap(key), block) == null);
    return blocks;
  }

  private void letAllFilesWane() {
    values().list().files().values().forEach(values()::letWane);
  }

  private byte[] anyValue() {
    byte[] value = new byte[600 + random.nextInt(1400)];
    random.nextBytes(value);
    return value;
  }

  /** It is long, so that even records which only point fill several blocks. */
  private static byte[] key(int number) {
    return Rig.key(DETAILS, (100 + number) + "k".repeat(700));
  }

  private ValueFiles values() {
    return rig.engine.state().values();
  }

  private Database database() {
    return rig.engine.state().database();
  }
}
