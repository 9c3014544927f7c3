package io.tidemark.system.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher's training runs behind the command that set it off. */
class StartCachesTest {
  /** This training lasts until the command's output has been read to its end, or gives up. */
  private static final String SCRIPT =
      """
      . ../../bin/start-caches.sh
      make_caches() {
        for tenth in $(seq 600); do
          [ -e "$TIDEMARK_CACHE/training" ] || return 0
          sleep 0.1
        done
        rm "$TIDEMARK_CACHE/training"
      }
      touch "$TIDEMARK_CACHE/training"
      output=$(find_cache command 2>&1)
      rm "$TIDEMARK_CACHE/training" && ls "$TIDEMARK_CACHE"/*/training.log
      """;

  @Test
  void aProgramThatReadsTheFirstCommandsOutputDoesNotWaitForTheTraining(@TempDir Path folder)
      throws IOException {
    var shell = new ProcessBuilder("sh", "-c", SCRIPT).redirectErrorStream(true);
    shell.environment().put("TIDEMARK_CACHE", folder.toString());

    String output = new String(shell.start().getInputStream().readAllBytes(), UTF_8);

    assertThat(output.strip()).endsWith("training.log");
  }
}
