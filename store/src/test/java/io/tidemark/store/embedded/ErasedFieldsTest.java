package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Futures;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.known.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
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

  record Closed(Older card, String why) {}

  record Boxed(JsonNode body) {}

  record Cards(List<Newer> cards) {}

  record Line(long count) {
    public long getTotal() {
      return 2 * count;
    }
  }

  record Basket(List<Line> lines) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Pair(String owner, long used) {}

  private static Bytes within(String before, String after) {
    return Bytes.utf8(before + ROW.asUtf8() + after);
  }

  private static Older older(Transaction tx) {
    return Json.readStored(tx.get(LARGE, KEY), Older.class);
  }

  @Test
  void aFieldOfTheSameNameElsewhereHidesNoLoss() {
    var cards = new Cards(List.of(new Newer("ada", 1, 50L), new Newer("bob", 1, 50L)));

    assertRefused(
        LARGE,
        within("{\"frozen\":1,\"cards\":[", "]}"),
        tx -> {
          var _ = Json.readStored(tx.get(LARGE, KEY), Cards.class);
          tx.put(LARGE, KEY, Json.write(cards));
        });
  }

  @Test
  void norDoesAStrictReadOrALookAtTheRowAsAMap() {
    assertRefused(
        LARGE,
        ROW,
        tx -> tx.put(LARGE, KEY, Json.write(Json.read(tx.get(LARGE, KEY), Lenient.class))));
    assertRefused(
        LARGE,
        ROW,
        tx -> {
          var _ = Json.readStored(tx.get(LARGE, KEY), Map.class);
          tx.put(LARGE, KEY, Json.write(older(tx)));
        });
  }

  @Test
  void aPartOfARowThatIsReadByItselfIsKeptToo() {
    assertRefused(
        LARGE,
        within("1", ""),
        tx -> {
          Older card = Json.readStored(tx.get(LARGE, KEY).slice(1, 1 + ROW.length()), Older.class);
          tx.put(LARGE, KEY, Bytes.utf8("1").concat(Json.write(card)));
        });
    assertRefused(
        LARGE,
        within("{\"body\":", "}"),
        tx -> {
          JsonNode body = Json.readStored(tx.get(LARGE, KEY), Boxed.class).body();
          Older card = Json.readStored(Json.write(body), Older.class);
          tx.put(LARGE, KEY, Json.write(Map.of("body", card)));
        });
  }

  @Test
  void aMoveIntoAnotherValueIsRefused() {
    assertRefused(
        LARGE,
        ROW,
        tx -> {
          tx.put(SETTINGS, KEY, Json.write(new Closed(older(tx), "lost")));
          tx.delete(LARGE, KEY);
        });
  }

  @Test
  void anObjectWithAGetterMayBeRemoved() {
    store.put(LARGE, KEY, Json.write(new Basket(List.of(new Line(1), new Line(2)))));

    store.update(
        tx -> {
          Basket basket = Json.readStored(tx.get(LARGE, KEY), Basket.class);
          tx.put(LARGE, KEY, Json.write(new Basket(basket.lines().subList(0, 1))));
        });

    assertThat(store.get(LARGE, KEY)).isEqualTo(Json.write(new Basket(List.of(new Line(1)))));
  }

  static final class Outer {
    @SuppressWarnings("ClassCanBeStatic") // That it is not is the point.
    public class Card {
      public String owner = "";
      public long used;
    }

    public @Nullable Card card;
  }

  @Test
  @KnownIssue(value = "Jackson reads an inner class only by itself", failsWith = "the stored row")
  void aPartThatIsAnInnerClassKeepsItsFields() {
    assertStays(within("{\"card\":", "}"), rewriting(LARGE, Outer.class));
  }

  @Test
  @KnownIssue(value = "Nothing ties another thread's read to the run", failsWith = "the stored row")
  void aRowThatIsDecodedOnAnotherThreadKeepsItsFields() {
    assertStays(
        ROW,
        tx -> {
          Bytes row = tx.get(LARGE, KEY);
          var card = new FutureTask<>(() -> Json.readStored(row, Older.class));
          Thread.ofPlatform().start(card);
          tx.put(LARGE, KEY, Json.write(Futures.getUnchecked(card)));
        });
  }

  record NeverFrozen(String owner, long used) {
    public long getFrozen() {
      return 0;
    }
  }

  @Test
  @KnownIssue(value = "A stored field passes for a getter's output", failsWith = "the stored row")
  void aGetterDoesNotOverwriteAFieldThatALaterVersionStores() {
    assertStays(ROW, rewriting(LARGE, NeverFrozen.class));
  }

  @Test
  void aRowThatIsAnArrayKeepsItsLastElement() {
    assertStays(Bytes.utf8("[\"ada\",1,50]"), rewriting(LARGE, Pair.class));
  }

  private void assertStays(Bytes row, Consumer<Transaction> body) {
    store.put(LARGE, KEY, row);

    var _ = catchThrowable(() -> store.update(body));

    assertThat(store.get(LARGE, KEY)).as("the stored row").isEqualTo(row);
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
