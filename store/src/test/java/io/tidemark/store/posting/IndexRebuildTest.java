package io.tidemark.store.posting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rebuild holds in memory, and does in one step, does not grow with the transactions. */
class IndexRebuildTest {
  private static final Table SALES = Table.of("sales", Table.Layout.RECORD);
  private static final Bytes TILL = Bytes.utf8("till/");

  private record Tills(List<Bytes> listedUnder) implements Application, RecordIndexer {
    @Override
    public String name() {
      return "tills";
    }

    @Override
    public List<Table> tables() {
      return List.of(SALES);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of();
    }

    @Override
    public int version() {
      return 1;
    }

    @Override
    public void index(Table table, Bytes key, Bytes value, Postings postings) {
      listedUnder.forEach(each -> postings.list(each, 1));
    }
  }

  private record Rebuilt(int steps, int files, int rows) {}

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFullRunIsWrittenOutAfterAnyTransaction(boolean fromRecordFiles) throws IOException {
    try (Rig rig = history(fromRecordFiles, 10, 1000, 1)) {
      assertThat(rebuild(rig, TILL, 2000)).isEqualTo(new Rebuilt(1, 5, 10_000));
    }
  }

  @Test
  void longKeysFillARunSooner() throws IOException {
    try (Rig rig = history(true, 3, 40_000, 1)) {
      Rebuilt rebuilt = rebuild(rig, Bytes.utf8("k".repeat(RecordIndexer.KEY_BYTES)), 480_000);

      assertThat(rebuilt).isEqualTo(new Rebuilt(1, 1, 120_000));
    }
  }

  @Test
  void aStepEndsAfterSoManyBytesOfRowsAndTheNextGoesOnFromThere() throws IOException {
    try (Rig rig = history(true, 10, 7, 1 << 20)) {
      assertThat(rebuild(rig, TILL, 2000)).isEqualTo(new Rebuilt(2, 0, 70));
    }
  }

  @Test
  void oneTransactionCannotFillTheHeapWithPostings() {
    List<Bytes> keys =
        IntStream.range(0, 200).mapToObj(key -> Bytes.utf8("%0255d".formatted(key))).toList();
    try (Rig rig = history(true, 1, 1000, 1)) {
      assertThatThrownBy(() -> rebuild(rig, keys, 2000))
          .hasMessageContaining("the size of a transaction's postings");
    }
  }

  /** Another table's rows end some files, and fill one whole period. */
  @Test
  void severalThreadsMakeAnIndexWithEveryRowOnceThatIsTakenUpAgain() throws IOException {
    var tills = new Tills(List.of(TILL));
    var other = Space.of(Table.of("other", Table.Layout.RECORD));
    var random = new Random(1);
    List<Long> sales = new ArrayList<>();
    List<RunFile> closing = new ArrayList<>();
    try (Rig rig = history(true, 0, 0, 0)) {
      for (int period = 1; period <= 12; period++) {
        for (int left = 70 + random.nextInt(100); left > 0; left--) {
          long seqno = rig.engine.position().seqno() + 1;
          boolean isSale = period != 7 && random.nextInt(3) == 0;
          byte[] key = (isSale ? Space.of(SALES) : other).key(RecordKey.of(TILL, seqno, 0));
          rig.commit(writer -> writer.insert(key, new byte[1]));
          sales.addAll(isSale ? List.of(seqno) : List.of());
        }
        var seal = new Horizon(period, 0, 0, 0, TxId.ZERO, 0, 0, 0, List.of());
        byte[] key = Space.of(Horizon.TABLE).key(Horizon.KEY);
        rig.commit(writer -> writer.write(key, Json.write(seal).array()));
      }
      rig.engine.flush();

      for (boolean isNew : new boolean[] {true, false}) {
        try (View state = rig.engine.view();
            var index =
                new ApplicationIndex(
                    tills, tills, folder.resolve("tills"), 25, state, closing::add)) {
          long begun = index.examined();
          int steps = 0;
          while (index.rebuildFrom(state, 3, 1)) {
            steps++;
          }

          assertThat(index.view(0, state.position().seqno()).rowsAfter(TILL, 0, 10_000))
              .map(RecordIndex.Place::seqno)
              .isEqualTo(sales);
          if (isNew) {
            assertThat(steps).as("two of three spans, and then one thread's").isEqualTo(3);
          } else {
            assertThat(begun).isGreaterThan(sales.get(sales.size() - 30));
          }
        }
      }
    }
    for (RunFile file : closing) {
      file.close();
    }
  }

  private Rig history(boolean isDated, int transactions, int rowsInEach, int valueBytes) {
    var rig = new Rig(folder.resolve("state"), Rig.SMALLEST);
    rig.isDated = isDated;
    for (int seqno = 1; seqno <= transactions; seqno++) {
      long stamp = seqno;
      var _ =
          rig.commit(
              writer -> {
                for (int row = 0; row < rowsInEach; row++) {
                  Bytes key = RecordKey.of(TILL, stamp, row);
                  writer.insert(Space.of(SALES).key(key), new byte[valueBytes]);
                }
              });
    }
    var _ = rig.engine.flush();
    return rig;
  }

  private Rebuilt rebuild(Rig rig, Bytes listedUnder, int postingsInRun) throws IOException {
    return rebuild(rig, List.of(listedUnder), postingsInRun);
  }

  private Rebuilt rebuild(Rig rig, List<Bytes> listedUnder, int postingsInRun) throws IOException {
    var tills = new Tills(listedUnder);
    List<RunFile> files = new ArrayList<>();
    int steps = 0;
    int rows;
    try (View state = rig.engine.view();
        var index =
            new ApplicationIndex(
                tills, tills, folder.resolve("tills"), postingsInRun, state, files::add)) {
      while (index.rebuildFrom(state)) {
        steps++;
      }
      rows =
          index
              .view(0, state.position().seqno())
              .rowsAfter(listedUnder.getFirst(), 0, 200_000)
              .size();
    }
    for (RunFile file : files) {
      file.close();
    }
    return new Rebuilt(steps, files.size(), rows);
  }
}
