package io.tidemark.replica.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReceiptPageTest {
  private static final List<Integer> ALL = IntStream.range(0, 500).boxed().toList();

  @Test
  void aGrantThatEndsOrBeginsBetweenTwoPagesSkipsAndRepeatsNoOwnRow() {
    assertThat(page(page(0, 0).next().orElseThrow(), 200).rows()).isEqualTo(ALL.subList(256, 500));
    assertThat(page(page(0, 200).next().orElseThrow(), 0).rows()).isEqualTo(ALL.subList(456, 500));
  }

  @Test
  void aPlaceOfTheLastReleaseIsRefused() {
    assertThatThrownBy(() -> page(256, 0)).hasMessageContaining("first page");
  }

  private static ReceiptPage<Integer> page(int from, int firstReadable) {
    return ReceiptPage.of(ALL, from, row -> row >= firstReadable, _ -> 1);
  }
}
