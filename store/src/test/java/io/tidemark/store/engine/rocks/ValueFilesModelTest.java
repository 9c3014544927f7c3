package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.read.Shortcut;
import io.tidemark.store.engine.rocks.values.ValueFile;
import io.tidemark.store.engine.rocks.values.ValueList;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Large values are rewritten, and their files wane, move and go, among pins, held views, crashes
 * and copies of the state. Each run begins with a state of release 0.4.0. For more seeds, pass
 * {@code -Dtidemark.seeds=N}.
 */
class ValueFilesModelTest {
  private static final Space DETAILS = Rig.SPACES.get(2);
  private static final int KEYS = 300;
  private static final int EARLIER_STEPS = 12;
  private static final int STEPS = 160;

  @TempDir Path temp;
  private final List<TxBatch> log = new ArrayList<>();
  private final List<TxId> versions = new ArrayList<>(List.of(TxId.ZERO));
  private final List<View> heldViews = new ArrayList<>();
  private volatile long pinned = Long.MAX_VALUE;
  private Random random;
  private Rig rig;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("tidemark.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyKeptVersionReadsAsInTheModelWhileValuesMove(long seed) throws IOException {
    random = new Random(seed);
    var options = Rig.SMALLEST.withHistory(Duration.ofSeconds(seed % 3 * 20), 16 << 20);
    var shortcuts = EnumSet.copyOf(Shortcut.ALL);
    if (seed % 2 == 0) {
      shortcuts.remove(Shortcut.LARGE_VALUE_CACHE);
    }
    try (Rig opened = new Rig(temp.resolve("state"), options, shortcuts)) {
      rig = opened;
      rig.freeBytes = 4L << 30;
      for (int step = 0; step < EARLIER_STEPS; step++) {
        var _ = prepare(step);
        rig.flushAsEarlierRelease();
      }
      for (int step = EARLIER_STEPS; step < STEPS; step++) {
        rig.engine.holdHistory(() -> pinned);
        rig.engine.apply(prepare(step));
        disturb(step);
        compare();
      }
      assertThat(rig.engine.state().values().list().movedAt()).as("values moved").isPositive();
      assertOnlyLiveValuesStay();
    }
  }

  private List<TxBatch> prepare(int step) {
    List<TxBatch> batches = new ArrayList<>();
    for (int i = 1 + random.nextInt(12); i > 0; i--) {
      batches.add(rig.prepare(writer -> writeSome(writer, step)));
      versions.add(rig.model.position());
    }
    log.addAll(batches);
    return batches;
  }

  private void writeSome(BatchWriter writer, int step) {
    // The busy keys drift, so that files die in part.
    for (int number :
        IntStream.generate(() -> (step + random.nextInt(1 + random.nextInt(KEYS))) % KEYS)
            .limit(random.nextInt(6))
            .distinct()
            .toArray()) {
      byte[] key = key(number);
      Versioned before = rig.model.view().get(key);
      switch (random.nextInt(10)) {
        case 0 -> writer.write(key, null);
        case 1, 2 -> writer.replace(key, before == null ? anyValue() : nearly(before), before);
        case 3 -> writer.replace(key, random.nextBoolean() ? null : anyValue(), before);
        default -> writer.write(key, anyValue());
      }
    }
  }

  private byte[] anyValue() {
    int length =
        switch (random.nextInt(8)) {
          case 0 -> random.nextInt(20);
          case 1 -> 480 + random.nextInt(40);
          default -> random.nextInt(50_000);
        };
    byte[] value = new byte[length];
    random.nextBytes(value);
    Arrays.fill(value, 0, random.nextInt(3) == 0 ? length / 2 : 0, (byte) 7);
    return value;
  }

  private byte[] nearly(Versioned before) {
    byte[] value = Arrays.copyOf(before.value(), before.value().length + 1);
    value[value.length - 1] = (byte) random.nextInt();
    return value;
  }

  private void disturb(int step) throws IOException {
    rig.nowMillis += random.nextInt(2000);
    switch (random.nextInt(24)) {
      case 0 -> {
        closeViews();
        rig.restart();
      }
      case 1 -> crash(temp.resolve("left-" + step));
      case 2 -> {
        closeViews();
        Path copy = temp.resolve("copy-" + step);
        var _ = rig.engine.verifiedCheckpoint(copy, _ -> false);
        pinned = Long.MAX_VALUE;
        var _ = rig.engine.replaceWith(copy);
      }
      case 3 -> pinned = anyKeptVersion().seqno();
      case 4, 5 -> pinned = Long.MAX_VALUE;
      case 6 -> heldViews.add(rig.engine.view());
      case 7, 8 -> closeViews();
      case 9 -> rig.term++;
      case 10, 11, 12, 13 -> rig.engine.state().collector().finish();
      case 14, 15, 16 -> rig.engine.state().flusher().hurry();
      case 17, 18 -> rig.engine.maintain();
      default -> rig.pass(Duration.ofSeconds(random.nextInt(10)));
    }
  }

  /** Goes on from what a killed process would have left, and the log. */
  private void crash(Path left) throws IOException {
    closeViews();
    var _ = rig.filesOnDisk(left);
    rig.engine.close();
    Trees.delete(rig.folder);
    Files.move(left, rig.folder);
    rig.engine = rig.open();
    rig.engine.apply(log);
  }

  private void closeViews() {
    heldViews.forEach(View::close);
    heldViews.clear();
  }

  private TxId anyKeptVersion() {
    long oldest = rig.engine.oldest().seqno();
    List<TxId> kept = versions.stream().filter(id -> id.seqno() >= oldest).toList();
    return random.nextInt(3) == 0 ? kept.getFirst() : kept.get(random.nextInt(kept.size()));
  }

  private void compare() {
    for (TxId version : List.of(rig.engine.position(), anyKeptVersion())) {
      try (View real = rig.engine.viewAt(version)) {
        compare(real);
      }
    }
    heldViews.forEach(this::compare);
    assertThat(rig.engine.damage()).isEmpty();
  }

  private void compare(View real) {
    try (View model = rig.model.viewAt(real.position())) {
      for (int i = 0; i < 15; i++) {
        byte[] key = key(random.nextInt(KEYS));
        assertThat(real.get(key))
            .as("%s at %s", Bytes.wrap(key), real.position())
            .isEqualTo(model.get(key));
        if (real.position().seqno() >= rig.engine.oldest().seqno()) {
          compareRevisions(real.revisions(key, 3), model.revisions(key, 3));
        }
      }
      var range =
          random.nextBoolean()
              ? ScanRange.forward(key(random.nextInt(KEYS)), DETAILS.end())
              : new ScanRange(DETAILS.start(), key(random.nextInt(KEYS)), true);
      assertThat(Rig.rows(real, range, 40)).isEqualTo(Rig.rows(model, range, 40));
    }
  }

  private void compareRevisions(List<Revision> kept, List<Revision> all) {
    assertThat(kept).isEqualTo(all.subList(0, kept.size()));
    assertThat(all.subList(kept.size(), all.size()))
        .allMatch(revision -> revision.version().seqno() <= rig.engine.oldest().seqno());
  }

  /** The counts of dead bytes are exact, and once history has gone few are left. */
  private void assertOnlyLiveValuesStay() throws IOException {
    closeViews();
    pinned = Long.MAX_VALUE;
    rig.pass(Duration.ofHours(1));
    rig.settle();
    rig.settle();
    Map<Long, Long> live = new HashMap<>();
    OpenState state = rig.engine.state();
    state
        .database()
        .live()
        .scan(
            Column.LARGE,
            DETAILS.start(),
            DETAILS.end(),
            false,
            (_, stored) -> {
              ValuePlace place = ValuePlace.ofStored(stored);
              return place == null
                  || live.merge(place.file(), (long) place.frameBytes(), Long::sum) > 0;
            });
    ValueList list = state.values().list();
    for (ValueFile file : list.files().values()) {
      assertThat(file.liveFrameBytes())
          .as(file.name())
          .isEqualTo(live.getOrDefault(file.number(), 0L));
    }
    assertThat(list.deadBytes()).isLessThanOrEqualTo(Math.max(4 << 20, list.bytes() / 4));
    assertThat(Trees.list(rig.folder.resolve("db")))
        .map(file -> file.getFileName().toString())
        .filteredOn(name -> name.startsWith("values-"))
        .containsExactlyInAnyOrderElementsOf(list.checksums().keySet());
    try (View real = rig.engine.view()) {
      assertThat(Rig.rows(real, DETAILS.start(), DETAILS.end()))
          .isEqualTo(Rig.rows(rig.model.view(), DETAILS.start(), DETAILS.end()));
    }
  }

  private static byte[] key(int number) {
    return Rig.key(DETAILS, "k" + number);
  }
}
