package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CongestionTest {
  @Test
  void renoReplacesOnlyBbr() {
    assertThat(Congestion.prefersReno("bbr", "reno cubic bbr")).isTrue();
    assertThat(Congestion.prefersReno("bbr", "")).isTrue();
    assertThat(Congestion.prefersReno("cubic", "reno cubic")).isFalse();
  }

  @Test
  void renoIsNotAskedForWhereTheKernelWouldRefuseIt() {
    assertThat(Congestion.prefersReno("bbr", "cubic bbr")).isFalse();
  }
}
