package io.tidemark.server.front.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.log.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PendingFileTest {
  private SimulatedDisk disk = new SimulatedDisk(new Random(1));
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");

  @Test
  void powerCutsThatTearLongTextsLoseNoFinishedWriteAndRaiseNoDoubt() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      disk = new SimulatedDisk(random);
      PendingFile file = restart();
      for (int cut = 0; cut < 10; cut++) {
        String durable = file.text();
        String next = Integer.toString(cut).repeat(random.nextInt(1, 10_000));
        disk.failAfter(random.nextInt(12));
        try {
          file.write(next);
          durable = next;
        } catch (UncheckedIOException _) {
          // The power has gone.
        }
        file = restart();
        assertThat(file.text()).isIn(durable, next);
        assertThat(file.isInDoubt()).isFalse();
      }
    }
  }

  @Test
  void theDoubtAfterDamageToBothFilesOutlastsRestartsButNotADay() {
    restart().write("lost\n");
    for (String name : disk.list()) {
      disk.replace(name, ByteBuffer.allocate(0));
    }
    restart().write("kept\n");

    PendingFile file = restart();
    assertThat(file.isInDoubt()).isTrue();
    assertThat(file.text()).isEqualTo("kept\n");
    now = now.plus(PendingFile.DOUBT);
    assertThat(file.isInDoubt()).isFalse();
  }

  private PendingFile restart() {
    disk.crash();
    return new PendingFile(disk, () -> now);
  }
}
