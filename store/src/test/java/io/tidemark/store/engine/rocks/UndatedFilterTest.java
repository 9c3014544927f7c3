package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.RequestId;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.rocks.db.Tuning;
import io.tidemark.store.engine.rocks.undated.UndatedFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored ID that the filter proved absent would let its request run twice. */
class UndatedFilterTest {
  /** As many IDs as fill one half of the filter's memory. */
  private static final int HALF = (int) Tuning.undatedFilterBytes(Rig.SMALLEST.memoryBytes()) / 4;

  private static final int IDS_IN_BATCH = 20_000;

  @TempDir Path temp;
  private Rig rig;
  private String prefix = "id-";
  private volatile int stored;

  @BeforeEach
  void open() {
    rig = new Rig(temp.resolve("state"), Rig.SMALLEST);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void newIdsAreProvedAbsentWhenMemoryHoldsFewOfTheStoredOnesAndNoReaderEverMissesOne() {
    store(1);
    var isDone = new AtomicBoolean();
    var reader =
        CompletableFuture.runAsync(
            () -> {
              while (!isDone.get()) {
                byte[] key = keyOf(ThreadLocalRandom.current().nextInt(stored));
                assertThat(filter().provesAbsent(key)).isFalse();
              }
            });
    try {
      for (int folds = 0; folds < 4; folds++) {
        store(HALF);
        fold();
      }
    } finally {
      isDone.set(true);
    }
    reader.join();
    store(HALF / 4);
    assertKnowsEveryIdAndProvesNewOnes();

    rig.settle();
    rig.restart();
    filter().awaitWork();
    assertKnowsEveryIdAndProvesNewOnes();
  }

  @Test
  void idsThatAreNotYetFlushedStayKnownWhenAFoldFallsDue() {
    store(HALF - 2 * IDS_IN_BATCH);
    rig.engine.flush();
    store(2 * IDS_IN_BATCH);

    rig.engine.maintain();
    filter().awaitWork();

    assertKnowsEveryId();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost bits", "shifted lines", "cut short"})
  void aDamagedFileHidesNoIdAndIsMadeAgain(String damage) throws IOException {
    store(HALF);
    fold();
    rig.engine.close();
    byte[] bytes = Files.readAllBytes(file());
    switch (damage) {
      case "lost bits" -> IntStream.range(0, 5000).forEach(line -> bytes[64 * line + 7] = 0);
      case "shifted lines" -> System.arraycopy(bytes, 0, bytes, 64, 64 * 5000);
      default -> {}
    }
    Files.write(file(), damage.equals("cut short") ? Arrays.copyOf(bytes, 4096) : bytes);

    rig.restart();
    filter().awaitWork();
    assertKnowsEveryId();
    fold();

    assertKnowsEveryIdAndProvesNewOnes();
    assertThat(rig.engine.damage()).isEmpty();
  }

  @Test
  void theFileOfAnotherStateIsNotBelieved() throws IOException {
    store(HALF);
    fold();
    Path foreign = file();
    rig.close();
    rig = new Rig(temp.resolve("other"), Rig.SMALLEST);
    prefix = "other-";
    stored = 0;
    store(HALF);
    fold();
    rig.engine.close();

    Files.copy(foreign, file(), StandardCopyOption.REPLACE_EXISTING);
    rig.restart();
    filter().awaitWork();

    assertKnowsEveryId();
  }

  @Test
  void aFoldThatFailsLosesNothingAndIsTriedAgainAndACheckpointLeavesItsFileOut()
      throws IOException {
    Path obstacle = file().resolveSibling("undated-filter-next");
    Files.createDirectories(obstacle.resolve("occupied"));
    store(HALF);
    fold();
    store(1);
    assertThat(file()).doesNotExist();
    assertKnowsEveryId();

    MoreFiles.deleteRecursively(obstacle);
    fold();
    assertThat(file()).exists();
    assertKnowsEveryIdAndProvesNewOnes();

    rig.engine.checkpoint(temp.resolve("checkpoint"));
    rig.engine.replaceWith(temp.resolve("checkpoint"));
    assertThat(file()).doesNotExist();
    fold();
    assertKnowsEveryIdAndProvesNewOnes();
  }

  /** Stores at least so many more. */
  private void store(int count) {
    var writer = new BatchWriter();
    for (int next = stored, end = next + count; next < end; stored = next) {
      writer.begin(1, rig.engine.position().seqno() + 1, 0);
      for (int i = 0; i < IDS_IN_BATCH; i++) {
        writer.insert(keyOf(next++), new byte[1]);
      }
      writer.endTransaction();
      rig.engine.apply(List.of(writer.seal()));
    }
  }

  private void fold() {
    filter().awaitWork();
    rig.pass(Duration.ofMinutes(1));
    filter().awaitWork();
  }

  private void assertKnowsEveryId() {
    IntStream sample = IntStream.iterate(0, id -> id < stored, id -> id + 7);
    assertThat(sample.filter(id -> filter().provesAbsent(keyOf(id))).limit(5)).isEmpty();
  }

  private void assertKnowsEveryIdAndProvesNewOnes() {
    assertKnowsEveryId();
    assertThat(IntStream.range(-20_000, 0).filter(id -> filter().provesAbsent(keyOf(id))).count())
        .isGreaterThan(19_600);
  }

  private UndatedFilter filter() {
    return rig.engine.state().undated();
  }

  private Path file() {
    return rig.folder.resolve("db/undated-filter");
  }

  private byte[] keyOf(int id) {
    return RequestKeys.of("bank-" + (id & 7), RequestId.pack(Bytes.utf8(prefix + id)));
  }
}
