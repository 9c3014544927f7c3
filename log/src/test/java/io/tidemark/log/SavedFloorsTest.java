package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SavedFloorsTest {
  private static final Floor WITHOUT_HEAD = Floor.atLeast(new TxId(3, 24));

  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

  @Test
  void theLargestSetOfFloorsComesBackAsItWas() {
    var epoch = new Epoch(new HistoryId("ab".repeat(HistoryId.BYTES)), 2);
    String longest = "x".repeat(Floor.MAX_TEXT_BYTES);
    var floors = new ArrayList<>(List.of(WITHOUT_HEAD));
    for (int term = 4; floors.size() < Floor.MAX_KEPT; term++) {
      var head = new Head(epoch, new TxId(term, 90), -5, 80, -6);
      floors.add(Floor.of(head, longest, longest).withForked(term % 2 == 0));
    }
    Vote vote = new Vote(3, "a", true).distrusted("it is old").withFloors(floors);

    VoteFile.write(disk, vote);

    assertThat(VoteFile.read(disk)).contains(vote);
  }

  @Test
  void aMissedCommitThatRelease020StoredIsReadAsAFloorWithoutAHead() {
    Vote vote = new Vote(3, null, true).withFloors(List.of(WITHOUT_HEAD));
    var oldFormat = new FileEnvelope("TMVT", 1, 2, "vote file");
    ByteBuffer oldBody =
        ByteBuffer.allocate(30)
            .putLong(3)
            .putInt(-1)
            .put(new byte[] {1, 0})
            .putLong(3)
            .putLong(24)
            .flip();

    disk.replace(VoteFile.NAME, oldFormat.wrap(oldBody));
    assertThat(VoteFile.read(disk)).contains(vote);
  }
}
