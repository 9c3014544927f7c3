package io.tidemark.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Computes for as long as this JVM lives. */
  private final Process busy =
      new ProcessBuilder("sh", "-c", "while kill -0 $PPID; do :; done").start();

  ThrottleTest() throws IOException {}

  @AfterEach
  void end() {
    busy.destroyForcibly();
  }

  @Test
  void aBusyProcessGetsItsShareAndAllThatItWantsAfterwards() throws IOException {
    try (var _ = new Throttle(busy.pid(), 0.05)) {
      awaitCores(0.04, 0.06);
    }
    // How much it then gets depends on the machine's load, but it is always ready to run.
    Path status = Path.of("/proc/" + busy.pid() + "/status");
    for (int look = 0; look < 100; look++) {
      assertThat(Files.readAllLines(status)).contains("State:\tR (running)");
      Await.sleep(Duration.ofMillis(10));
    }
  }

  @Test
  void aThrottleEndsCleanlyAfterItsProcess() throws IOException {
    try (var _ = new Throttle(busy.pid(), 0.05)) {
      busy.destroyForcibly().onExit().join();
    }
    assertThat(ProcessHandle.current().children())
        .noneMatch(child -> child.info().commandLine().orElse("").endsWith(" " + busy.pid()));
  }

  private void awaitCores(double least, double most) {
    Await.until(
        "the process to use %s to %s cores".formatted(least, most),
        PATIENCE,
        () -> {
          double cores = Throttle.coresUsedBy(busy.pid(), Duration.ofSeconds(1));
          return cores >= least && cores <= most;
        });
  }
}
