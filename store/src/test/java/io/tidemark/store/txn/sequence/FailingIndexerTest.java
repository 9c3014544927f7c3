package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Store;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.posting.RecordIndexes;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailingIndexerTest {
  private static final Table SALES = Table.of("sales", Table.Layout.RECORD);

  private static final class Tills implements Application, RecordIndexer {
    boolean fails = true;
    RuntimeException failure = new IllegalStateException("a fault of the application");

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
    public RecordIndexer recordIndexer() {
      return this;
    }

    @Override
    public int version() {
      return 1;
    }

    @Override
    public void index(Table table, Bytes key, Bytes value, Postings postings) {
      if (fails) {
        throw failure;
      }
    }
  }

  private final Tills tills = new Tills();
  private final Leader leader = Leader.withDeclared(WindowLimits.defaults(), tills);
  private final MemoryEngine engine = new MemoryEngine();
  private final Store store = new Store(engine, WindowLimits.defaults());
  private long nanos;

  /** Otherwise a query that overran would be sent from node to node, and overrun on each. */
  @Test
  void anIndexWhoseCodeFailsIsNotBeingBuiltUntilItHasCaughtUpOnce(@TempDir Path folder) {
    var indexes = indexesOfOneSale(folder);
    try (indexes) {
      assertThat(indexes.isBuilding(tills)).as("not opened").isTrue();
      var _ = indexes.step();
      assertThat(indexes.isBuilding(tills)).as("failed").isFalse();

      tills.fails = false;
      nanos += Duration.ofMinutes(1).toNanos();
      var _ = indexes.step();
    }
    assertThat(indexes.isBuilding(tills)).as("closed after it was whole").isTrue();
  }

  @Test
  void oneThatMetAFaultOfThisNodesEngineStillIs(@TempDir Path folder) {
    tills.failure = new EngineException(EngineException.Kind.DAMAGED, "a damaged file", null);
    try (var indexes = indexesOfOneSale(folder)) {
      var _ = indexes.step();

      assertThat(indexes.isBuilding(tills)).isTrue();
    }
  }

  private RecordIndexes indexesOfOneSale(Path folder) {
    leader.execute(new Operation.Inline(tx -> tx.append(SALES, Bytes.utf8("till"), Bytes.EMPTY)));
    leader.log.forEach(store::apply);
    store.commit(store.head());
    while (store.drain()) {
      // The index is made from the engine.
    }
    var catalog = Catalog.of(List.of(tills));
    return new RecordIndexes(folder, engine, store.followCommits(), catalog, () -> nanos, 8);
  }
}
