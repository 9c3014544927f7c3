package io.tidemark.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ConfinedThreadTest {
  @Test
  void oneThreadMovesAndItsProcessStays() throws Exception {
    Cores all = Cores.allowed();
    Cores first = all.part(0, 1);
    var status =
        new FutureTask<>(
            () -> {
              first.confineThisThread();
              return Files.readAllLines(Path.of("/proc/thread-self/status"));
            });

    Thread.ofPlatform().start(status);

    assertThat(status.get()).contains("Cpus_allowed_list:\t" + first);
    assertThat(Cores.allowed()).isEqualTo(all);
  }
}
