package io.tidemark.store.period;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.rocks.Rig;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummariserTest {
  private static final Table SUMMED = Table.of("summed", Table.Layout.RECORD);
  private static final Table BROKEN = Table.of("broken", Table.Layout.RECORD);

  private Engine engine = new MemoryEngine();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {100, 1 << 20})
  void eachPeriodGetsTheHashOfItsRowsInCommitOrderAndItsTotals(int mostStretchRows) {
    List<Summary> expected = List.of(period(0, 3000), period(1, 0), period(2, 40));
    var summariser = new Summariser(mostStretchRows);

    for (Summary summary : expected) {
      Summariser.Step step;
      do {
        step = step(summariser);
      } while (step instanceof Summariser.Step.Busy);
      assertThat(step(summariser)).as("until it is stored").isEqualTo(step);
      var write = (Operation.ServerWrite) ((Summariser.Step.Done) step).write();
      var put = (Mutation.Put) write.mutations().getFirst();
      assertThat(Summary.decode(put.value())).isEqualTo(summary);
      put(Summary.TABLE, put.key(), put.value());
    }
    assertThat(step(summariser)).isInstanceOf(Summariser.Step.Idle.class);
  }

  @Test
  void theRecordsFilesGiveTheSameSummaries(@TempDir Path folder) {
    try (var onDisk = RocksEngine.open(folder, Rig.SMALLEST)) {
      engine = onDisk;
      eachPeriodGetsTheHashOfItsRowsInCommitOrderAndItsTotals(1 << 20);
    }
  }

  @Test
  void aNodeThatLacksTheApplicationMakesNoSummaryUntilItHasIt() {
    Summary expected = period(0, 40);
    var summariser = new Summariser();
    var lacking = new Catalog.Builder();
    lacking.withholdTable(SUMMED.name(), "this node lacks version 2");

    try (Snapshot state = Snapshot.of(engine.view())) {
      assertThatThrownBy(() -> summariser.step(state, lacking.build()))
          .hasMessageContaining("lacks version 2");
    }

    var write = (Operation.ServerWrite) ((Summariser.Step.Done) step(summariser)).write();
    assertThat(Summary.decode(((Mutation.Put) write.mutations().getFirst()).value()))
        .isEqualTo(expected);
  }

  private Summariser.Step step(Summariser summariser) {
    try (Snapshot state = Snapshot.of(engine.view())) {
      return summariser.step(state, Catalog.of(List.of(new Sums())));
    }
  }

  /** Writes and seals a period, and returns what its summary should be. */
  private Summary period(long number, int transactions) {
    var hash = new RecordHash();
    Map<String, Long> rows = new TreeMap<>();
    Map<String, Map<String, Long>> totals = new TreeMap<>();
    for (int i = 0; i < transactions; i++) {
      var id = new TxId(1, engine.position().seqno() + 1);
      commit(
          writer -> {
            for (int n = 0; n < 3; n++) {
              Table table = random.nextInt(4) == 0 ? BROKEN : SUMMED;
              String owner = "owner-" + random.nextInt(7);
              Bytes key = RecordKey.of(Bytes.utf8(owner), id.seqno(), n);
              long amount = random.nextLong();
              writer.insert(Space.of(table).key(key), Bytes.ofLong(amount).array());
              hash.add(table.name(), new Row(key, Bytes.ofLong(amount), id));
              rows.merge(table.name(), 1L, Long::sum);
              if (table.equals(SUMMED)) {
                totals
                    .computeIfAbsent("summed", _ -> new TreeMap<>())
                    .merge(owner, amount, Long::sum);
              }
            }
          });
    }
    TxId last = engine.position();
    put(Period.TABLE, Period.key(number), Json.write(new Period(number, last, 0)));
    put(
        Horizon.TABLE,
        Horizon.KEY,
        Json.write(new Horizon(number + 1, 0, 0, 0, TxId.ZERO, 0, 0, 0, List.of())));
    return new Summary(number, last, hash.finish(), rows, totals);
  }

  private void put(Table table, Bytes key, Bytes value) {
    commit(writer -> writer.write(Space.of(table).key(key), value.array()));
  }

  private void commit(Consumer<BatchWriter> writes) {
    var writer = new BatchWriter();
    writer.beginDated(1, engine.position().seqno() + 1, 1, false);
    writes.accept(writer);
    writer.endTransaction();
    engine.apply(List.of(writer.seal()));
  }

  private static final class Sums implements Application {
    @Override
    public String name() {
      return "sums";
    }

    @Override
    public List<Table> tables() {
      return List.of(SUMMED, BROKEN);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of();
    }

    @Override
    public void total(Table table, Row row, ObjLongConsumer<String> totals) {
      if (table.equals(BROKEN)) {
        throw new IllegalStateException("a bug in the application");
      }
      totals.accept(RecordKey.owner(row.key()).asUtf8(), row.value().asLong());
    }
  }
}
