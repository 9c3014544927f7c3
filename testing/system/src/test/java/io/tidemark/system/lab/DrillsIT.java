package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The drills with bad disks, sick machines and operators at work. */
class DrillsIT {
  @TempDir Path folder;

  @Test
  void oldDisk() throws IOException {
    assertThat(Drills.run(folder, "old-disk --nodes 5 --seconds 10").at("/record/old_disk").asInt())
        .isEqualTo(4);
  }

  @Test
  void chaos() throws IOException {
    assertThat(Drills.run(folder, "chaos --nodes 5 --seconds 25").at("/faults").size())
        .isPositive();
  }

  @Test
  void grey() throws IOException {
    assertThat(
            Drills.run(folder, "grey --nodes 3 --seconds 15")
                .at("/half_broken_mesh/wait_max_ms")
                .asDouble())
        .isPositive();
  }

  @Test
  void operations() throws IOException {
    assertThat(
            Drills.run(folder, "operations --nodes 3 --seconds 10").at("/load/unsettled").asInt(-1))
        .isZero();
  }
}
