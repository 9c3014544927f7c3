package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that has kept running since the archive ended at 2.3 is recovered at 2.5. */
class ArchiveEndTest {
  private static final TermHistory BEFORE = TermHistory.EMPTY.with(2, 1);
  private static final TermHistory RECOVERED = BEFORE.afterRecovery(9, 6, 2);
  private static final TxId COMMITTED = new TxId(9, 6);

  private long nowNanos;
  private final ArchiveEnd end = start(TxId.ZERO);

  @BeforeEach
  void recover() throws IOException {
    end.lookUp(() -> new TxId(2, 3));
    nowNanos += Duration.ofHours(1).toNanos();
    assertThat(end.isWithin(BEFORE, new TxId(2, 5), false)).isTrue();
    assertThat(mayServe()).as("before it has looked again").isFalse();
  }

  @Test
  void itNeverServesIfTheArchiveHasMore() throws IOException {
    end.lookUp(() -> new TxId(2, 35));
    nowNanos += Duration.ofHours(1).toNanos();
    assertThat(mayServe()).isFalse();
  }

  @Test
  void itServesIfNot() throws IOException {
    end.lookUp(() -> new TxId(2, 5));
    assertThat(mayServe()).isTrue();
  }

  @Test
  void itWaitsForAnArchiveThatIsSlowOrFails() {
    nowNanos += Duration.ofHours(1).toNanos();
    assertThat(mayServe()).isFalse();
    assertThat(end.isWithin(RECOVERED, COMMITTED, true)).isFalse();
    assertThat(end.isWithin(RECOVERED.with(10, 7), new TxId(10, 7), true)).isFalse();
    assertThat(end.isAwaited()).isTrue();
  }

  @Test
  void aRestartEndsThatWait() {
    ArchiveEnd restarted = start(end.lastSeen());
    assertThat(restarted.isWithin(RECOVERED, COMMITTED, true)).isTrue();
  }

  @Test
  void aStartingNodeWaitsThreeSecondsForAnArchiveThatGivesNoAnswer() {
    ArchiveEnd restarted = start(end.lastSeen());
    assertThat(restarted.isWithin(RECOVERED, COMMITTED, false)).isFalse();
    nowNanos += Duration.ofSeconds(3).toNanos();
    assertThat(restarted.isWithin(RECOVERED, COMMITTED, false)).isFalse();
    nowNanos++;
    assertThat(restarted.isWithin(RECOVERED, COMMITTED, false)).isTrue();
  }

  @Test
  void aRestartDoesNotMakeItForgetThatTheArchiveHasMore() throws IOException {
    end.lookUp(() -> new TxId(2, 35));
    ArchiveEnd restarted = start(end.lastSeen());
    nowNanos += Duration.ofHours(1).toNanos();
    assertThat(restarted.isWithin(RECOVERED, COMMITTED, true)).isFalse();

    restarted.lookUp(() -> TxId.ZERO);
    assertThat(restarted.isWithin(RECOVERED, COMMITTED, false)).as("once it is emptied").isTrue();
  }

  @Test
  void aNodeThatCatchesUpAcrossAnElectionWaitsToo() {
    ArchiveEnd joining = start(TxId.ZERO);
    assertThat(joining.isWithin(TermHistory.EMPTY, TxId.ZERO, true)).isTrue();
    assertThat(joining.isWithin(RECOVERED.with(10, 7), new TxId(10, 7), true)).isFalse();
    assertThat(joining.isAwaited()).isTrue();
  }

  @Test
  void unlessItHasSeenTheRecoveryInTheArchive() throws IOException {
    ArchiveEnd joining = start(TxId.ZERO);
    joining.lookUp(() -> COMMITTED);
    assertThat(joining.isWithin(TermHistory.EMPTY, TxId.ZERO, false)).isFalse();
    assertThat(joining.isWithin(RECOVERED.with(10, 7), new TxId(10, 7), true)).isTrue();
  }

  private ArchiveEnd start(TxId lastSeen) {
    return new ArchiveEnd(lastSeen, () -> nowNanos, () -> {});
  }

  private boolean mayServe() {
    return end.isWithin(RECOVERED, COMMITTED, false);
  }
}
