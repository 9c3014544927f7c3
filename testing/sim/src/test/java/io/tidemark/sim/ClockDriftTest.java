package io.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.known.KnownIssue;
import io.tidemark.server.replica.Standing;
import org.junit.jupiter.api.Test;

/** What happens past the drift that leases allow for. */
class ClockDriftTest {
  @Test
  @KnownIssue("A cut-off leader whose monotonic clock stands still says Pending after Invalid")
  void aLeaderWhoseClockHasStoppedNeverSaysPendingOfAnInvalidWrite() {
    var s = new Scenario(3);
    Machine old = s.leader();
    s.isolate(old);
    TxId doomed = s.write(old).id();
    // With no message and no tick, this is all that it would ever answer from.
    Standing standing = old.running().standing();
    long stoppedAt = old.clock();

    assertThat(s.status(s.leaderAmong(s.allBut(old)), doomed).answer()).isEqualTo(TxStatus.INVALID);

    assertThat(standing.status(doomed, stoppedAt)).isNotEqualTo(TxStatus.PENDING);
  }
}
