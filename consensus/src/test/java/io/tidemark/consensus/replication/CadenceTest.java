package io.tidemark.consensus.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.host.Timing;
import org.junit.jupiter.api.Test;

/** When a leader whose nearest majority is 20 ms away sends entries straight to it. */
class CadenceTest {
  private static final long MS = 1_000_000;
  private static final long TRIP_MILLIS = 20;

  private final Cadence cadence = new Cadence(new Timing(400 * MS));
  private long millis;
  private long bytes;

  /** Returns the share of the entries that went straight. Each is numbered by its millisecond. */
  private double write(int entries, int gapMillis, int entryBytes, int queueingMillis) {
    int straight = 0;
    for (int i = 0; i < entries; i++) {
      millis += gapMillis;
      bytes += entryBytes;
      cadence.observeLog(millis, bytes, millis * MS);
      cadence.observeCommit(millis - TRIP_MILLIS - queueingMillis, TRIP_MILLIS * MS, millis * MS);
      straight += cadence.isSplit(millis * MS) ? 1 : 0;
    }
    return (double) straight / entries;
  }

  @Test
  void busyMachinesThatDelayEveryCommitALittleKeepTheStraightCopies() {
    assertThat(write(5000, 1, 80_000, 20)).isGreaterThan(0.99);
    assertThat(write(5000, 2, 200_000, 20)).isGreaterThan(0.99);
  }

  @Test
  void aFullLinkEndsTheStraightCopiesWithinAQuarterOfASecondUntilItHasRoom() {
    assertThat(write(1000, 1, 40_000, 0)).isGreaterThan(0.9);

    assertThat(write(1000, 1, 40_000, 5000)).isLessThan(0.25);

    assertThat(write(2000, 1, 40_000, 0)).isBetween(0.4, 0.6);
  }

  @Test
  void aNewLeaderSendsItsBacklogStraightForSomeSeconds() {
    assertThat(write(400, 8, 500_000, 50)).isGreaterThan(0.95);
    assertThat(write(400, 8, 500_000, 50)).isLessThan(0.3);
  }

  @Test
  void sparseEntriesAndBulkLoadsGoThroughHubs() {
    assertThat(write(1000, 2, 1000, 0)).isZero();
    assertThat(write(1000, 1, 256_000, 0)).isLessThan(0.01);
  }
}
