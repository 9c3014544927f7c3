package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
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

  record Kind(String kind) {}

  record Filed(String kind, Older card) {}

  @Test
  void aLookAtTheRowsHeadHidesNoLossInItsBody() {
    assertRefused(
        LARGE,
        within("{\"kind\":\"card\",\"card\":", "}"),
        tx -> {
          var _ = Json.readStored(tx.get(LARGE, KEY), Kind.class);
          rewriting(LARGE, Filed.class).accept(tx);
        });
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  @JsonSubTypes({@JsonSubTypes.Type(Debit.class), @JsonSubTypes.Type(Credit.class)})
  sealed interface Plastic {}

  record Debit(long used) implements Plastic {}

  record Credit(long used, long frozen) implements Plastic {}

  record Purse(List<Plastic> cards) {}

  @Test
  void norDoesANewElementOfAnotherTypeThatHasTheField() {
    assertRefused(
        LARGE,
        Bytes.utf8("{\"cards\":[{\"kind\":\"Debit\",\"used\":1,\"frozen\":50}]}"),
        tx -> {
          Plastic first = Json.readStored(tx.get(LARGE, KEY), Purse.class).cards().getFirst();
          tx.put(LARGE, KEY, Json.write(new Purse(List.of(first, new Credit(1, 2)))));
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"[", "{", "{\0", "[1]", " ", "a prefix that has more than thirty-two bytes"})
  void theRowMayStandAmongAnyOtherBytes(String other) {
    assertRefused(
        LARGE,
        within(other, other),
        tx -> {
          Bytes json = tx.get(LARGE, KEY).slice(other.length(), other.length() + ROW.length());
          Bytes card = Json.write(Json.readStored(json, Older.class));
          tx.put(LARGE, KEY, Bytes.utf8(other + card.asUtf8() + other));
        });
  }

  @Test
  void aRowWithBlanksAroundItIsKeptToo() {
    assertRefused(LARGE, within(" ", "\n"), rewriting(LARGE, Older.class));
  }

  @Test
  void aMoveIsRefusedThoughItChangesTheRowOrTakesOnlyAPart() {
    assertRefused(
        LARGE,
        ROW,
        tx -> {
          tx.put(SETTINGS, KEY, Json.write(new Closed(new Older(older(tx).owner(), 9), "lost")));
          tx.delete(LARGE, KEY);
        });
    assertRefused(
        LARGE,
        within("{\"kind\":\"card\",\"card\":", "}"),
        tx -> {
          tx.put(
              SETTINGS, KEY, Json.write(Json.readStored(tx.get(LARGE, KEY), Filed.class).card()));
          tx.delete(LARGE, KEY);
        });
  }

  @Test
  void aRowMayMoveAsItIsBesideANewOne() {
    store.put(LARGE, KEY, ROW);

    store.update(
        tx -> {
          tx.put(INDEXED, KEY, Json.write(new Older(older(tx).owner(), 0)));
          tx.put(SETTINGS, KEY, tx.get(LARGE, KEY));
          tx.delete(LARGE, KEY);
        });

    assertThat(store.get(SETTINGS, KEY)).isEqualTo(ROW);
  }

  static final class Bill {
    public long rate = 2;
    @JsonManagedReference public List<Item> items = new ArrayList<>();
  }

  static final class Item {
    public long price = 3;
    public @Nullable String note;
    @JsonBackReference public @Nullable Bill bill;

    public long getTotal() {
      return price * Objects.requireNonNull(bill).rate;
    }
  }

  @Test
  void anObjectWhoseGetterNeedsItsOwnerMayBeReadAndRemoved() {
    store.put(LARGE, KEY, Bytes.utf8("{\"rate\":2,\"items\":[{\"price\":3,\"total\":6}]}"));

    store.update(
        tx -> {
          Bill bill = Json.readStored(tx.get(LARGE, KEY), Bill.class);
          bill.items.clear();
          tx.put(LARGE, KEY, Json.write(bill));
        });

    assertThat(store.get(LARGE, KEY)).isEqualTo(Json.write(new Bill()));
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
  void aPartThatIsAnInnerClassKeepsItsFields() {
    assertRefused(LARGE, within("{\"card\":", "}"), rewriting(LARGE, Outer.class));
  }

  private static <T> T onAnotherThread(Bytes row, Class<T> type) {
    var value = new FutureTask<>(() -> Json.readStored(row, type));
    Thread.ofPlatform().start(value);
    return Futures.getUnchecked(value);
  }

  @ParameterizedTest
  @FieldSource("TABLES")
  void aRowThatIsDecodedOnAnotherThreadKeepsItsFields(Table table) {
    List<Function<Transaction, Bytes>> reads =
        List.of(
            tx -> tx.get(table, KEY),
            tx -> tx.get(table, KEY).slice(0, ROW.length()),
            tx -> tx.scan(table, KeyRange.ALL, 10).getFirst().value());

    for (Function<Transaction, Bytes> read : reads) {
      assertRefused(
          table,
          ROW,
          tx -> tx.put(table, KEY, Json.write(onAnotherThread(read.apply(tx), Older.class))));
    }
  }

  @Test
  void anotherThreadMayShowThatTheRunKnowsTheField() {
    store.put(LARGE, KEY, ROW);

    store.update(
        tx -> {
          long used = onAnotherThread(tx.get(LARGE, KEY), Newer.class).used();
          tx.put(LARGE, KEY, Json.write(new Newer(older(tx).owner(), used, null)));
        });

    assertThat(store.get(LARGE, KEY)).isEqualTo(Json.write(new Older("ada", 1)));
  }

  record NeverFrozen(String owner, long used) {
    public long getFrozen() {
      return 0;
    }
  }

  @Test
  void aGetterDoesNotOverwriteAFieldThatALaterVersionStores() {
    assertRefused(LARGE, ROW, rewriting(LARGE, NeverFrozen.class));
  }

  @JsonIgnoreProperties(value = "frozen", allowGetters = true)
  record Deriving(String owner, long used) {
    public long getFrozen() {
      return used;
    }
  }

  @Test
  void aGetterThatIsDeclaredMayChangeItsRule() {
    store.put(LARGE, KEY, ROW);

    store.update(rewriting(LARGE, Deriving.class));

    assertThat(store.get(LARGE, KEY)).isEqualTo(Json.write(new Newer("ada", 1, 1L)));
  }

  record Tagged(List<String> tags) {
    public String getLabel() {
      return String.join(", ", tags);
    }

    public String[] getAll() {
      return tags.toArray(String[]::new);
    }
  }

  @Test
  void aGetterMayGiveItsElementsInAnotherOrder() {
    store.put(
        LARGE,
        KEY,
        Bytes.utf8("{\"tags\":[\"a\",\"b\"],\"label\":\"b, a\",\"all\":[\"b\",\"a\"]}"));

    store.update(rewriting(LARGE, Tagged.class));

    assertThat(store.get(LARGE, KEY)).isEqualTo(Json.write(new Tagged(List.of("a", "b"))));
  }

  record Carrying(
      String owner, long used, @JsonAnySetter @JsonAnyGetter Map<String, Object> rest) {}

  static final class Swallowing {
    public String owner = "";
    public long used;

    @JsonAnySetter
    public void pass(String name, Object value) {}
  }

  @Test
  void aTypeThatTakesAnyFieldMustWriteItBack() {
    assertRefused(LARGE, ROW, rewriting(LARGE, Swallowing.class));

    store.update(rewriting(LARGE, Carrying.class));

    assertThat(store.get(LARGE, KEY)).isEqualTo(ROW);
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
