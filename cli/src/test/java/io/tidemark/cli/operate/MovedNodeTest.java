package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Without a majority there is no {@code replace}, so a node must be able to move by its files. */
class MovedNodeTest {
  @Test
  void itsNextCertificateIsGoodForItsNewHost(@TempDir Path parent) throws IOException {
    Path folder = parent.resolve("prod");
    assertThat(new CommandLine(new InitCommand()).execute("--dir", folder + "", "a=old.invalid"))
        .isZero();
    Path inventory = folder.resolve("cluster.json");
    Files.writeString(inventory, Files.readString(inventory).replace("old.invalid", "new.invalid"));

    assertThat(
            new CommandLine(new CertCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute("rotate", "--dir", folder + "", "a-1"))
        .isZero();

    var rotated = Credential.read(folder.resolve("a-1/node.pem"), folder.resolve("a-1/node.key"));
    assertThat(rotated.hosts()).contains("new.invalid");
  }
}
