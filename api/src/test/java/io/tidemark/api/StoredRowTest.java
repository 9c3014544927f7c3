package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.known.KnownIssue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One version of an application reads what another has stored. */
class StoredRowTest {
  private static final Bytes ROW = json("{'to':'b','amount':700}");

  record Renamed(String to, long cents) {}

  record RenamedText(String payee, long amount) {}

  record RenamedBoxed(String to, Long cents) {}

  static final class RenamedInAClass {
    public String to = "";
    public long cents;
  }

  record Declared(String to, @JsonAlias("amount") long cents) {}

  record Added(String to, long amount, long fee, @Nullable String note) {}

  record Dropped(long amount) {}

  @JsonIgnoreProperties("to")
  record DroppedAndAdded(long amount, long fee) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(Cheque.class))
  sealed interface Order {}

  record Cheque(long cents) implements Order {}

  record Line(@Nullable List<Renamed> payments, @Nullable Map<String, Order> orders) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Lenient(String to, long cents) {}

  @JsonIncludeProperties({"to", "cents"})
  record Listed(String to, long cents) {}

  record Cents(long cents) {}

  record RenamedInAPart(String to, @JsonUnwrapped Cents sum) {}

  record RenamedBesideAPart(long cents, @JsonUnwrapped Payee payee) {}

  record Payee(String to) {}

  record OldGetter(String to, long cents) {
    public long getAmount() {
      return cents;
    }
  }

  record HiddenGetter(String to, long cents) {
    @JsonIgnore
    public long getAmount() {
      return cents;
    }
  }

  record ConvertingGetter(String to, long cents) {
    public long getAmount() {
      return cents / 100;
    }
  }

  record BoxedGetter(String to, @Nullable Long cents) {
    public long getAmount() {
      return cents == null ? 0 : cents;
    }
  }

  record TakesTheRest(String to, long cents, @JsonAnySetter Map<String, Object> rest) {}

  record GainedAFee(String to, @JsonAlias({}) long fee, @JsonAnySetter Map<String, Object> rest) {}

  @Test
  void aTypeThatTakesAnyFieldMayGainOneThatIsDeclaredOrUnlikeItsExtras() {
    assertThat(Json.readStored(ROW, GainedAFee.class))
        .isEqualTo(new GainedAFee("b", 0, Map.of("amount", 700)));
    assertThat(Json.readStored(json("{'to':'b','note':'rent'}"), TakesTheRest.class))
        .isEqualTo(new TakesTheRest("b", 0, Map.of("note", "rent")));
  }

  record RenamedBesideTheRest(
      String to, @Nullable Long cents, @JsonAnySetter @JsonAnyGetter Map<String, Object> rest) {}

  @Test
  void aTypeReadsItsOwnRowWithANullAndAnExtra() {
    var own = new RenamedBesideTheRest("b", null, Map.of("amount", 700));

    assertThat(Json.write(own)).isEqualTo(ROW);
    assertThat(Json.readStored(ROW, RenamedBesideTheRest.class)).isEqualTo(own);
  }

  static final class Owner {
    @SuppressWarnings("ClassCanBeStatic") // That it is not is the point.
    public class Payment {
      public String to = "";
      public long cents;
    }

    @SuppressWarnings("ClassCanBeStatic")
    public class WithOldGetter {
      public long cents;

      public long getAmount() {
        return cents;
      }
    }

    public @Nullable Payment payment;
    public @Nullable WithOldGetter other;
  }

  @Test
  void anInnerClassIsCheckedLikeAnyOther() {
    Bytes sound = json("{'payment':{'to':'b','cents':7},'other':{'cents':8,'amount':8}}");

    assertThat(Json.write(Json.readStored(sound, Owner.class))).isEqualTo(sound);
    for (String row : List.of("{'payment':{'to':'b','amount':7}}", "{'other':{'amount':7}}")) {
      assertThatThrownBy(() -> Json.readStored(json(row), Owner.class))
          .hasMessageContainingAll("has the field \"amount\"", "not its field \"cents\"");
    }
    assertThatThrownBy(() -> Json.readArguments(json("{'payment':{'to':'b'}}"), Owner.class))
        .hasMessageContaining("cents is missing");
  }

  @Test
  @KnownIssue(value = "A rename looks like an extra and a new field", failsWith = "the refusal")
  void aRenameInATypeThatTakesAnyFieldIsAnError() {
    assertThat(catchThrowable(() -> Json.readStored(ROW, RenamedBesideTheRest.class)))
        .as("the refusal")
        .isInstanceOf(IllegalStateException.class);
  }

  record WithQuantity(long price, long quantity) {
    public long getTotal() {
      return price * quantity;
    }
  }

  @Test
  @KnownIssue(value = "It looks like a getter that a rename has left", failsWith = "the read")
  void aGetterMayShowAFieldThatWasAdded() {
    assertThatCode(() -> Json.readStored(json("{'price':7,'total':7}"), WithQuantity.class))
        .as("the read")
        .doesNotThrowAnyException();
  }

  @Test
  void aGetterThatNowGivesAnotherValueIsNoRename() {
    assertThat(Json.readStored(json("{'amount':0,'total':9}"), WithTotal.class))
        .isEqualTo(new WithTotal(0, null));
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Renamed.class,
        RenamedText.class,
        RenamedBoxed.class,
        RenamedInAClass.class,
        Lenient.class,
        Listed.class,
        RenamedInAPart.class,
        RenamedBesideAPart.class,
        OldGetter.class,
        HiddenGetter.class,
        ConvertingGetter.class,
        BoxedGetter.class,
        TakesTheRest.class
      })
  void aRenamedFieldIsAnError(Class<?> type) {
    assertThatThrownBy(() -> Json.readStored(ROW, type))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll(type.getName(), "@JsonAlias", "@JsonIgnoreProperties");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'payments':[{'to':'a','cents':1},{'to':'b','amount':700}]}",
        "{'payments':[{'amount':{'cents':700,'to':'b'},'to':'b'}]}",
        "{'orders':{'a/1':{'kind':'Cheque','amount':700}}}",
        "{'orders':{'a/1':{'amount':[700],'kind':'Cheque'}}}"
      })
  void aRenamedFieldIsAnErrorAtAnyDepth(String row) {
    assertThatThrownBy(() -> Json.readStored(json(row), Line.class))
        .hasMessageContainingAll("has the field \"amount\"", "not its field \"cents\"");
  }

  record Holder(
      @JsonIgnoreProperties(ignoreUnknown = true) @Nullable Renamed lenient,
      @JsonIgnoreProperties("amount") @Nullable Renamed dropping) {}

  @Test
  void aComponentDeclaresADropOnlyByNamingIt() {
    assertThatThrownBy(() -> Json.readStored(json("{'lenient':{'amount':7}}"), Holder.class))
        .hasMessageContaining("has the field \"amount\"");
    assertThat(Json.readStored(json("{'dropping':{'to':'b','amount':7}}"), Holder.class))
        .isEqualTo(new Holder(null, new Renamed("b", 0)));
  }

  static final class Merging {
    @JsonMerge public RenamedInAClass payment = new RenamedInAClass();
  }

  @Test
  void aRenameInAMergedPartIsAnError() {
    assertThatThrownBy(() -> Json.readStored(json("{'payment':{'amount':7}}"), Merging.class))
        .hasMessageContaining("has the field \"amount\"");
  }

  record Limit(@Nullable Long maxFee) {}

  record Terms(long amount, @JsonUnwrapped Limit limit) {}

  record Purchase(String to, @JsonUnwrapped Terms terms) {}

  @ParameterizedTest
  @ValueSource(classes = {Purchase.class, LenientPurchase.class})
  void aMisspeltArgumentIsRefusedWhateverTheAnnotations(Class<?> type) {
    Bytes sound = json("{'to':'b','amount':7,'max_fee':1}");

    assertThat(Json.write(Json.readArguments(sound, type))).isEqualTo(sound);
    assertThatThrownBy(() -> Json.readArguments(json("{'to':'b','amount':7,'fee':1}"), type))
        .isInstanceOf(TidemarkException.class)
        .hasMessage("bad JSON at fee: no such field; the fields are amount, max_fee, to");
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  record LenientPurchase(String to, long amount, @Nullable Long maxFee) {}

  @Test
  void anArgumentCannotBeGivenUnderBothOfItsNames() {
    assertThatThrownBy(
            () -> Json.readArguments(json("{'cents':7,'amount':8,'to':'b'}"), Declared.class))
        .isInstanceOf(TidemarkException.class);
  }

  @Test
  void aDeclaredFormerNameIsReadAndTheNewOneIsWritten() {
    Declared read = Json.readStored(json("{'to':'b','amount':700,'gone':1}"), Declared.class);

    assertThat(Json.write(read)).isEqualTo(json("{'to':'b','cents':700}"));
  }

  record Swapped(@JsonAlias("fee") long amount, @JsonAlias("amount") long fee) {}

  record Shifted(@JsonAlias("amount") long gross, @JsonAlias("fee") long amount) {}

  @ParameterizedTest
  @ValueSource(classes = {Swapped.class, Shifted.class})
  void aFormerNameThatAnotherFieldNowHasIsAnError(Class<?> type) {
    assertThatThrownBy(() -> Json.readStored(json("{'amount':700,'fee':1}"), type))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll(type.getName(), "both a field and the former name");
  }

  record KeepsAGetter(String to, @JsonAlias("amount") long cents) {
    public long getAmount() {
      return cents;
    }
  }

  @Test
  void aFormerNameMayStillBeWrittenForOlderVersions() {
    assertThat(Json.readStored(ROW, KeepsAGetter.class).cents()).isEqualTo(700);
  }

  @Test
  void addingOrDroppingAFieldNeedsNoDeclaration() {
    assertThat(Json.readStored(ROW, Added.class)).isEqualTo(new Added("b", 700, 0, null));
    assertThat(Json.readStored(ROW, Dropped.class)).isEqualTo(new Dropped(700));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kind':'Cheque','gone':{'a':1},'cents':7}",
        "{'gone':[1],'cents':7,'kind':'Cheque'}",
        "{'cents':7,'kind':'Cheque','gone':1}"
      })
  void aFieldMayBeDroppedFromOneObjectWhileAnotherLacksOne(String order) {
    assertThat(Json.readStored(json("{'orders':{'a/1':" + order + "}}"), Line.class))
        .isEqualTo(new Line(null, Map.of("a/1", new Cheque(7))));
  }

  @Test
  void aDeclaredDropGoesWithAnAddedField() {
    assertThat(Json.readStored(ROW, DroppedAndAdded.class)).isEqualTo(new DroppedAndAdded(700, 0));
  }

  record Wrapping(long fee, @JsonUnwrapped Dropped payment) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Pair(String to, long amount) {}

  record WithTotal(long amount, @Nullable String note) {
    public long getTotal() {
      return amount;
    }
  }

  record Prefixed(
      @Nullable String note,
      @JsonUnwrapped(prefix = "in_") WithTotal in,
      @JsonUnwrapped(prefix = "out_") Terms out) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind", visible = true)
  record Tagged(long amount, @Nullable String note) {}

  record WithParts(BigDecimal amount, @Nullable String note) {
    public Map<String, List<BigDecimal>> getParts() {
      return Map.of("all", List.of(amount));
    }
  }

  record Delegating(@JsonValue Map<String, Long> sums) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Delegating {}
  }

  @Test
  void aRowThatJacksonShapesOtherwiseReadsAsItWasWritten() {
    for (Object row :
        List.of(
            new Wrapping(1, new Dropped(7)),
            new Pair("b", 7),
            new WithTotal(7, null),
            new OldGetter("b", 7),
            new Prefixed(null, new WithTotal(7, null), new Terms(8, new Limit(null))),
            new Tagged(7, null),
            new WithParts(new BigDecimal("0.10"), null),
            new Delegating(Map.of("a", 1L)))) {
      assertThat(Json.readStored(Json.write(row), row.getClass())).isEqualTo(row);
    }
  }

  @Test
  void readingOnlyTheKnownFieldsSuspectsNoRename() {
    assertThat(Json.readKnown(ROW, Renamed.class)).isEqualTo(new Renamed("b", 0));
    assertThat(Json.readKnown(ROW, RenamedInAClass.class).to).isEqualTo("b");
  }

  private static Bytes json(String text) {
    return Bytes.utf8(text.replace('\'', '"'));
  }
}
