package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.log.DataFolder;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.Vote;
import io.tidemark.log.Witness;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is left of a log after an error that passes. */
class StartupRecoveryTest {
  private static final int ENTRIES = 20;
  private static final int FLUSHED = 15;
  private static final int IN_AN_EARLY_RECORD = 2500;

  @Test
  void aLoneNodeWhoseStateFailsOnceKeepsTheLogAfterOldDamage(@TempDir Path path) {
    try (var folder = DataFolder.open(path.resolve("data"), "c", "a")) {
      var witness = Witness.open(path.resolve("witness"), "c", "a");
      Disk disk = folder.logDisk();
      fill(disk);
      try (Disk.File file = disk.open(disk.list().getFirst())) {
        file.write(IN_AN_EARLY_RECORD, ByteBuffer.allocate(Long.BYTES));
      }
      var salvage = new StartupRecovery(folder, witness, false, new LogOnly(disk));

      assertThatThrownBy(() -> salvage.assemble(Opening.WITHOUT_STATE))
          .hasMessageContaining("no peer to repair it from");

      assertThat(lastOf(disk, FLUSHED)).isEqualTo(ENTRIES);
    }
  }

  @Test
  void oneSectorThatCanBeReadAgainLaterCostsNothing() {
    var disk = new SimulatedDisk(new Random(1));
    fill(disk);
    String oldest = disk.list().getFirst();
    disk.makeUnreadable(oldest, IN_AN_EARLY_RECORD);
    open(disk, 0).close();

    disk.makeUnreadable(oldest, -1);

    assertThat(lastOf(disk, 0)).isEqualTo(ENTRIES);
  }

  @Test
  void aReadThatFailsOnceAfterTheLogIsOpenSetsNothingAside(@TempDir Path path) {
    var failing = new SimulatedDisk(new Random(1));
    fill(failing);
    var log = open(failing, 0);
    failing.failReads(1);
    var parts =
        new StartupRecovery.Parts() {
          @Override
          public Storage open(boolean withState) {
            try {
              throw new IllegalStateException("it has read " + log.reader().read(0, 1));
            } finally {
              failing.failReads(0);
            }
          }

          @Override
          public Assembly startOn(Storage storage) throws IOException {
            throw new IOException("there is nothing to start");
          }
        };
    try (var folder = DataFolder.open(path.resolve("data"), "c", "a")) {
      fill(folder.logDisk());
      var salvage =
          new StartupRecovery(folder, Witness.open(path.resolve("w"), "c", "a"), true, parts);

      assertThatThrownBy(() -> salvage.assemble(Opening.AS_IT_IS)).hasMessageContaining("has read");

      assertThat(lastOf(folder.logDisk(), 0)).isEqualTo(ENTRIES);
    }
  }

  private record LogOnly(Disk disk) implements StartupRecovery.Parts {
    @Override
    public Storage open(boolean withState) {
      throw new IllegalStateException("the log now ends at " + lastOf(disk, 0));
    }

    @Override
    public Assembly startOn(Storage storage) throws IOException {
      throw new IOException("there is nothing to start");
    }
  }

  private static void fill(Disk disk) {
    try (var log = open(disk, 0)) {
      log.log().saveVote(new Vote(1, "a", true));
      for (int seqno = 1; seqno <= ENTRIES; seqno++) {
        byte[] payload = new byte[1000];
        new Random(seqno).nextBytes(payload);
        log.log().append(new LogEntry(1, seqno, 1, LogEntry.Kind.DATA, payload));
        log.writer().step();
      }
    }
  }

  private static long lastOf(Disk disk, long flushed) {
    try (var log = open(disk, flushed)) {
      return log.log().last().seqno();
    }
  }

  private static SegmentedLog open(Disk disk, long flushed) {
    return SegmentedLog.open(disk, new LogOptions(8000, 0, Long.MAX_VALUE), new Random(1), flushed);
  }
}
