package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A link to itself stands for a path on which every call fails. */
class FolderStoreTest {
  @TempDir Path root;
  private FolderStore store;

  @BeforeEach
  void create() throws IOException {
    store = new FolderStore(root, "c");
    store.create();
    store.put("c/log/000/a", new byte[1]);
  }

  @Test
  void aFolderThatCannotBeExaminedFailsTheListing() throws IOException {
    Files.createSymbolicLink(root.resolve("c/log/001"), Path.of("001"));

    assertThatIOException()
        .isThrownBy(() -> store.list("c/log/", "", 10))
        .withMessageContaining("c/log/001");
  }

  @Test
  void anObjectThatCannotBeExaminedIsListedWithTheOthers() throws IOException {
    String chunk = "c/log/000/000000000000000002-000000000000000001";
    Files.createSymbolicLink(root.resolve(chunk), root.resolve(chunk));

    assertThat(store.list("c/log/", "", 10)).containsExactly(chunk, "c/log/000/a");
  }

  @Test
  void whatLiesBehindALinkToALostMountIsNotAbsent() throws IOException {
    Files.createSymbolicLink(root.resolve("c/old"), root.resolve("unmounted"));

    assertThatIOException().isThrownBy(() -> store.folders("c/")).withMessageContaining("mount it");
    assertThatIOException()
        .isThrownBy(() -> store.list("c/old/log/", "", 10))
        .withMessageContaining("mount it");
    assertThatIOException()
        .isThrownBy(() -> store.get("c/old/a"))
        .withMessageContaining("mount it");
  }

  @Test
  void pagesMissNoFolderWhoseNameBeginsWithAnothers() throws IOException {
    List<String> names = List.of("c/x/a-b/1", "c/x/a/1", "c/x/a0/1");
    for (String name : names) {
      store.put(name, new byte[1]);
    }

    String after = "";
    for (String name : names) {
      assertThat(store.list("c/x/", after, 1)).containsExactly(name);
      after = name;
    }
    assertThat(store.folders("c/x/")).containsExactly("a-b", "a", "a0");
  }
}
