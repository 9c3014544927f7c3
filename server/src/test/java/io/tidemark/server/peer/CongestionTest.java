package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionTest {
  @Test
  void renoIsNotUsedWhereRareLossesWouldStarveIt() {
    assertThat(Congestion.suitsReno(1_448, 1_000)).isTrue();
    assertThat(Congestion.suitsReno(1_448, 20_000)).isFalse();
    assertThat(Congestion.suitsReno(8_948, 20_000)).isTrue();
    assertThat(Congestion.suitsReno(8_948, 64_000)).isFalse();
  }
}
