package io.tidemark.replica.lead;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EntryPacerTest {
  private static final long MS = 1_000_000;
  private static final long LAST_ENTRY = 200 * MS;

  private final EntryPacer pacer = new EntryPacer();

  @BeforeEach
  void sealFortyWritesEachMillisecond() {
    for (long now = MS; now <= LAST_ENTRY; now += MS) {
      pacer.onEntry(40, now);
    }
  }

  @Test
  void anEntryWithASpacingsWorthOfWritesLeavesEarlyAndAThinOneLate() {
    assertThat(pacer.dueNanos(41, MS, 0)).isEqualTo(LAST_ENTRY + MS / 2);
    assertThat(pacer.dueNanos(30, MS, 0)).isEqualTo(LAST_ENTRY + 3 * MS / 2);
  }

  @Test
  void aFullEntryStillKeepsTheLeastDistance() {
    assertThat(pacer.dueNanos(500, MS, MS)).isEqualTo(LAST_ENTRY + MS);
  }

  @Test
  void aTermsFirstWriteWaitsForNothingWhateverTheClockReads() {
    assertThat(new EntryPacer().dueNanos(1, MS, MS)).isLessThan(Long.MIN_VALUE / 4);
  }
}
