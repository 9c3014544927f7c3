package io.tidemark.replica.answer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.wire.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which gets an event loop answers itself, and which it leaves to a reader thread. */
class MemoryReadsTest {
  private static final Table OWN = Table.of("own", Table.Layout.SMALL);
  private static final Table RULED =
      Table.of("ruled", Table.Layout.SMALL).readableBy(MemoryReadsTest::neverAsked);
  private static final Table SHARED =
      Table.of("shared", Table.Layout.SMALL)
          .readableBy(ReadRule.ownedBy(1).orGranted(MemoryReadsTest::neverAsked));
  private static final Catalog CATALOG =
      Catalog.of(List.of(new App("app", List.of(OWN, RULED, SHARED), List.of())));

  private record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  private record Bank(Principal principal, String serial) implements CertifiedCaller {}

  private record Parts(
      ReplicaService replica, Store store, Catalogs catalog, Revocations revocations)
      implements ReadSources {}

  private final Store store = new Store(new MemoryEngine(), WindowLimits.defaults());
  private final Revocations revocations = new Revocations(store, CATALOG);

  MemoryReadsTest() {
    for (Table table : List.of(OWN, RULED, SHARED)) {
      put(table, "north/1", 1);
      put(table, "south/1", 1);
    }
  }

  @Test
  void anOwnerGetsItsRowsInTheWindowWithoutItsApplicationsRule() {
    assertThat(get(OWN, "north/1")).hasSize(1).doesNotContainNull();
    assertThat(get(SHARED, "north/1")).hasSize(1).doesNotContainNull();
  }

  @Test
  void aRowThatOnlyARuleCouldAllowIsLeftToAReader() {
    assertThat(get(RULED, "north/1")).isNull();
    assertThat(get(SHARED, "south/1")).isNull();
    assertThat(get(OWN, "south/1")).isNull();
  }

  @Test
  void aRowThatIsLargeOrMayBeOnDiskIsLeftToAReader() {
    put(OWN, "north/large", 10_000);

    assertThat(get(OWN, "north/large")).isNull();
    assertThat(get(OWN, "north/2")).isNull();
  }

  @Test
  void aCallerIsLeftToAReaderBothWhileItsRevocationIsPendingAndAfterwards() {
    put(Table.REVOKED, "01", 1);
    assertThat(get(OWN, "north/1")).isNull();

    revocations.refresh(store.head());
    assertThat(get(OWN, "north/1")).isNull();
  }

  private static boolean neverAsked(Principal caller, Object about, Object state) {
    throw new AssertionError("an application's code ran on an event loop");
  }

  private void put(Table table, String key, int valueBytes) {
    var batch = new BatchWriter();
    batch.begin(1, store.head().seqno() + 1, 0);
    batch.write(new StoredTable(table).key(Bytes.utf8(key)).bytes(), new byte[valueBytes]);
    batch.endTransaction();
    store.apply(batch.seal());
  }

  @SuppressWarnings("NullAway")
  private @Nullable List<@Nullable Row> get(Table table, String key) {
    var parts =
        new Parts(
            Reflection.newProxy(ReplicaService.class, (_, _, _) -> null),
            store,
            Reflection.newProxy(Catalogs.class, (_, _, _) -> CATALOG),
            revocations);
    var north = new Bank(new Principal("north", Role.MEMBER), "01");
    try (Snapshot head = store.snapshot()) {
      return MemoryReads.rows(
          head, List.of(Wire.keyName(table.name(), Bytes.utf8(key))), north, parts);
    }
  }
}
