package io.tidemark.replica.tail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventFieldsTest {
  @Test
  void anEventsOwnFieldsHideNoneOfTheNodes() {
    assertThat(renamed("{'type':'buy','type_':1.10,'cursor':'9.9','inner':{'txid':1}}"))
        .isEqualTo("{'type_':'buy','type__':1.10,'cursor_':'9.9','inner':{'txid':1}}");
  }

  @Test
  void aRecordsFieldIsRenamedHoweverItGetsItsName() {
    record Plain(String type) {}
    record Named(@JsonProperty("txid") String id) {}
    record Outer(@JsonUnwrapped Plain inner) {}

    assertThat(EventFields.of(new Plain("a"))).asString(UTF_8).isEqualTo("{\"type_\":\"a\"}");
    assertThat(EventFields.of(new Named("a"))).asString(UTF_8).isEqualTo("{\"txid_\":\"a\"}");
    assertThat(EventFields.of(new Outer(new Plain("a"))))
        .asString(UTF_8)
        .isEqualTo("{\"type_\":\"a\"}");
  }

  @Test
  void otherEventsStayAsTheyAre() {
    assertThat(renamed("{'type_':'type','inner':{'txid':1}}"))
        .isEqualTo("{'type_':'type','inner':{'txid':1}}");
  }

  @Test
  void anyNameThatCanBeWrittenIsPassedOn() {
    for (String name : List.of("🍕".substring(0, 1), "n".repeat(60_000))) {
      String inner = Json.write(Map.of(name, 1)).asUtf8().replace('"', '\'');

      assertThat(renamed(inner)).isEqualTo(inner);
      assertThat(renamed("{'a':%s,'type':1}".formatted(inner)))
          .isEqualTo("{'a':%s,'type_':1}".formatted(inner));
    }
  }

  @Test
  void manyNamesThatAreAlikeArePassedOn() {
    String many =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "'north/acct-%05d>south/acct-%05d':'é'".formatted(i / 100, i % 100))
            .collect(joining(","));

    assertThat(renamed("{'type':1,%s, 'txid' :2}".formatted(many)))
        .isEqualTo("{'type_':1,%s, 'txid_' :2}".formatted(many));
  }

  private static String renamed(String json) {
    return Bytes.wrap(EventFields.renamed(Bytes.utf8(json.replace('\'', '"')).array()))
        .asUtf8()
        .replace('"', '\'');
  }
}
