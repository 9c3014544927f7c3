package io.tidemark.store.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.reflect.Reflection;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.split.SplitKeys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A state that is read in pieces, beside the same one in an engine that gives no estimates. */
class RowsTest {
  private static final int ROWS_IN_ROUND = 6000;
  private static final int ROUNDS = 3;
  private static final List<Family> FAMILIES = List.of(Family.SMALL, Family.LARGE, Family.RECORD);

  private static MemoryEngine model;
  private static RocksEngine engine;
  private static TxId past;

  /** Each round rewrites half of the last one's keys. The last round stays in memory. */
  @BeforeAll
  static void fill(@TempDir Path folder) {
    model = new MemoryEngine();
    engine = RocksEngine.open(folder, EngineOptions.DEFAULT.withMemoryBytes(256 << 20));
    var random = new Random(1);
    for (int round = 0; round < ROUNDS; round++) {
      past = engine.flush();
      var writer = new BatchWriter();
      writer.begin(1, past.seqno() + 1, System.currentTimeMillis());
      for (int row = 0; row < ROWS_IN_ROUND; row++) {
        int account = round * ROWS_IN_ROUND / 2 + row;
        Bytes name = Bytes.utf8("bank-" + account % 7 + "/" + account);
        for (Family family : FAMILIES) {
          byte[] value = new byte[random.nextInt(1600)];
          random.nextBytes(value);
          Bytes key =
              family == Family.RECORD ? RecordKey.of(name, past.seqno() + 1 + row, 0) : name;
          writer.write(new Space(family, "t").key(key), value);
        }
        writer.endTransaction();
      }
      List<TxBatch> batch = List.of(writer.seal());
      model.apply(batch);
      engine.apply(batch);
    }
  }

  @AfterAll
  static void close() {
    engine.close();
    model = null;
  }

  @Test
  void aDigestInPartsHasEachAppendedRowOnceButForTheOmittedSpans() {
    var engine = new MemoryEngine();
    var writer = new BatchWriter();
    writer.begin(1, 1, 0);
    for (long seqno = 1; seqno <= 12; seqno++) {
      Bytes key = RecordKey.of(Bytes.utf8("owner" + seqno % 3), seqno, 0);
      writer.insert(new Space(Family.RECORD, "r").key(key), new byte[1]);
      writer.endTransaction();
    }
    engine.apply(List.of(writer.seal()));
    var omitted =
        new Omissions(
            ImmutableRangeSet.copyOf(List.of(Range.openClosed(3L, 5L), Range.openClosed(8L, 9L))));

    List<Long> seqnos = new ArrayList<>();
    for (Bytes after = Bytes.EMPTY; after != null; ) {
      after = StateDigest.partOf(engine.view(), after, omitted, 1, () -> {}).last();
      Optional.ofNullable(after).map(RecordKey::seqno).ifPresent(seqnos::add);
    }

    assertThat(seqnos).containsExactly(3L, 1L, 2L, 6L, 7L, 8L, 12L, 10L, 11L);
  }

  @Test
  void piecesHoldEveryRowOnceAndInOrder() {
    List<StateSection> pieces = new CopyOnWriteArrayList<>();
    try (View view = watched(engine.view(), pieces::add)) {
      StateDigest digest = StateDigest.of(view);

      assertThat(digest).isEqualTo(StateDigest.of(model.view()));
      assertThat(digest.keys()).isEqualTo((2 + 2 + ROUNDS) * ROWS_IN_ROUND);
    }
    for (Family family : FAMILIES) {
      assertThat(pieces).filteredOn(piece -> piece.family() == family).hasSizeGreaterThan(4);
    }
  }

  @Test
  void partsOfAPastVersionEndAtTheSameRowsHoweverTheStateIsCut() {
    assertThat(partsOfThePast(engine)).hasSizeGreaterThan(4).isEqualTo(partsOfThePast(model));
  }

  @Test
  void aPieceThatCannotBeReadIsNeverSkipped() {
    Consumer<StateSection> failOnce =
        piece -> {
          if (Arrays.equals(piece.from(), new byte[] {Family.LARGE.code()})) {
            throw new IllegalStateException("a bad sector");
          }
        };
    try (View view = watched(engine.view(), failOnce);
        var rows = new Rows(view, Bytes.EMPTY, true, Long.MAX_VALUE)) {
      assertThatThrownBy(() -> readToTheEnd(rows)).hasMessage("a bad sector");
      assertThatThrownBy(() -> readToTheEnd(rows)).hasMessage("a bad sector");
    }
  }

  @Test
  void cutsAreEvenAmongKeysThatShareLongPrefixesOrEndInExtremeBytes() {
    var random = new Random(2);
    byte[] digits = {0, 1, 'a', (byte) 0xFE, (byte) 0xFF};
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    while (keys.size() < 3000) {
      byte[] key = new byte[40 + random.nextInt(8)];
      Arrays.fill(key, 1, 40, (byte) ('a' + random.nextInt(3)));
      for (int at = 40; at < key.length; at++) {
        key[at] = digits[random.nextInt(digits.length)];
      }
      keys.add(key);
    }
    List<Integer> sizes = new ArrayList<>();

    var rest = new StateSection(new byte[1], new byte[] {0, (byte) 0xFF}, 0, 0);
    while (!rest.range().isEmpty()) {
      byte[] cut = SplitKeys.find(rest, 90, part -> keys.subSet(part.from(), part.to()).size());
      sizes.add(keys.subSet(rest.from(), cut).size());
      rest = rest.startingAt(cut);
    }

    assertThat(sizes.removeLast()).isLessThanOrEqualTo(135);
    assertThat(sizes).isNotEmpty().allMatch(size -> size >= 60 && size <= 135);
  }

  private static void readToTheEnd(Rows rows) {
    var row = new ByteWriter(4096);
    while (rows.appendNext(row)) {
      row.truncate(0);
    }
  }

  private static List<StateDigest.Part> partsOfThePast(Engine of) {
    List<StateDigest.Part> parts = new ArrayList<>();
    try (View view = of.viewAt(past)) {
      for (Bytes after = Bytes.EMPTY; after != null; after = parts.getLast().last()) {
        parts.add(StateDigest.partOf(view, after, Omissions.NONE, 5_000_000, () -> {}));
      }
    }
    return parts;
  }

  /** The same view, which shows each piece to a watcher before it is read. */
  private static View watched(View view, Consumer<StateSection> watcher) {
    return Reflection.newProxy(
        View.class,
        (_, method, arguments) -> {
          if (method.getName().equals("scanOnce")) {
            watcher.accept((StateSection) arguments[0]);
          }
          return method.invoke(view, arguments);
        });
  }
}
