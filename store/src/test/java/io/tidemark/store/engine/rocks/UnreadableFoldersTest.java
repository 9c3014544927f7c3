package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.store.engine.EngineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link to itself gives an error wherever a bad sector in the folder would. */
class UnreadableFoldersTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"incoming", "pinned"})
  void aFolderThatCannotBeExaminedIsNotTakenForNone(String name) throws IOException {
    new Rig(folder, Rig.SMALLEST).close();
    Path link = Files.createSymbolicLink(folder.resolve(name), folder.resolve(name));

    assertThatThrownBy(() -> new Rig(folder, Rig.SMALLEST).close())
        .isInstanceOf(EngineException.class);
    assertThat(folder.resolve("db/CURRENT")).exists();
    Files.delete(link);
    new Rig(folder, Rig.SMALLEST).close();
  }
}
