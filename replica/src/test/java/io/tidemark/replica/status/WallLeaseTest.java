package io.tidemark.replica.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class WallLeaseTest {
  private static final long MS = 1_000_000;

  private long wallMillis;
  private final WallLease lease =
      new WallLease(() -> Instant.ofEpochMilli(wallMillis), Duration.ofMillis(400), 0);

  @Test
  void onlyAHeartbeatFromAfterAStandstillGivesALease() {
    wallMillis = 100;
    WallLease.End before = lease.endOf(50 * MS, 450 * MS, 100 * MS);
    assertThat(before.hasPassed()).isFalse();

    wallMillis += 5000;
    assertThat(before.hasPassed()).isTrue();
    // The acknowledgement of a heartbeat from before the pause was waiting in the socket.
    assertThat(lease.endOf(100 * MS, 500 * MS, 101 * MS).hasPassed()).isTrue();
    assertThat(lease.endOf(100 * MS, 500 * MS, 106 * MS).hasPassed()).isTrue();
    assertThat(lease.endOf(150 * MS, 550 * MS, 160 * MS).hasPassed()).isFalse();
  }

  @Test
  void aStandstillIsNoticedThoughTheCoreStepsEveryMillisecond() {
    while (!lease.endOf(0, 400 * MS, 0).hasPassed() && wallMillis < 1000) {
      wallMillis++;
    }
    assertThat(wallMillis).isBetween(400L, 409L);
  }
}
