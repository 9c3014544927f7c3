package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import io.tidemark.store.history.StateDigest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random writes, merges, reclaiming and restarts must leave the same answers as the model's. */
class RocksModelTest {
  @TempDir Path folder;

  private final List<TxId> versions = new ArrayList<>(List.of(TxId.ZERO));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyKeptVersionReadsAsInTheModel(long seed) {
    Random random = new Random(seed);
    int keys = seed % 2 == 0 ? 12 : 1500;
    var options = Rig.SMALLEST.withHistory(Duration.ofMinutes(2), 1 << 30);
    try (Rig rig = new Rig(folder, options)) {
      for (int step = 0; step < 120; step++) {
        List<TxBatch> batches = new ArrayList<>();
        for (int i = 1 + random.nextInt(60); i > 0; i--) {
          batches.add(rig.prepare(writer -> writeSome(rig, writer, random, keys)));
          versions.add(rig.model.position());
        }
        rig.engine.apply(batches);
        switch (random.nextInt(20)) {
          case 0 -> rig.restart();
          case 1, 2 -> rig.pass(Duration.ofSeconds(random.nextInt(60)));
          case 3 -> rig.term++;
          case 4 -> skipAhead(rig);
          default -> rig.nowMillis += random.nextInt(3000);
        }
        compare(rig, rig.engine.position(), random, keys);
        long oldest = rig.engine.oldest().seqno();
        List<TxId> kept = versions.stream().filter(id -> id.seqno() >= oldest).toList();
        compare(rig, kept.get(random.nextInt(kept.size())), random, keys);
      }
      assertThat(rig.engine.oldest()).isGreaterThan(TxId.ZERO);
    }
  }

  @Test
  void valuesOfEveryAgeAreFoundAcrossHundredsOfRuns() {
    Random random = new Random(5);
    try (Rig rig = new Rig(folder, Rig.SMALLEST.withHistory(Duration.ofDays(1), 1 << 30))) {
      for (int run = 0; run < 600; run++) {
        for (int i = 0; i < 2; i++) {
          // From a few keys that change in every run to many that change once in hundreds.
          int keys = 1 << (1 + random.nextInt(9));
          versions.add(rig.commit(writer -> writeSome(rig, writer, random, keys)));
        }
        rig.nowMillis += 11_000;
        rig.engine.maintain();
      }
      rig.restart();
      for (int i = 0; i < versions.size(); i += 23) {
        compare(rig, versions.get(i), random, 512);
      }
    }
  }

  /** Ages every value, so that the next writes carry their priors. */
  private static void skipAhead(Rig rig) {
    TxBatch idle = new TxBatch(rig.term, rig.model.position().seqno() + 1, 5000, new byte[0]);
    rig.model.apply(List.of(idle));
    rig.engine.apply(List.of(idle));
  }

  private static void writeSome(Rig rig, BatchWriter writer, Random random, int keys) {
    Set<Bytes> written = new HashSet<>();
    for (int i = random.nextInt(12); i > 0; i--) {
      byte[] key = anyKey(random, keys);
      if (!written.add(Bytes.wrap(key))) {
        continue;
      }
      byte[] value = null;
      // One table never sees a delete, because readers treat such tables differently.
      if (random.nextInt(5) > 0 || Rig.BALANCES.contains(key)) {
        value = new byte[random.nextInt(random.nextInt(10) == 0 ? 2000 : 12)];
        for (int at = 0; at < value.length; at++) {
          value[at] = (byte) random.nextInt(2);
        }
      }
      if (random.nextBoolean()) {
        writer.write(key, value);
      } else {
        writer.replace(key, value, rig.model.view().get(key));
      }
    }
  }

  private static byte[] anyKey(Random random, int keys) {
    int number = random.nextInt(keys);
    String owner = List.of("a/", "a0", "b/", "b/c/", "").get(number % 5);
    Space space = Rig.SPACES.get(random.nextInt(Rig.SPACES.size()));
    return Rig.key(space, number < 5 ? owner : owner + number);
  }

  private static void compare(Rig rig, TxId version, Random random, int keys) {
    try (View real = rig.engine.viewAt(version);
        View model = rig.model.viewAt(version)) {
      var forBatch = new Random(version.seqno());
      byte[][] batch =
          Stream.generate(() -> anyKey(forBatch, keys)).limit(40).toArray(byte[][]::new);
      assertThat(real.getAll(batch)).isEqualTo(model.getAll(batch));
      for (int i = 0; i < 20; i++) {
        byte[] key = anyKey(random, keys);
        assertThat(real.get(key))
            .as("%s at %s", Bytes.wrap(key), version)
            .isEqualTo(model.get(key));
        List<Revision> all = model.revisions(key, 5);
        List<Revision> kept = real.revisions(key, 5);
        long oldest = rig.engine.oldest().seqno();
        assertThat(kept).isEqualTo(all.subList(0, kept.size()));
        assertThat(all.subList(kept.size(), all.size()))
            .allMatch(revision -> revision.version().seqno() <= oldest);
      }
      byte[] from = anyKey(random, keys);
      byte[] to = Space.ofKey(from).end();
      assertThat(Rig.rows(real, from, to)).isEqualTo(Rig.rows(model, from, to));
      for (ScanRange back :
          List.of(
              new ScanRange(from, to, true),
              new ScanRange(Space.ofKey(from).start(), from, true))) {
        assertThat(Rig.rows(real, back, 2000)).isEqualTo(Rig.rows(model, back, 2000));
      }
      assertThat(StateDigest.of(real)).isEqualTo(StateDigest.of(model));
    }
  }
}
