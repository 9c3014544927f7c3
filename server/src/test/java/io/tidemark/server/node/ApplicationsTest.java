package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationsTest {
  @TempDir Path folder;

  @Test
  void aFileThatIsNoJarStopsTheStart() throws IOException {
    Path jar = Files.writeString(folder.resolve("a.jar"), "404 Not Found");
    assertThatThrownBy(() -> Applications.load(List.of(jar)))
        .hasMessageContaining("a.jar is not a jar");
  }

  @Test
  void jarsThatDeclareNoApplicationStopTheStart() throws IOException {
    Path jar = folder.resolve("a.jar");
    new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
    assertThatThrownBy(() -> Applications.load(List.of(jar)))
        .hasMessageContaining("META-INF/services");
  }
}
