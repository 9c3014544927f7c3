package io.tidemark.consensus.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.log.LogEntry;
import org.junit.jupiter.api.Test;

class EarlyEntriesTest {
  @Test
  void entriesComeOutInOrderAndTheGapsBetweenThemAreNamed() {
    var early = new EarlyEntries(1 << 20);
    early.add(entry(41));
    early.add(entry(11));
    early.add(entry(21));
    early.add(entry(21));

    assertThat(early.takeAfter(0)).isNull();
    assertThat(early.gapsAfter(0))
        .containsExactly(new Gap(0, 10), new Gap(30, 40), new Gap(50, Long.MAX_VALUE));
    assertThat(early.takeAfter(10)).isEqualTo(entry(11));
    assertThat(early.takeAfter(20)).isEqualTo(entry(21));
    assertThat(early.takeAfter(30)).isNull();
  }

  @Test
  void pastItsBoundItKeepsTheEntriesThatAreNeededFirst() {
    var early = new EarlyEntries(Inflights.weight(entry(1)));
    for (long firstSeqno = 91; firstSeqno > 0; firstSeqno -= 10) {
      early.add(entry(firstSeqno));
    }

    assertThat(early.takeAfter(0)).isEqualTo(entry(1));
    assertThat(early.takeAfter(10)).isEqualTo(entry(11));
    assertThat(early.takeAfter(20)).isNull();
  }

  private static LogEntry entry(long firstSeqno) {
    return new LogEntry(1, firstSeqno, 10, LogEntry.Kind.DATA, new byte[100]);
  }
}
