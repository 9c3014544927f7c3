package io.tidemark.store.period;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SummaryTest {
  @Test
  void namesThatAnEarlierReleaseStoredCanBeRead() {
    Summary sound = with(Map.of("sales", Map.of("x".repeat(60_000), 1L, "😀\\uD83D\"", 2L)));
    Summary halved = with(Map.of("sales", Map.of("😀".substring(0, 1), 1L)));

    assertThat(Summary.decode(Json.write(sound))).isEqualTo(sound);
    assertThat(Summary.decode(Json.write(halved)).totals())
        .isEqualTo(Map.of("sales", Map.of("\\uD83D", 1L)));
  }

  @Test
  void totalsThatDoNotFitCostNoOtherTableItsOwn() {
    Map<String, Long> large =
        IntStream.range(0, 2000).boxed().collect(toMap(i -> "x".repeat(1000) + i, _ -> 1L));
    Map<String, Long> small = Map.of("north EUR", 5L);

    Summary read = Summary.decode(with(Map.of("l.pa", small, "shop.sales", large)).encode());

    assertThat(read.totals().keySet()).containsExactly("l.pa");
    assertThat(read.totals()).containsEntry("l.pa", small);
  }

  private static Summary with(Map<String, Map<String, Long>> totals) {
    return new Summary(1, new TxId(1, 5), "hash", Map.of(), totals);
  }
}
