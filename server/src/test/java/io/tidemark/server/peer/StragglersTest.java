package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.log.Entry;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private final Stragglers stragglers = new Stragglers(Set.of("e2", "e3"));

  StragglersTest() {
    for (int seqno = 1; seqno <= 3; seqno++) {
      stragglers.noteRelayed("e3", append(seqno));
      stragglers.noteRelayed("w1", append(seqno));
    }
  }

  @Test
  void aNeighbourThatAnotherRegionOvertakesIsOwedWhatItLacksOnce() {
    acknowledge("e3", 1);
    acknowledge("c1", 2);

    assertThat(stragglers.takeOverdue("e3")).containsExactly(append(2), append(3));
    assertThat(stragglers.takeOverdue("e3")).isEmpty();
  }

  @Test
  void beingBehindItsRelayOrFarAwayIsNoReasonForAnotherCopy() {
    acknowledge("e2", 3);
    acknowledge("e3", 2);
    acknowledge("e3", 1);
    acknowledge("c1", 2);

    assertThat(stragglers.takeOverdue("e3")).isEmpty();
    assertThat(stragglers.takeOverdue("w1")).isEmpty();
  }

  private void acknowledge(String member, long seqno) {
    var last = new TxId(1, seqno);
    stragglers.heard(new Ack(new Origin(member, 1), 1, 0, 0, true, true, last, seqno, List.of()));
  }

  private static Append append(int seqno) {
    var entry = new Entry(1, seqno, 1, Entry.Kind.DATA, new byte[1]);
    return new Append(new Origin("e1", 1), 1, 0, List.of(entry));
  }
}
