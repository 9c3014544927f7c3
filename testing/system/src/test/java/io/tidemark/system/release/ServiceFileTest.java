package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.config.Logbooks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins the settings of the systemd unit whose defaults could lose commits or leave a node down. */
class ServiceFileTest {
  @Test
  void systemdNeitherKillsAStoppingNodeNorGivesUpOnAFailingOne() throws IOException {
    assertThat(section("Service")).contains("TimeoutStopSec=infinity");
    assertThat(section("Unit")).contains("StartLimitIntervalSec=0");
  }

  @Test
  void theLogbooksHaveAStateFolderApartFromTheData() throws IOException {
    assertThat(section("Service"))
        .contains(
            "StateDirectory=tidemark tidemark-logbooks",
            "Environment=" + Logbooks.VARIABLE + "=/var/lib/tidemark-logbooks");
  }

  @Test
  void credentialsInTheHomeFolderCanBeRead() throws IOException {
    assertThat(section("Service"))
        .contains("ProtectHome=read-only")
        .doesNotContain("ProtectHome=yes");
  }

  private static List<String> section(String name) throws IOException {
    return Files.readAllLines(Path.of("../../conf/tidemark.service")).stream()
        .dropWhile(line -> !line.equals("[" + name + "]"))
        .skip(1)
        .takeWhile(line -> !line.startsWith("["))
        .toList();
  }
}
