package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingPermitTest {
  @Test
  void itServesOnlyOnceAndNotForEver(@TempDir Path folder) throws IOException {
    var permit = FoundingPermit.beside(folder.resolve("node.toml"));
    assertThat(permit.isValid()).isFalse();
    permit.issue();
    assertThat(permit.isValid()).isTrue();
    permit.spend();
    assertThat(permit.isValid()).isFalse();

    Files.writeString(permit.file(), "2020-01-01T00:00:00Z\n");
    assertThat(permit.isValid()).isFalse();
  }
}
