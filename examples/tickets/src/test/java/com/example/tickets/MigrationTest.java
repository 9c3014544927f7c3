package com.example.tickets;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Tuple;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.EngineOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gives a million customers a new field, while other calls go on changing the same rows. */
class MigrationTest {
  private static final int ROWS = 1_000_000;
  private static final Table CUSTOMERS = Table.of("customers", Table.Layout.SMALL);

  /** As the first version stored it. */
  public record OldCustomer(String name, int visits) {}

  public record Customer(String name, int visits, String surname) {}

  public record Visit(int customer) {}

  public record Page(Bytes after) {}

  static Customer read(Bytes stored) {
    Customer row = Json.readStored(stored, Customer.class);
    return row.surname() != null
        ? row
        : new Customer(row.name(), row.visits(), row.name().replaceFirst(".* ", ""));
  }

  static Page migrate(Transaction tx, Page page) {
    if (!tx.caller().readsEverything()) {
      throw TidemarkException.forbidden("only an admin may migrate");
    }
    KeyRange rest = page.after() == null ? KeyRange.ALL : KeyRange.ALL.after(page.after());
    List<Row> rows = tx.scan(CUSTOMERS, rest, 500);
    rows.forEach(row -> tx.put(CUSTOMERS, row.key(), Json.write(read(row.value()))));
    return new Page(rows.isEmpty() ? null : rows.getLast().key());
  }

  static Object visit(Transaction tx, Visit visit) {
    Bytes key = key(visit.customer());
    Customer row = read(tx.get(CUSTOMERS, key));
    tx.put(CUSTOMERS, key, Json.write(new Customer(row.name(), row.visits() + 1, row.surname())));
    return null;
  }

  record Version(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  private static final Application SECOND_VERSION =
      new Version(
          "customers",
          List.of(CUSTOMERS),
          List.of(
              new Procedure<>("migrate", Page.class, MigrationTest::migrate),
              new Procedure<>("visit", Visit.class, MigrationTest::visit)));

  @TempDir Path folder;

  @Test
  void everyRowGainsTheFieldAndNoVisitIsLost() {
    fillWithTheFirstVersion();
    try (EmbeddedStore store = EmbeddedStore.open(folder, EngineOptions.DEFAULT, SECOND_VERSION)) {
      var pages = new AtomicInteger();
      var turns = new Semaphore(0);
      var isDone = new AtomicBoolean();
      var visits = CompletableFuture.supplyAsync(() -> visitNear(pages, turns, isDone, store));

      Page page = new Page(null);
      do {
        turns.release(10);
        Bytes result = store.call(EmbeddedStore.OWNER, "migrate", page).result().json();
        page = Json.read(result, Page.class);
        if (pages.incrementAndGet() % 50 == 0) {
          store.commit();
        }
      } while (page.after() != null);
      isDone.set(true);
      turns.release();

      assertMigrated(visits.join(), store);
    }
  }

  private void fillWithTheFirstVersion() {
    try (EmbeddedStore store = EmbeddedStore.open(folder, CUSTOMERS)) {
      for (int start = 0; start < ROWS; start += 25_000) {
        int first = start;
        store.update(
            tx -> {
              for (int i = first; i < first + 25_000; i++) {
                tx.put(CUSTOMERS, key(i), Json.write(new OldCustomer("Ann Smith", 0)));
              }
            });
        store.commit();
      }
    }
  }

  /** Visits the rows that are being migrated at that moment, and returns how many. */
  private static int visitNear(
      AtomicInteger pages, Semaphore turns, AtomicBoolean isDone, EmbeddedStore store) {
    var random = new Random(1);
    int visits = 0;
    do {
      turns.acquireUninterruptibly();
      int customer = (500 * pages.get() + random.nextInt(1000)) % ROWS;
      store.call(EmbeddedStore.OWNER, "visit", new Visit(customer));
      visits++;
    } while (!isDone.get());
    return visits;
  }

  private static void assertMigrated(int visits, EmbeddedStore store) {
    int migrated = 0;
    int visited = 0;
    try (Snapshot now = store.snapshot()) {
      List<Row> rows = now.scan(CUSTOMERS, KeyRange.ALL, 10_000);
      while (!rows.isEmpty()) {
        for (Row row : rows) {
          migrated += "Smith".equals(Json.read(row.value(), Customer.class).surname()) ? 1 : 0;
          // The first version can still read the row, so it can be activated again.
          visited += Json.readStored(row.value(), OldCustomer.class).visits();
        }
        rows = now.scan(CUSTOMERS, KeyRange.ALL.after(rows.getLast().key()), 10_000);
      }
    }
    assertEquals(ROWS, migrated);
    assertEquals(visits, visited);
  }

  private static Bytes key(int customer) {
    return Tuple.of("opera").number(customer).key();
  }
}
