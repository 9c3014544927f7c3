package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs a test's {@code main} in a JVM of its own, for what needs a small heap or an exit. */
final class ChildProcess {
  record Ended(int exitCode, String output) {}

  private ChildProcess() {}

  /** The child gets {@code folder} as its first argument and as its temporary folder. */
  static Ended run(Class<?> main, Path folder, String heap, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heap,
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + folder,
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                folder.toString()));
    command.addAll(List.of(arguments));
    Path output = folder.resolve("output");
    Process child =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(child.waitFor(Duration.ofMinutes(3))).as("the process ends").isTrue();
      return new Ended(child.exitValue(), Files.readString(output));
    } finally {
      child.destroyForcibly();
    }
  }
}
