package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.api.TxId;
import io.tidemark.log.WitnessState.PeerNote;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessTest {
  private static WitnessState at(long seqno) {
    return new WitnessState(77, new Vote(4, "n2", true), new TxId(4, seqno));
  }

  @Test
  void theNextProcessFindsTheLastUpdateUnlessItWasCleared() throws IOException {
    assumeTrue(Files.isDirectory(Path.of("/dev/shm")));
    Path folder = Files.createTempDirectory(Path.of("/dev/shm"), "tidemark-test");
    try {
      for (int seqno = 1; seqno <= 3; seqno++) {
        Witness.open(folder, "c", "n1").update(at(seqno));
        assertThat(Witness.open(folder, "c", "n1").read()).contains(at(seqno));
      }
      Witness.open(folder, "c", "n1").clear();
      assertThat(Witness.open(folder, "c", "n1").read()).isEmpty();
    } finally {
      Files.delete(folder.resolve("c.n1.witness"));
      Files.delete(folder);
    }
  }

  @Test
  void theMostPeersFitBesideTheLongestVote() {
    var vote = new Vote(4, new NodeId("n".repeat(64), Integer.MAX_VALUE).toString(), true);
    var peers = Collections.nCopies(WitnessState.MAX_PEERS, new PeerNote(1, 2, -3, 4));
    var state = new WitnessState(77, vote, new TxId(4, 9), new TxId(4, 8), peers);
    var slots = ByteBuffer.allocate(1024);

    new Witness(slots).update(state);

    assertThat(new Witness(slots).read()).contains(state);
  }

  @Test
  void anUpdateCutShortLeavesTheOneBefore() {
    var slots = ByteBuffer.allocate(1024);
    var witness = new Witness(slots);
    witness.update(at(1));
    witness.update(at(2));
    slots.putLong(24, 0);
    assertThat(new Witness(slots).read()).contains(at(1));
  }

  @Test
  void aWitnessOnDiskVouchesForNothing(@TempDir Path folder) throws IOException {
    assumeFalse(Files.getFileStore(folder).type().equals("tmpfs"));
    Witness.open(folder, "c", "n1").update(at(1));
    assertThat(Witness.open(folder, "c", "n1").read()).isEmpty();
  }

  @Test
  void aFolderThatCannotTakeTheFileCostsOnlyTheWitness(@TempDir Path folder) throws IOException {
    Path blocked = Files.createFile(folder.resolve("file")).resolve("witness");
    Witness.open(blocked, "c1", "a").update(new WitnessState(1, Vote.NONE, TxId.ZERO));

    assertThat(Witness.open(blocked, "c1", "a").read()).isEmpty();
  }
}
