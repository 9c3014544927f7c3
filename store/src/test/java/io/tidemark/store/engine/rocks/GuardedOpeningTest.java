package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.store.data.Space;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.files.GuardedOpening;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The list of files ends before the last flush, as RocksDB reads it after a wrong length. */
class GuardedOpeningTest {
  private static final Space DETAILS = Rig.SPACES.get(2);
  private static final String VALUE = "v".repeat(1000);

  @TempDir Path folder;
  private Path database;
  private Path manifest;
  private byte[] sound;

  @BeforeEach
  void cutTheList() throws IOException {
    database = folder.resolve("db");
    int earlierBytes;
    try (var rig = new Rig(folder, Rig.SMALLEST)) {
      rig.engine.state().database().endCompactions();
      rig.put(DETAILS, "first", VALUE);
      rig.engine.flush();
      manifest = database.resolve(Files.readString(database.resolve("CURRENT")).strip());
      earlierBytes = (int) Files.size(manifest);
      rig.put(DETAILS, "second", VALUE);
    }
    manifest =
        Files.createLink(folder.resolve("list"), manifest); // An opening takes its name away.
    sound = Files.readAllBytes(manifest);
    Files.write(manifest, Arrays.copyOf(sound, earlierBytes + 9));
  }

  @AfterEach
  void theWholeListFindsAllItsFiles() throws IOException {
    Files.write(manifest, sound);
    try (var rig = new Rig(folder, Rig.SMALLEST)) {
      assertThat(rig.read(rig.engine.position(), DETAILS, "second")).isEqualTo(VALUE);
    }
    assertThat(database).isDirectoryNotContaining(Files::isDirectory);
  }

  @Test
  void theOpeningIsRefused() {
    assertThatThrownBy(() -> new Rig(folder, Rig.SMALLEST).close())
        .hasMessageContaining("ends too early");
  }

  @Test
  void theProcessEndsBeforeItHasCheckedTheOpening() throws Exception {
    assertThat(ChildProcess.run(Crashing.class, folder, "64m").exitCode()).isEqualTo(9);
  }

  static final class Crashing {
    private Crashing() {}

    public static void main(String[] arguments) {
      Path database = Path.of(arguments[0], "db");
      GuardedOpening.open(
              database,
              () -> {
                var opened = new Database(database, Rig.SMALLEST.memoryBytes());
                opened.close();
                Runtime.getRuntime().halt(9);
                return opened;
              })
          .close();
    }
  }
}
