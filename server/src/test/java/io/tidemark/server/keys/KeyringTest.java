package io.tidemark.server.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyringTest {
  private static final String BASE64 = "if [ $1 = wrap ]; then base64; else base64 -d; fi";

  @TempDir Path folder;

  @Test
  void aRingOfOnePlainKeyIsTheFileOfRelease020() throws IOException {
    Keyring.generate().write(folder.resolve("keys"));

    assertThat(folder.resolve("keys")).content().matches("[0-9a-f]{64}\n");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve("keys"))))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> Keyring.generate().write(folder.resolve("keys")))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void aWrappedRingHoldsNoSecretAndGivesEveryKeyBack() throws IOException {
    Keyring ring = Keyring.generate().wrappedBy(service(BASE64)).withNewKey();
    ring.write(folder.resolve("keys"));

    Keyring read = Keyring.read(folder.resolve("keys"));
    assertThat(read.keys()).hasSize(2);
    for (DataKey key : ring.keys()) {
      assertThat(folder.resolve("keys"))
          .content()
          .doesNotContain(HexFormat.of().formatHex(key.secret()));
      assertThat(read.find(key.id()).orElseThrow().secret()).isEqualTo(key.secret());
    }
  }

  @Test
  void aServiceThatCannotUnwrapIsRefusedBeforeAnyKeyDependsOnIt() {
    assertThatThrownBy(() -> Keyring.generate().wrappedBy(service("base64")))
        .hasMessageContaining("did not unwrap");
    assertThatThrownBy(() -> Keyring.generate().wrappedBy(service("true")))
        .hasMessageContaining("must print");
  }

  @Test
  void aServiceThatIsDownFailsOnlyTheUseOfAKeyAndIsAskedAgain() throws IOException {
    Keyring.generate().wrappedBy(service(BASE64)).write(folder.resolve("keys"));
    var _ = service("echo access denied >&2; exit 3");

    DataKey key = Keyring.read(folder.resolve("keys")).newest();
    assertThatThrownBy(key::secret).hasMessageContaining("exited with 3: access denied");
    var _ = service(BASE64);
    assertThat(key.secret()).hasSize(DataKey.BYTES);
  }

  @Test
  void aServiceThatHangsIsGivenUp() throws IOException {
    var hanging = new KeyService(service("exec sleep 60").program(), Duration.ofMillis(50));

    assertThatThrownBy(() -> Keyring.generate().wrappedBy(hanging))
        .hasMessageContaining("gave no answer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "abc", "command /bin/true", "command /bin/true\nab cd"})
  void aMalformedFileIsRefusedByName(String text) throws IOException {
    Path file = Files.writeString(folder.resolve("keys"), text);

    assertThatThrownBy(() -> Keyring.read(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(file + " is not a file of keys");
  }

  private KeyService service(String script) throws IOException {
    Path program = Files.writeString(folder.resolve("kms"), "#!/bin/sh\n" + script + "\n");
    return new KeyService(
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------")));
  }
}
