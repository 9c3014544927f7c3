package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.procedure.Decline;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  record Payment(String toAccount, long amount) {}

  @Test
  void recordsRoundTripInSnakeCase() {
    Bytes json = Json.write(new Payment("a", 5));
    assertThat(json.asUtf8()).isEqualTo("{\"to_account\":\"a\",\"amount\":5}");
    assertThat(Json.read(json, Payment.class)).isEqualTo(new Payment("a", 5));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"to_account":"a"}                   | at amount: expected a whole number
          {"amount":1.5}                       | at amount: expected a whole number
          {"amount":"1"}                       | at amount: expected a whole number
          {"amount":9223372036854775808}       | out of range
          {"amount":1,"amount":2}              | Duplicate field 'amount'
          {"amount":1,"amuont":2}              | at amuont: no such field; the fields are amount, to_account
          {"amount":1} {"amount":2}            | expected one object
          {                                    | expected close marker
          {"amount":1]                         | expected '}'
          null                                 | not null
          """)
  void aGuessIsRefusedWithItsCause(String json, String message) {
    assertThatThrownBy(() -> Json.read(Bytes.utf8(json), Payment.class))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("Source");
  }

  record Optionals(
      Long amount,
      Boolean flag,
      BigDecimal rate,
      Double share,
      UUID id,
      Byte small,
      Role role,
      Map<Long, Long> byNumber) {}

  @ParameterizedTest
  @ValueSource(strings = {"amount", "flag", "rate", "share", "id", "small", "role", "by_number"})
  void blankTextDoesNotCountAsLeftOut(String field) {
    for (String blank : List.of("", " ", "\\t\\n", "null")) {
      assertRefused("{'%s':'%s'}".formatted(field, blank), Optionals.class, "at " + field);
    }
  }

  @Test
  void aNumberIsNotWrappedAroundToFit() {
    assertRefused("{'small':200}", Optionals.class, "at small");
    assertRefused("200", byte.class, "-128 to 127");
    assertThat(read("{'small':-128}", Optionals.class).small()).isEqualTo(Byte.MIN_VALUE);
  }

  @Test
  void twoSpellingsOfOneKeyAreARepeat() {
    assertRefused("{'by_number':{'1':5,'01':7}}", Optionals.class, "'01' repeats");
    assertThat(read("{'by_number':{'1':5,'02':7}}", Optionals.class).byNumber()).hasSize(2);
    assertThat(read("[{'by_number':{'1':5}},{'by_number':{'1':7}}]", Optionals[].class)).hasSize(2);
  }

  record Leg(long amount) {}

  record Keyed(
      Map<Integer, Leg> legs, Map<Integer, Map<Integer, Long>> grid, Map<Byte, Long> few) {}

  @Test
  void aKeyIsNeitherRepeatedNorWrappedWhateverTheValuesAre() {
    assertRefused("{'legs':{'1':{'amount':1},'01':{'amount':2}}}", Keyed.class, "'01' repeats");
    assertRefused("{'grid':{'1':{'2':1},'01':{}}}", Keyed.class, "'01' repeats");
    assertRefused("{'few':{'200':1}}", Keyed.class, "-128 to 127");
    assertThat(read("{'grid':{'1':{'1':1,'2':1},'2':{'1':1}}}", Keyed.class).grid()).hasSize(2);
  }

  static final class Prices {
    public Double price;
    public Float rate;
    public double[] curve;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"price\":\"NaN\"}",
        "{\"price\":1e999}",
        "{\"rate\":1e60}",
        "{\"curve\":[1,\"-Infinity\"]}"
      })
  void anArgumentIsAFiniteNumberThoughARowNeedNotBe(String json) {
    assertThatThrownBy(() -> Json.readArguments(Bytes.utf8(json), Prices.class))
        .hasMessageContaining("a finite number");
    assertThat(Json.read(Bytes.utf8(json), Prices.class)).isNotNull();
  }

  record Untyped(Object any, Number number) {}

  @Test
  void aFractionOfNoDeclaredTypeIsNeverRounded() {
    var exact = new BigDecimal("12345678901234567.89");

    assertThat(read("{'any':[0.10,{'a':%s}],'number':%s}".formatted(exact, exact), Untyped.class))
        .isEqualTo(new Untyped(List.of(0.1, Map.of("a", exact)), exact));
  }

  static final class Bean {
    public long amount;
    public String note;
    public Bean inner;
  }

  @Test
  void aClassNeedsItsNumbersAsARecordDoes() {
    assertRefused("{'note':'x'}", Bean.class, "amount is missing");
    assertRefused("{'inner':{'amount':1}}", Bean.class, "amount is missing");
    assertRefused("{'amount':1,'inner':{}}", Bean.class, "at inner");
    assertThat(read("{'inner':{'amount':2},'amount':0}", Bean.class).inner.amount).isEqualTo(2);
    assertThat(Json.readStored(Bytes.utf8("{}"), Bean.class).amount).isZero();
  }

  record Checked(String iban) {
    Checked {
      throw iban.isEmpty() ? new Decline("blocked") : new IllegalStateException("not for callers");
    }
  }

  @Test
  void whatAConstructorThrowsIsNotTurnedIntoTextForTheSender() {
    assertThatThrownBy(() -> read("{'iban':''}", Checked.class)).isInstanceOf(Decline.class);
    assertThatThrownBy(() -> read("[{'iban':'x'}]", Checked[].class))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void theNamesInOneDocumentAreNotKeptForTheNext() {
    String name = "n".repeat(40_000);
    var first = new WeakReference<>(read("{'" + name + "':1}", Map.class).keySet().toArray()[0]);
    for (int i = 0; i < 10 && first.get() != null; i++) {
      System.gc();
    }
    assertThat(first.get() == null).as("the name was collected").isTrue();
  }

  private static <T> T read(String json, Class<T> type) {
    return Json.read(Bytes.utf8(json.replace('\'', '"')), type);
  }

  private static void assertRefused(String json, Class<?> type, String message) {
    assertThatThrownBy(() -> read(json, type), json)
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining(message);
  }

  record Loose(Map<Long, Object> byNumber, Map<String, Object> byName) {}

  @Test
  void nestedObjectsMayShareANameButNoneRepeatsOne() {
    String nested = "{\"1\": {\"x\": 1}, \"2\": {\"x\": 2}}";
    String both = "{\"by_number\": %s, \"by_name\": %s}".formatted(nested, nested);

    assertThat(Json.read(Bytes.utf8(both), Loose.class).byNumber()).containsOnlyKeys(1L, 2L);
    assertThat(Json.read(Bytes.utf8(nested), Map.class).size()).isEqualTo(2);
    assertThatThrownBy(() -> Json.read(Bytes.utf8("{\"a\": {\"x\": 1, \"x\": 2}}"), Map.class))
        .isInstanceOf(TidemarkException.class);
  }

  record Pairs(Map<Long, Map.Entry<Long, Long>> pairs) {}

  @Test
  void entriesThatAreValuesOfAMapMayShareAKey() {
    var pairs = new Pairs(Map.of(1L, Map.entry(2L, 1L), 2L, Map.entry(2L, 2L)));
    assertThat(Json.read(Json.write(pairs), Pairs.class)).isEqualTo(pairs);

    Bytes repeated = Bytes.utf8("{\"pairs\": {\"1\": {\"7\": 1}, \"01\": {\"8\": 2}}}");
    assertThatThrownBy(() -> Json.read(repeated, Pairs.class)).hasMessageContaining("repeats");
  }
}
