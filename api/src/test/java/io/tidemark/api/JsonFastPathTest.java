package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.api.json.Strictness;
import io.tidemark.api.procedure.Decline;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The fast path gives the values, the bytes and the refusals that Jackson alone would give. */
class JsonFastPathTest {
  record Leg(String account, long amount) {
    Leg {
      if (amount == 0) {
        throw new Decline("nothing_to_pay");
      }
    }
  }

  record Numbers(long a, int b, double c, boolean d, Long e, Integer f, Double g, Boolean h) {}

  record Texts(
      Instant at, LocalDate valueDate, Duration within, UUID id, TxId txid, BigDecimal rate) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Binary(Bytes key, byte[] raw) {
    @Override
    public String toString() {
      return key + Arrays.toString(raw);
    }
  }

  record Nested(
      List<Leg> legs, Leg one, Set<String> tags, Map<String, List<Long>> sums, Role role) {}

  enum Side {
    @JsonProperty("buy")
    BUY,
    SELL {};

    @Override
    public String toString() {
      return this == BUY ? "buy" : name();
    }
  }

  record Renamed(String first, @JsonProperty("short") Long lacking, Side side) {}

  record Single(String hold) {
    Single(int number) {
      this("hold-" + number);
    }
  }

  record Empty() {}

  public record WithGetter(long net, long tax) {
    public long getTotal() {
      return net + tax;
    }
  }

  record Annotated(@JsonAlias("other") String name, @JsonIgnore String secret) {}

  interface Hiding {
    @JsonIgnore
    String secret();
  }

  record Inheriting(String name, String secret) implements Hiding {}

  record Required(@JsonProperty(value = "name", required = true) String name) {}

  record Bag(List<String> items) implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return items.iterator();
    }
  }

  record Chain(String name, Chain next) {}

  private static final List<Class<?>> ORDINARY =
      List.of(
          Leg.class,
          Numbers.class,
          Texts.class,
          Binary.class,
          Nested.class,
          Renamed.class,
          Single.class,
          Empty.class,
          WithGetter.class);

  private static final List<Class<?>> UNUSUAL =
      List.of(Annotated.class, Inheriting.class, Required.class, Bag.class, Chain.class);

  @Property(tries = 60_000, seed = "1")
  void anyDocumentGetsJacksonsValueOrJacksonsRefusal(@ForAll Random random) throws IOException {
    List<Class<?>> types = random.nextInt(10) == 0 ? UNUSUAL : ORDINARY;
    Class<?> type = types.get(random.nextInt(types.size()));
    Bytes json = new RandomJson(random.nextLong()).document(type);

    assertAgrees(json, type, Strictness.EXACT, () -> Json.read(json, type));
    assertAgrees(json, type, Strictness.STORED, () -> Json.readStored(json, type));
    assertAgrees(json, type, Strictness.KNOWN, () -> Json.readKnown(json, type));
    assertAgrees(
        json,
        type,
        Strictness.ARGUMENTS,
        () -> Json.readArguments(JsonDocument.scan(json.array()), type));
  }

  @Test
  void nearlyEveryValidDocumentOfAnOrdinaryRecordTakesTheFastPath() {
    for (Class<?> type : ORDINARY) {
      int valid = 0;
      int fast = 0;
      for (long seed : new Random(1).longs(500).toArray()) {
        Bytes json = new RandomJson(seed).document(type);
        Object value = outcomeOf(() -> Json.readWithJackson(json, type, Strictness.ARGUMENTS));
        if (type.isInstance(value)) {
          valid++;
          fast +=
              Json.CODECS.tryRead(JsonDocument.scan(json.array()), type, Strictness.EXACT) == null
                  ? 0
                  : 1;
          assertThat(Json.CODECS.tryWrite(value)).as("%s", value).isNotNull();
        }
      }
      assertThat(valid).as("valid documents of %s", type).isGreaterThan(150);
      assertThat(fast).as("fast reads of %s", type).isGreaterThan(valid * 9 / 10);
    }
  }

  @Test
  void everyCharacterIsWrittenAsJacksonWritesIt() throws IOException {
    for (int character = 0; character <= Character.MAX_VALUE; character++) {
      var value = new Single("x".repeat(character % 600) + (char) character + "y");
      assertThat(Json.CODECS.tryWrite(value)).isEqualTo(Json.MAPPER.writeValueAsBytes(value));
    }
  }

  static final class Counted extends ArrayList<String> {
    private static final long serialVersionUID = 1L;

    @JsonValue
    int count() {
      return size();
    }
  }

  @Test
  void aResultOfAnyClassIsWrittenAsJacksonWritesIt() throws IOException {
    for (Object result :
        List.of(
            7,
            Long.MIN_VALUE,
            "paid",
            Double.NaN,
            1.5f,
            Side.SELL,
            Bytes.EMPTY,
            new Counted(),
            new Leg[] {new Leg("a", 1)},
            Map.of(1, 2),
            Map.of("legs", List.of(new Leg("a", 1)), "none", Set.of()),
            Arrays.asList(null, true, List.of(List.of(List.of(List.of(List.of(1)))))))) {
      assertThat(Json.write(result).array()).isEqualTo(Json.MAPPER.writeValueAsBytes(result));
    }
  }

  record Envelope(String from, String body) {
    @Override
    public String body() {
      return Json.write(new Single(body)).asUtf8();
    }
  }

  @Test
  void anAccessorMayItselfWriteJson() {
    assertThat(Json.write(new Envelope("a", "b")).asUtf8())
        .isEqualTo("{\"from\":\"a\",\"body\":\"{\\\"hold\\\":\\\"b\\\"}\"}");
  }

  @Test
  void jacksonsLimitsHoldInAFieldThatIsSkipped() {
    for (String field :
        List.of(
            "\"deep\":" + "[".repeat(2_000) + "]".repeat(2_000),
            "\"long\":" + "1".repeat(2_000),
            "\"" + "n".repeat(60_000) + "\":1")) {
      assertThatThrownBy(() -> Json.readStored(Bytes.utf8("{" + field + "}"), Single.class))
          .hasMessageContaining("exceeds the maximum");
    }
  }

  /** Compares by text, which shows the order of a map and the message of a refusal. */
  private static void assertAgrees(
      Bytes json, Class<?> type, Strictness strictness, Supplier<Object> read) throws IOException {
    Object found = outcomeOf(read);
    Object expected = outcomeOf(() -> Json.readWithJackson(json, type, strictness));
    assertThat(found).as("%s: %s", strictness, json.asUtf8()).hasToString(expected.toString());
    if (type.isInstance(found)) {
      assertThat(Json.write(found).array()).isEqualTo(Json.MAPPER.writeValueAsBytes(expected));
    }
  }

  private static Object outcomeOf(Supplier<Object> read) {
    try {
      return read.get();
    } catch (RuntimeException refusal) {
      return refusal;
    }
  }
}
