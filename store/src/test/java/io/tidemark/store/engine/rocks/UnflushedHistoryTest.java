package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** History lies in the write buffer's rows until a flush, and must read the same after it. */
class UnflushedHistoryTest {
  private static final Space DETAILS = Rig.SPACES.get(2);

  private final Random random = new Random(1);
  private final List<TxId> versions = new ArrayList<>();
  @TempDir Path folder;

  @Test
  void keysThatOneDrainChangesThousandsOfTimesHaveEveryVersion() {
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      drainChanges(rig, 6000);
      drainChanges(rig, 6000);

      assertAgreesBeforeAndAfterAFlush(rig);
    }
  }

  @Test
  void aDeleteOfMoreThanTheBufferHoldsKeepsTheVersionsBeforeAndAfterIt() {
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      for (int i = 0; i < 12; i++) {
        rig.put(DETAILS, "large" + i, Integer.toString(i % 10).repeat(500_000));
      }
      rig.engine.flush();
      for (int half = 0; half < 2; half++) {
        drainChanges(rig, 200);
        int last = 11 - half;
        versions.add(
            rig.commit(
                writer -> {
                  for (int i = last; i >= 0; i -= 2) {
                    writer.write(Rig.key(DETAILS, "large" + i), null);
                  }
                  writer.write(Rig.key(Rig.BALANCES, "k0"), new byte[3]);
                }));
      }
      drainChanges(rig, 200);

      assertAgreesBeforeAndAfterAFlush(rig);
    }
  }

  /** Applies transactions in one call. Each puts or deletes one of three keys in some table. */
  private void drainChanges(Rig rig, int count) {
    List<TxBatch> batches = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] key = Rig.key(Rig.SPACES.get(random.nextInt(4)), "k" + random.nextInt(3));
      byte[] value = new byte[random.nextInt(200)];
      random.nextBytes(value);
      batches.add(rig.prepare(writer -> writer.write(key, random.nextInt(5) == 0 ? null : value)));
      if (i % 50 == 49) {
        versions.add(batches.getLast().last());
      }
    }
    rig.engine.apply(batches);
  }

  private void assertAgreesBeforeAndAfterAFlush(Rig rig) {
    versions.forEach(version -> assertAgrees(rig, version));
    rig.restart();
    versions.forEach(version -> assertAgrees(rig, version));
  }

  private void assertAgrees(Rig rig, TxId version) {
    try (View actual = rig.engine.viewAt(version);
        View expected = rig.model.viewAt(version)) {
      for (Space space : Rig.SPACES) {
        var range = new ScanRange(space.start(), space.end(), random.nextBoolean());
        byte[] key = Rig.key(space, "k" + random.nextInt(3));
        assertThat(Rig.rows(actual, range, 99)).isEqualTo(Rig.rows(expected, range, 99));
        assertThat(actual.get(key)).isEqualTo(expected.get(key));
        assertThat(actual.revisions(key, 1000)).isEqualTo(expected.revisions(key, 1000));
      }
    }
  }
}
