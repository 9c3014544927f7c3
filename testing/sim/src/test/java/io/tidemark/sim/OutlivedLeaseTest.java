package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.read.ReadView;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both clocks of a leader turn slow just as it is cut off, so its lease outlives its term. */
class OutlivedLeaseTest {
  private static final double RATE = 0.2;

  private final Scenario s = new Scenario(3);
  private final Machine old = s.leader();
  private final Bank.Move move = s.clients.newMove().as(false, 0, Bank.Kind.PLAIN);

  @Test
  void itDoesNotCallAnInvalidWritePending() {
    assertThat(s.status(old, invalidWrite()).error()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void anInvalidWriteIsNotCalledPendingWhenItIsSentAgain() {
    invalidWrite();

    Attempt resend = s.clients.write(old.running(), List.of(move)).getFirst();
    s.await("an answer", () -> resend.status() != null || resend.over());

    assertThat(resend.status()).isNull();
    assertThat(resend.unknown()).isTrue();
  }

  @Test
  void itDoesNotDenyACommitOfTheNextTerm() {
    invalidWrite();
    TxId later = s.commit(s.leaderAmong(s.allBut(old)));

    assertThat(s.status(old, later).error()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aCurrentReadStillShowsTheInvalidWrite() {
    TxId id = invalidWrite();

    assertThat(old.running().replicaStatus().mayShow(id, old.clock()))
        .as("whether it may show the write")
        .isTrue();
  }

  /** The twin of the test above: this leader has heard the same, and its clocks show the same. */
  @Test
  void aWriteIsVisibleAsPendingBeforeAnyPeerHasAnswered() {
    s.isolate(old);
    Attempt write = s.write(old, move);
    s.run(ofMillis(100));

    assertThat(write.status()).isEqualTo(TxStatus.PENDING);
    assertThat(old.running().service().prepareRead(ReadView.CURRENT, null)).isCompleted();
    assertThat(old.running().replicaStatus().current(old.clock())).isEqualTo(write.id());
  }

  private TxId invalidWrite() {
    s.isolate(old);
    old.setClockRate(RATE);
    slowTheWallClock(s.world.now());
    TxId id = requireNonNull(s.write(old, move).id());
    s.cluster.contract().ignore(old);
    assertThat(s.status(s.leaderAmong(s.allBut(old)), id).answer()).isEqualTo(TxStatus.INVALID);
    assertThat(Scenario.inOffice(old)).isTrue();
    return id;
  }

  private void slowTheWallClock(long since) {
    old.setWallClockError(ofNanos((long) ((since - s.world.now()) * (1 - RATE))));
    s.world.after(World.MS, () -> slowTheWallClock(since));
  }
}
