package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An older version meets a row to which a newer one has added the field {@code frozen}. */
class ErasedFieldsTest {
  record Newer(String owner, long used, @Nullable Long frozen) {}

  record Older(String owner, long used) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Lenient(String owner, long used) {}

  @JsonIgnoreProperties("frozen")
  record Dropping(String owner, long used) {}

  record Owner(String owner) {}

  record Wallet(List<Older> cards) {}

  private record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  private static final Table INDEXED =
      Table.of("indexed", Table.Layout.SMALL)
          .withIndex(
              Index.of("by", (_, row) -> Bytes.utf8(Json.readStored(row, Newer.class).owner())));
  private static final Table LARGE = Table.of("large", Table.Layout.LARGE);
  private static final Table SETTINGS = Table.settings("cards");
  static final List<Table> TABLES = List.of(INDEXED, LARGE, SETTINGS);

  private static final Bytes KEY = Bytes.utf8("ada");
  private static final Bytes ROW = Json.write(new Newer("ada", 1, 50L));

  @AutoClose final EmbeddedStore store = EmbeddedStore.inMemory(new App("app", TABLES, List.of()));

  private static Consumer<Transaction> rewriting(Table table, Class<?> type) {
    return tx -> tx.put(table, KEY, Json.write(Json.readStored(tx.get(table, KEY), type)));
  }

  private void assertRefused(Table table, Bytes row, Consumer<Transaction> body) {
    store.put(table, KEY, row);

    assertThatThrownBy(() -> store.update(body))
        .rootCause()
        .hasMessageContaining("would erase the stored field \"frozen\"");
    assertThat(store.get(table, KEY)).isEqualTo(row);
  }

  @ParameterizedTest
  @FieldSource("TABLES")
  void aRewriteIsRefusedHoweverTheRowWasRead(Table table) {
    assertRefused(table, ROW, rewriting(table, Older.class));
    assertRefused(
        table,
        ROW,
        tx -> {
          for (Row row : tx.scan(table, KeyRange.ALL, 10)) {
            tx.put(table, row.key(), Json.write(Json.readStored(row.value(), Older.class)));
          }
        });
  }

  @Test
  void ignoringUnknownFieldsDeclaresNoDrop() {
    assertRefused(LARGE, ROW, rewriting(LARGE, Lenient.class));
  }

  @Test
  void aNestedFieldIsKeptToo() {
    Bytes wallet = Bytes.utf8("{\"cards\":[" + ROW.asUtf8() + "]}");

    assertRefused(LARGE, wallet, rewriting(LARGE, Wallet.class));
  }

  @Test
  void aMoveToAnotherTableIsRefused() {
    assertRefused(
        LARGE,
        ROW,
        tx -> {
          tx.put(INDEXED, KEY, Json.write(Json.readStored(tx.get(LARGE, KEY), Older.class)));
          tx.delete(LARGE, KEY);
        });
  }

  @Test
  void aDeclaredDropIsCarriedOut() {
    store.put(LARGE, KEY, ROW);

    store.update(rewriting(LARGE, Dropping.class));

    assertThat(store.get(LARGE, KEY)).isEqualTo(Json.write(new Older("ada", 1)));
  }

  @Test
  void theRowMayBeReadAndDeletedBesideOtherWrites() {
    store.put(LARGE, KEY, ROW);

    store.update(
        tx -> {
          Older card = Json.readStored(tx.get(LARGE, KEY), Older.class);
          tx.put(SETTINGS, KEY, Json.write(new Owner(card.owner())));
          tx.delete(LARGE, KEY);
        });

    assertThat(store.get(LARGE, KEY)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRunThatKnowsTheFieldMayAlsoReadAPartOfTheRow(boolean clears) {
    store.put(LARGE, KEY, ROW);
    Bytes next = Json.write(new Newer("ada", 2, clears ? null : 60L));

    store.update(
        tx -> {
          if (clears) {
            assertThat(Json.readStored(tx.get(LARGE, KEY), Newer.class).frozen()).isEqualTo(50);
          }
          assertThat(Json.readStored(tx.get(LARGE, KEY), Owner.class).owner()).isEqualTo("ada");
          tx.put(LARGE, KEY, next);
        });

    assertThat(store.get(LARGE, KEY)).isEqualTo(next);
  }
}
