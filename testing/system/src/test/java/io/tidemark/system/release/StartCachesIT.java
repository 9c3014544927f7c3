package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher's ahead-of-time caches. */
class StartCachesIT {
  private static final String LAUNCHER = "env TIDEMARK_CACHE=\"$PWD/caches\" ";

  /** Only notes the priority that is asked for. At the lowest, a busy machine would never train. */
  private static final String NICE =
      """
      #!/bin/sh
      echo "$1 $2" >"$0.asked"
      shift 2
      exec "$@"
      """;

  @TempDir Path folder;

  @Test
  void theFirstCommandHasThemMadeAndLaterOnesUseThemOrDoWithout() throws IOException {
    var shell = new Shell(folder);
    Path nice = Files.createDirectory(folder.resolve("tools")).resolve("nice");
    Files.setPosixFilePermissions(
        Files.writeString(nice, NICE), PosixFilePermissions.fromString("rwx------"));
    String version = shell.ok(LAUNCHER + "PATH=\"$PWD/tools:$PATH\" tidemark version");
    Path caches = only(folder.resolve("caches"));
    Await.until("the training to end", Duration.ofMinutes(9), () -> isTrained(caches));

    assertThat(caches.resolve("node.aot"))
        .as("the cache of this training:%n%s", Files.readString(caches.resolve("training.log")))
        .isNotEmptyFile();
    assertThat(nice.resolveSibling("nice.asked")).hasContent("-n 19");
    assertThat(shell.ok(LAUNCHER + "TIDEMARK_JAVA_OPTIONS=-Xlog:class+load tidemark version"))
        .contains("io.tidemark.client.TidemarkClient source: shared objects file");
    assertThat(
            shell.ok(LAUNCHER + "TIDEMARK_JAVA_OPTIONS=-Xlog:aot+codecache+init tidemark version"))
        .as("machine code, which would fit only this processor")
        .doesNotContain("AOT code entries");

    Files.delete(caches.resolve("command.aot"));
    Files.writeString(caches.resolve("command.aot"), "damaged");
    assertThat(shell.ok(LAUNCHER + "tidemark version")).isEqualTo(version);
  }

  private static boolean isTrained(Path caches) {
    try {
      Path log = caches.resolve("training.log");
      return Files.exists(log) && Files.readString(log).endsWith("The training has ended.\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path only(Path parent) throws IOException {
    try (Stream<Path> children = Files.list(parent)) {
      return children.findFirst().orElseThrow();
    }
  }
}
