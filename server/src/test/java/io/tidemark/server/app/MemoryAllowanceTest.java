package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryAllowanceTest {
  private volatile byte[] garbage = new byte[0];

  @Test
  void garbageSpendsItLongBeforeTheRunIsASuspect() {
    var allowance = new MemoryAllowance();
    assertThat(allowance.isSpent()).isFalse();

    for (long bytes = 0; bytes < MemoryAllowance.SUSPECT_BYTES / 2; bytes += garbage.length) {
      garbage = new byte[100_000];
    }

    assertThat(allowance.isSpent()).isTrue();
    assertThat(new MemoryAllowance().isSpent()).as("the next page's").isFalse();
  }
}
