package io.tidemark.server.front.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadLimitTest {
  @Test
  void theThreadLimitFollowsTheShareOfTimeThatItemsCompute() {
    var limit = new ThreadLimit(2, 16);

    IntStream.range(0, 200).forEach(_ -> limit.learn(1000, 250));
    assertThat(limit.current()).isEqualTo(8);
    IntStream.range(0, 200).forEach(_ -> limit.learn(1000, 1));
    assertThat(limit.current()).isEqualTo(16);
    IntStream.range(0, 200).forEach(_ -> limit.learn(1000, 1000));
    assertThat(limit.current()).isEqualTo(2);
  }
}
