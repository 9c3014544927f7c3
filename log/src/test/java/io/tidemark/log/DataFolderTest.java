package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path folder;

  @Test
  void aFolderInUseIsRefusedUntilItIsClosed() {
    try (var _ = DataFolder.open(folder, "c1", "n1")) {
      assertThatThrownBy(() -> DataFolder.open(folder, "c1", "n1")).hasMessageContaining("in use");
    }
    DataFolder.open(folder, "c1", "n1").close();
  }

  @Test
  void anEngineOnAnotherVolumeIsRefused() throws IOException {
    DataFolder.open(folder, "c1", "n1").close();
    // A file system of its own everywhere, and one that cannot hold the temporary folder.
    Files.createSymbolicLink(folder.resolve("engine"), Path.of("/proc"));

    assertThatThrownBy(() -> DataFolder.open(folder, "c1", "n1"))
        .hasMessageContaining("another volume");
  }

  @Test
  void anotherNodesOrClustersFolderIsRefusedByName() {
    DataFolder.open(folder, "c1", "n1").close();
    assertThatThrownBy(() -> DataFolder.open(folder, "c2", "n1"))
        .hasMessageContaining("belongs to node n1 of cluster c1");
    assertThatThrownBy(() -> DataFolder.open(folder, "c1", "n2"))
        .hasMessageContaining("this is node n2");
  }

  @Test
  void aFolderOfOtherFilesIsNotTakenOver() throws IOException {
    Files.writeString(folder.resolve("notes.txt"), "mine");
    assertThatThrownBy(() -> DataFolder.open(folder, "c1", "n1"))
        .hasMessageContaining("is not empty");
  }

  @Test
  void onlyItsOwnerCanEnterAFolderThatANodeCreates() throws IOException {
    DataFolder.open(folder.resolve("data"), "c1", "n1").close();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve("data"))))
        .isEqualTo("rwx------");
  }

  @Test
  void eitherRecordOfTheIdentityMendsTheOther() throws IOException {
    for (String name : List.of("identity", "identity-copy", "identity", "identity")) {
      try (var data = DataFolder.open(folder, "c1", "n1")) {
        assertThat(data.identityIsSound()).isTrue();
      }
      Files.writeString(folder.resolve(name), "garbage");
    }

    assertThatThrownBy(() -> DataFolder.open(folder, "c2", "n1"))
        .hasMessageContaining("belongs to node n1 of cluster c1");
  }
}
