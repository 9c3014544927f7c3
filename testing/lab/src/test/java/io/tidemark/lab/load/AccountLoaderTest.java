package io.tidemark.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountLoaderTest {
  private static final List<Integer> BATCH = IntStream.range(0, 11).boxed().toList();

  private final List<List<Integer>> calls = new ArrayList<>();

  @Test
  void aBatchThatOutrunsTheTimeLimitIsOpenedInParts() {
    AccountLoader.inPartsIfSlow(
        BATCH,
        part -> {
          if (part.size() > 3) {
            throw new TidemarkException(ErrorCode.PROCEDURE_FAILED, "it ran past its limit");
          }
          calls.add(part);
        });

    assertThat(calls.stream().flatMap(List::stream)).containsExactlyElementsOf(BATCH);
  }

  @ParameterizedTest
  @CsvSource({"PROCEDURE_FAILED, 5", "FORBIDDEN, 1"})
  void aLastingFailureEndsTheLoad(ErrorCode code, int attempts) {
    var failure = new TidemarkException(code, "no");

    assertThatThrownBy(
            () ->
                AccountLoader.inPartsIfSlow(
                    BATCH,
                    part -> {
                      calls.add(part);
                      throw failure;
                    }))
        .isSameAs(failure);
    assertThat(calls).hasSize(attempts);
  }
}
