package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaffingTest {
  @Test
  void aFullLeaderTakesOneHelperAtATime() {
    assertThat(Staffing.ALONE.next(99, true)).isEqualTo(Staffing.WITH_PACKER);
    assertThat(Staffing.WITH_PACKER.next(80, true)).isEqualTo(Staffing.WITH_PACKER);
    assertThat(Staffing.WITH_PACKER.next(99, true)).isEqualTo(Staffing.RELIEVED);
  }

  /** The loads are those that each staffing has at 40,000 writes a second. */
  @Test
  void helpersThatABurstBroughtAreLetGoAtAnOrdinaryRate() {
    assertThat(Staffing.RELIEVED.next(56, true).next(62, true).next(75, true))
        .isEqualTo(Staffing.ALONE);
    assertThat(Staffing.RELIEVED.next(22, false).next(40, false)).isEqualTo(Staffing.ALONE);
  }
}
