package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortenedSegmentTest {
  private static final Membership LONE = members(Membership.OLDEST_PROTOCOL, "a");
  private static final Membership THREE = members(Membership.OLDEST_PROTOCOL, "a", "b", "c");

  private final Random random = new Random(1);

  @Test
  void noCutOfSyncedEntriesPassesForATornWrite(@TempDir Path folder) {
    for (int keptBytes = 200; keptBytes < 5000; keptBytes += 150) {
      Disk disk = new FileDisk(folder.resolve("log" + keptBytes));
      fill(disk, THREE);

      shorten(disk, keptBytes);

      assertLossShows(disk);
    }
  }

  @Test
  void aLoneVoterSeesTheCutAfterAPowerCutToo() {
    for (int keptBytes = 200; keptBytes < 5000; keptBytes += 50) {
      var disk = new SimulatedDisk(random);
      fill(disk, LONE);
      disk.crash();

      shorten(disk, keptBytes);

      assertLossShows(disk);
    }
  }

  @Test
  void aLoneVoterSeesTheCutThoughItsMarkIsGone() {
    var disk = new SimulatedDisk(random);
    fill(disk, LONE);

    shorten(disk, 2000);
    disk.delete(SyncedMark.NAME);

    assertLossShows(disk);
  }

  @Test
  void noPowerCutCountsAsALoss() {
    for (int round = 0; round < 1500; round++) {
      var disk = new SimulatedDisk(random);
      fill(disk, THREE);
      disk.crash();
      disk.failAfter(round % 75);
      try {
        fill(disk, LONE);
      } catch (UncheckedIOException _) {
        // The power has gone.
      }
      disk.crash();

      assertIntact(disk);
    }
  }

  @Test
  void oneDamagedSlotOfTheMarkCountsAsNoLoss() {
    var disk = new SimulatedDisk(random);
    fill(disk, LONE);

    disk.makeUnreadable(SyncedMark.NAME, 0);

    assertIntact(disk);
  }

  @Test
  void aLogOfAnEarlierReleaseOrWithPeersNeedsNoMark() {
    for (Membership members : List.of(THREE, members(Membership.HEADS_PROTOCOL, "a"))) {
      var disk = new SimulatedDisk(random);
      fill(disk, members);

      disk.delete(SyncedMark.NAME);

      assertIntact(disk);
    }
  }

  @Test
  void aMarkThatIsDeletedUnderARunningNodeReturnsWithTheNextWrite() {
    var disk = new SimulatedDisk(random);
    fill(disk, LONE);
    try (var log = open(disk)) {
      Entries.fill(log, 1, 1, random);

      disk.delete(SyncedMark.NAME);
      Entries.fill(log, 1, 1, random);
    }

    assertIntact(disk);
  }

  private static Membership members(int protocol, String... names) {
    return new Membership(Membership.founders(List.of(names)).members(), protocol);
  }

  private void fill(Disk disk, Membership members) {
    try (var opened = open(disk)) {
      Log log = opened.log();
      log.saveVote(new Vote(1, "a", true));
      log.append(
          new LogEntry(1, log.last().seqno() + 1, 1, LogEntry.Kind.MEMBERS, members.encode()));
      for (int entries = 0; entries < 5; entries++) {
        log.append(Entries.next(log, 1, random, 1000));
        opened.writer().step();
      }
    }
  }

  private static void shorten(Disk disk, int keptBytes) {
    String newest =
        disk.list().stream().filter(name -> name.endsWith(Segment.SUFFIX)).toList().getLast();
    var kept = ByteBuffer.allocate(keptBytes);
    try (Disk.File file = disk.open(newest)) {
      file.read(0, kept);
    }
    disk.replace(newest, kept.flip());
  }

  private void assertLossShows(Disk disk) {
    try (var log = open(disk)) {
      assertThat(log.damage()).as("the damage found").isNotEmpty();
      assertThat(log.log().vote().intact()).isFalse();
    }
  }

  private void assertIntact(Disk disk) {
    try (var log = open(disk)) {
      assertThat(log.damage()).isEmpty();
      assertThat(log.log().vote().intact()).isTrue();
    }
  }

  private SegmentedLog open(Disk disk) {
    return SegmentedLog.open(disk, new LogOptions(100_000, 500, Long.MAX_VALUE), random, 0);
  }
}
