package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Inventory;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The key of a client named "archive" has the same place as the archive's. */
class CertCommandTest {
  @TempDir Path parent;
  private Path folder;
  private Path key;

  @BeforeEach
  void init() {
    folder = parent.resolve("prod");
    key = folder.resolve("certs/archive.key");
    assertThat(new CommandLine(new InitCommand()).execute("--dir", folder + "", "a=a.invalid"))
        .isZero();
  }

  @Test
  void noNewClientTakesThatPlace() {
    assertThat(cert("issue", "archive")).isNotZero();
    assertThat(key).doesNotExist();
    assertThat(cert("issue", "archivist")).isZero();
  }

  @Test
  void anEarlierOneIsRotatedUntilTheArchivesKeyLiesThere() throws IOException {
    var _ = Inventory.read(folder).identity(new Principal("archive", Role.MEMBER));
    assertThat(cert("rotate", "archive")).isZero();

    Files.delete(key);
    ArchiveKey.generate().write(key);
    String archives = Files.readString(key);

    assertThat(cert("rotate", "archive")).isNotZero();
    assertThat(key).hasContent(archives);
  }

  @Test
  void aNodesRotationThatWasCutShortCanBeRepeated() throws IOException {
    Path cert = folder.resolve("a-1/node.pem");
    Path own = folder.resolve("a-1/node.key");
    String before = Files.readString(cert);
    assertThat(cert("rotate", "a-1")).isZero();
    Files.writeString(cert, before);

    assertThat(cert("rotate", "a-1")).isZero();
    Files.delete(own);
    assertThat(cert("rotate", "a-1")).isZero();
    assertThat(Credential.read(cert, own).hosts()).contains("a.invalid", "localhost");
  }

  private int cert(String verb, String name) {
    return new CommandLine(new CertCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .execute("--dir", folder.toString(), verb, name);
  }
}
