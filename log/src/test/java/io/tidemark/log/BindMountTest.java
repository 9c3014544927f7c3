package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A part of the data folder is mounted from the same file system, as a container's volume is. The
 * mount exists only in a child process's own namespace.
 */
class BindMountTest {
  private static final String MOUNT_AND_RUN =
      "mount --bind \"$0\" \"$0\" && echo mounted && exec \"$@\"";

  @TempDir Path folder;

  @Test
  void aMountedLogCanMakeItsSecondLinks() throws Exception {
    assertThat(openWithMounted("log")).endsWith("linked\n");
  }

  @Test
  void aMountedEngineIsRefused() throws Exception {
    assertThat(openWithMounted("engine")).contains("has engine/ on another volume");
  }

  private String openWithMounted(String part) throws IOException, InterruptedException {
    DataFolder.open(folder, "c1", "n1").close();
    Process child =
        new ProcessBuilder(
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                MOUNT_AND_RUN,
                Files.createDirectory(folder.resolve(part)).toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Linking.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    child.waitFor();
    assumeTrue(output.startsWith("mounted"), "this user may not mount: " + output);
    return output;
  }

  static final class Linking {
    private Linking() {}

    public static void main(String[] arguments) throws IOException {
      try (var data = DataFolder.open(Path.of(arguments[0]), "c1", "n1")) {
        Files.createLink(
            Files.createDirectories(data.logLinksPath()).resolve("link"),
            Files.createFile(data.logPath().resolve("segment")));
        System.out.println("linked");
      }
    }
  }
}
