package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.known.KnownIssue;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortenedSegmentTest {
  @TempDir Path folder;

  @Test
  @KnownIssue(
      value =
          "A shortened segment passes for a torn write if the logbook and the witness are gone too",
      failsWith = "the damage found")
  void noCutOfSyncedEntriesPassesForATornWrite() throws IOException {
    Disk disk = shortenedTo(2000);

    assertLossShows(disk);
  }

  private Disk shortenedTo(int keptBytes) throws IOException {
    Path path = folder.resolve("log" + keptBytes);
    var disk = new FileDisk(path);
    try (var log = open(disk)) {
      log.log().saveVote(new Vote(1, "a", true));
      for (int seqno = 1; seqno <= 5; seqno++) {
        byte[] payload = new byte[1000];
        new Random(seqno).nextBytes(payload);
        log.log().append(new LogEntry(1, seqno, 1, LogEntry.Kind.DATA, payload));
      }
      log.writer().step();
    }
    Path segment = path.resolve(Segment.fileName(1, Segment.SUFFIX));
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), keptBytes));
    return disk;
  }

  private static void assertLossShows(Disk disk) {
    try (var log = open(disk)) {
      assertThat(log.damage()).as("the damage found").isNotEmpty();
      assertThat(log.log().vote().intact()).isFalse();
    }
  }

  private static SegmentedLog open(Disk disk) {
    return SegmentedLog.open(disk, LogOptions.DEFAULT, new Random(1), 0);
  }
}
