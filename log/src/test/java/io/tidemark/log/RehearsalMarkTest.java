package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.history.HistoryId;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class RehearsalMarkTest {
  @Test
  void theMarkOfARehearsalSurvivesEveryChangeOfTheTermsAndTheirEncoding() {
    TermHistory real = TermHistory.EMPTY.with(1, 1).afterGap(TermHistory.Gap.RESTORE, 50, 9);
    TermHistory later =
        real.asRehearsal()
            .with(51, 10)
            .withFounding(10, new HistoryId("a".repeat(32)))
            .afterRecovery(90, 20, 51)
            .with(91, 30)
            .truncateAfter(25);
    var bytes = ByteBuffer.allocate(later.encodedBytes());
    later.encode(bytes);

    assertThat(TermHistory.decode(bytes.flip())).isEqualTo(later).matches(TermHistory::isRehearsal);
    assertThat(real.isRehearsal()).isFalse();
  }
}
