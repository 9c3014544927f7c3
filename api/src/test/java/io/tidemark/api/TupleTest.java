package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.procedure.RecordKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TupleTest {
  private static final int[] POINTS = "\0\n !$%&+/a\u007fé\uffff😀".codePoints().toArray();

  private record Item(long priority, String reference, long arrival) {
    Bytes key() {
      return Tuple.of("bank").descending(priority).text(reference).number(arrival).key();
    }
  }

  @Test
  void keysSortAsTheirPartsDoAndGiveThemBack() {
    var random = new Random(1);
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      int[] text = random.ints(random.nextInt(4), 0, POINTS.length).map(at -> POINTS[at]).toArray();
      items.add(new Item(number(random), new String(text, 0, text.length), number(random)));
    }

    items.sort(Comparator.comparing(Item::key));

    assertThat(items)
        .isSortedAccordingTo(
            Comparator.comparing(Item::priority, Comparator.reverseOrder())
                .thenComparing(item -> Bytes.utf8(item.reference()))
                .thenComparingLong(Item::arrival));
    for (Item item : items) {
      Tuple.Parts parts = Tuple.parts(item.key());
      assertThat(parts.name()).isEqualTo("bank");
      assertThat(new Item(parts.descending(), parts.text(), parts.number())).isEqualTo(item);
      assertThat(item.key().array()).doesNotContain(RecordKey.MARK);
    }
  }

  @Test
  void theEncodingIsTheDocumentedOne() {
    assertThat(Tuple.of("bank-001").number(42).number(-3).descending(5).text("a b").key().asUtf8())
        .isEqualTo("bank-001/b42/Z7/Z4/a%20b!");
  }

  @Test
  void aRangeHoldsOnlyKeysWithTheSameWholeParts() {
    Tuple start = Tuple.of("bank").text("ab");

    assertThat(start.range().contains(start.number(1).key())).isTrue();
    assertThat(start.range().contains(Tuple.of("bank").text("ab!").key())).isFalse();
    assertThat(start.number(1).until(start.number(10)).contains(start.number(9).key())).isTrue();
  }

  @Test
  void whatCannotBeWrittenOrReadIsRefused() {
    assertThatThrownBy(() -> Tuple.of("bank/other")).hasMessageContaining("must be 1 to 64");
    assertThatThrownBy(() -> Tuple.EMPTY.text("\ud800")).hasMessageContaining("surrogate");
    for (String key : List.of("", "a/", "b4/", "bank/", "a-1/", "s9999999999999999999/")) {
      assertThatThrownBy(() -> Tuple.parts(Bytes.utf8(key)).number())
          .hasMessageContaining("is no number");
    }
  }

  private static long number(Random random) {
    return switch (random.nextInt(10)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }
}
