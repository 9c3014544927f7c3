package io.tidemark.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.tidemark.cli.ledger.AccountSums.Sum;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccountSumsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void theSumsAreTheSameHoweverFewFitInMemory(int inMemory, @TempDir Path folder)
      throws IOException {
    var random = new Random(inMemory);
    List<Sum> present = List.of(new Sum("a/1,EUR", 0, 0, 5), new Sum("a/quiet,EUR", 0, 0, 9));
    var expected = new TreeMap<String, Sum>();
    present.forEach(sum -> expected.put(sum.key(), sum));

    try (var sums = new AccountSums(folder, inMemory)) {
      for (int i = 0; i < 600; i++) {
        var part = new Sum("a/" + random.nextInt(120) + ",EUR", 1, random.nextLong(), -i);
        expected.merge(part.key(), part, Sum::plus);
        sums.add(part);
      }

      assertThat(folder.toFile().list()).hasSizeLessThanOrEqualTo(65);
      assertThat(ImmutableList.copyOf(sums.with(List.of(present.iterator()))))
          .containsExactlyElementsOf(expected.values());
    }
    assertThat(folder).isEmptyDirectory();
  }
}
