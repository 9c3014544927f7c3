package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.posting.RecordIndexes;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The record's index covers every table of the version that asks it. */
class RecordAcrossVersionsTest {
  private static final Table SALES = Table.of("sales", Table.Layout.RECORD);
  private static final Table REFUNDS = Table.of("refunds", Table.Layout.RECORD);
  private static final Bytes TILL = Bytes.utf8("till/");

  private record Tills(List<Table> tables) implements Application, RecordIndexer {
    @Override
    public String name() {
      return "tills";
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
      postings.list(TILL, value.asLong());
    }
  }

  private final Tills first = new Tills(List.of(SALES));
  private final Tills second = new Tills(List.of(SALES, REFUNDS));
  private final Leader leader = Leader.withDeclared(WindowLimits.defaults(), second);
  private final MemoryEngine engine = new MemoryEngine();
  private final Store store = new Store(engine, WindowLimits.defaults());

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatAVersionWithFewerTablesWroteAreMadeAgain(boolean byAnEarlierRelease)
      throws IOException {
    for (int i = 0; i < 20; i++) {
      leader.execute(new Operation.Inline(tx -> tx.append(SALES, TILL, Bytes.ofLong(10))));
      leader.execute(new Operation.Inline(tx -> tx.append(REFUNDS, TILL, Bytes.ofLong(-3))));
    }
    leader.log.forEach(store::apply);
    store.commit(store.head());
    while (store.drain()) {
      // The index is made from the engine.
    }
    assertThat(rowsIndexedBy(first)).isEqualTo(20);
    if (byAnEarlierRelease) {
      Files.deleteIfExists(folder.resolve("tills+tables"));
    }

    assertThat(rowsIndexedBy(second)).isEqualTo(40);
  }

  private int rowsIndexedBy(Tills version) {
    var catalog = Catalog.of(List.of(version));
    try (var indexes =
            new RecordIndexes(folder, engine, store.followCommits(), catalog, () -> 0, 8);
        Snapshot state = store.snapshot()) {
      var _ = indexes.step();
      return indexes.viewOf(version, state).rowsAfter(TILL, 0, 100).size();
    }
  }
}
