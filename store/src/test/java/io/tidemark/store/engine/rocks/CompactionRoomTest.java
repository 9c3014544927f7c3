package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.known.KnownIssue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A compaction keeps its inputs until its output is whole, and stops RocksDB if that does not fit.
 * The rig's disk never really fills, so the sizes come from RocksDB's log.
 */
class CompactionRoomTest {
  private static final Pattern OUTPUT_BYTES = Pattern.compile("\"total_output_size\": (\\d+)");
  private static final int KEYS = 200_000;
  private static final int ROW_BYTES = 400;
  private static final int ROWS_PER_WRITE = 2000;

  /** More than a compaction waits for, even in a rush. */
  private static final int FLUSHES = 24;

  @TempDir Path temp;
  private final Random random = new Random(1);

  @Test
  @KnownIssue(value = "No room is kept for a compaction", failsWith = "each compaction's output")
  void aCompactionOfSmallRowsFitsOnADiskThatStillTakesWrites() throws IOException {
    var options = Rig.SMALLEST.withMemoryBytes(1 << 30).withHistory(Duration.ZERO, 1 << 30);
    long mostFreeBytes = 0;
    try (var rig = new Rig(temp, options)) {
      for (int first = 0; first < KEYS; first += ROWS_PER_WRITE) {
        write(rig, first, 1);
      }
      rig.settle();
      // This begins a new log, without the compactions that had an ample disk.
      rig.restart();

      for (int flush = 0; flush < FLUSHES; flush++) {
        rig.freeBytes = rig.engine.neededBytes() + OpenState.RESERVE_BYTES;
        mostFreeBytes = Math.max(mostFreeBytes, rig.freeBytes);
        write(rig, flush, KEYS / ROWS_PER_WRITE);
        rig.settle();
      }
    }

    assertThat(largestCompactionOutput())
        .as("each compaction's output")
        .isLessThanOrEqualTo(mostFreeBytes);
  }

  private void write(Rig rig, int first, int stride) {
    rig.commit(
        writer -> {
          for (int row = 0; row < ROWS_PER_WRITE; row++) {
            byte[] value = new byte[ROW_BYTES];
            random.nextBytes(value);
            writer.write(Rig.key(Rig.BALANCES, "k" + (KEYS + first + row * stride)), value);
          }
        });
  }

  /** Zero if there was none: to put a compaction off is right too. */
  private long largestCompactionOutput() throws IOException {
    String log = Files.readString(temp.resolve("db/LOG"), StandardCharsets.ISO_8859_1);
    assertThat(log).withFailMessage("RocksDB's log has no events").contains("EVENT_LOG_v1");
    return OUTPUT_BYTES
        .matcher(log)
        .results()
        .mapToLong(size -> Long.parseLong(size.group(1)))
        .max()
        .orElse(0);
  }
}
