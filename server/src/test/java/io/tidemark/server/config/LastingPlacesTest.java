package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastingPlacesTest {
  @Test
  void aFolderInMemoryAndOneThatCannotBeMadeAreBothNamed(@TempDir Path folder) throws IOException {
    Path underAFile = Files.createFile(folder.resolve("file")).resolve("logbooks");

    assertThat(LastingPlaces.warnings(Path.of("/dev/shm/not/made/yet"), new Logbooks(underAFile)))
        .satisfiesExactly(
            data -> assertThat(data).contains("its data", "is on tmpfs"),
            logbook -> assertThat(logbook).contains(underAFile + " cannot be written"));
  }
}
