package io.tidemark.lab.load.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.lab.load.drive.Schedule.Phase;
import io.tidemark.lab.load.measure.Tally;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  @Test
  void aLongPhaseIsCutIntoPartsThatLeaveNoGap() {
    Schedule whole =
        Schedule.warmUp(100, Duration.ofSeconds(20)).then(100, Duration.ofSeconds(401));

    List<Phase> parts = whole.inParts().phases();

    assertThat(parts).hasSize(5).startsWith(whole.phases().get(0), whole.phases().get(1));
    for (int i = 1; i < parts.size(); i++) {
      assertThat(parts.get(i).startNanos()).isEqualTo(parts.get(i - 1).endNanos());
    }
    assertThat(parts.getLast().endNanos()).isEqualTo(whole.endNanos());
  }

  @Test
  void joiningPartsCountsEachWriteOnceInItsOwnPhase() {
    var parts = new Tally(4, 1);
    parts.phases().forEach(part -> part.record(0, false, 1_000_000, 0));

    Tally whole = parts.joined(List.of(1, 3));

    assertThat(whole.phases()).extracting(phase -> phase.waits().count()).containsExactly(1L, 3L);
  }
}
