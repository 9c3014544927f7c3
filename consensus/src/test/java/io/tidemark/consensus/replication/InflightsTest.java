package io.tidemark.consensus.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.LogEntry;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class InflightsTest {
  private static final long MS = 1_000_000;

  private final ConsensusSettings settings =
      ConsensusSettings.of(
          "test",
          new NodeId("a", 0),
          "east",
          Membership.FIRST_PROTOCOL,
          Membership.founders(List.of("a", "b", "c")),
          null);
  private final Inflights inflights = new Inflights("b", 0, settings, 0);

  @Test
  void afterALongSilenceWhatWasOnItsWayIsSentAgainAtOnceButFewMessagesAtFirst() {
    acknowledge(0, 0);
    assertThat(fillWindow(false)).isEqualTo(64);

    acknowledge(1, 30_000 * MS);

    assertThat(inflights.sent()).isEqualTo(1);
    assertThat(fillWindow(true)).isEqualTo(4);
  }

  @Test
  void aBacklogThatQueuesOnAFullLinkIsNotTakenForLostWhenItsMessagesOvertakeEachOther() {
    var _ = fillWindow(true);
    Gap[] second = {new Gap(1, 2), new Gap(9, Long.MAX_VALUE)};

    for (long millis = 900; millis <= 2400; millis += 100) {
      acknowledge(1, millis * MS, second);
      assertThat(inflights.isStuck(false)).isFalse();
    }
    acknowledge(1, 3000 * MS, second);
    assertThat(inflights.isStuck(false)).isTrue();
  }

  /** Sends whole messages of one version each, and returns how many there was room for. */
  private int fillWindow(boolean isOld) {
    int count = 0;
    for (; inflights.hasRoom(); count++) {
      var payload = new byte[settings.messageBytes()];
      var entry = new LogEntry(1, inflights.sent() + 1, 1, LogEntry.Kind.DATA, payload);
      inflights.onSent(List.of(entry), isOld, Route.direct("a", "b"), 0);
    }
    return count;
  }

  private void acknowledge(long seqno, long now, Gap... gaps) {
    TxId last = seqno == 0 ? TxId.ZERO : new TxId(1, seqno);
    var from = new Origin("b", 1);
    inflights.onAck(
        new Ack(
            from,
            1,
            now,
            now,
            true,
            true,
            last,
            seqno,
            seqno,
            false,
            false,
            false,
            false,
            false,
            List.of(gaps)),
        now);
  }
}
