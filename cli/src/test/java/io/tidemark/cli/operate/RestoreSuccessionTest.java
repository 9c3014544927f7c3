package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.provenance.Signers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreSuccessionTest {
  @Test
  void aFolderThatKnowsNoOldArchiveTakesNothingOverInSilence(@TempDir Path temp)
      throws IOException {
    var init = new InitCommand();
    init.folder = temp.resolve("c");
    init.archive = temp.resolve("archive").toUri();
    init.regions = List.of("a=a.invalid");
    init.call();
    Path file = temp.resolve("c/a-1/node.toml");
    var config = ConfigFile.read(file);
    var succession = new RestoreSuccession();
    succession.takesOver = true;
    succession.oldNodes.areStopped = true;

    assertThatIOException()
        .isThrownBy(
            () ->
                succession.check(
                    file, config.withHistory(7, config.archive()), null, Signers.UNKNOWN))
        .withMessageContaining("--old-archive-lost");
  }
}
