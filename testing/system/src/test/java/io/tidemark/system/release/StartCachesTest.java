package io.tidemark.system.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

  /** Gives a jar more blocks, as a file system may when it writes a new file back. */
  private static final String MORE_BLOCKS =
      """
      . ../../bin/start-caches.sh
      home=$TIDEMARK_CACHE lib=$TIDEMARK_CACHE/lib
      mkdir "$lib" "$home/conf"
      truncate -s 1M "$lib/a.jar" && touch -d @1 "$lib/a.jar" && cache_folder
      head -c 1M /dev/zero >"$lib/a.jar" && touch -d @1 "$lib/a.jar" && cache_folder
      touch -d @2 "$lib/a.jar" && cache_folder
      """;

  @Test
  void theCachesFitWhileAJarOnlyTakesMoreBlocksAndNotOnceItHasChanged(@TempDir Path folder)
      throws IOException {
    List<String> caches = run(MORE_BLOCKS, folder).lines().toList();

    assertThat(caches).hasSize(3);
    assertThat(caches.get(1)).isEqualTo(caches.get(0)).isNotEqualTo(caches.get(2));
  }

  @Test
  void aProgramThatReadsTheFirstCommandsOutputDoesNotWaitForTheTraining(@TempDir Path folder)
      throws IOException {
    assertThat(run(SCRIPT, folder).strip()).endsWith("training.log");
  }

  private static String run(String script, Path caches) throws IOException {
    var shell = new ProcessBuilder("sh", "-c", script).redirectErrorStream(true);
    shell.environment().put("TIDEMARK_CACHE", caches.toString());
    return new String(shell.start().getInputStream().readAllBytes(), UTF_8);
  }
}
