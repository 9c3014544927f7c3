package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewFolderTest {
  @TempDir Path data;
  @TempDir Path mountPoint;

  @Test
  void aFounderMakesItOnce() throws IOException {
    NewFolder folder = start(false);
    folder.makeIfDue();
    Files.delete(mountPoint.resolve("c"));

    folder.makeIfDue();
    assertThat(mountPoint).isEmptyDirectory();
  }

  @Test
  void aNodeThatJoinsLeavesAnEmptyMountPointAloneAlsoAfterARestart() throws IOException {
    start(true).makeIfDue();
    start(false).makeIfDue();
    assertThat(mountPoint).isEmptyDirectory();
  }

  private NewFolder start(boolean isJoining) {
    return new NewFolder(new Bookmark(new FileDisk(data), mountPoint.toUri()), "c", isJoining);
  }
}
