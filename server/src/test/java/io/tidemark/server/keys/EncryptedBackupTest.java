package io.tidemark.server.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.history.BackupFrames;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncryptedBackupTest {
  private final DataKey key = DataKey.generate();
  private final byte[] plain = "north pays south 2500. ".repeat(9000).getBytes(UTF_8);
  private final Path file;
  private final EncryptedBackup backup;

  EncryptedBackupTest(@TempDir Path folder) throws IOException {
    file = folder.resolve("backup");
    backup = EncryptedBackup.begin(file, key, folder.resolve("keys"));
    writeFrom(0);
  }

  @Test
  void theFileShowsNothingButWhichKeyItNeeds() throws IOException {
    assertThat(new String(Files.readAllBytes(file), UTF_8)).doesNotContain("north");
    assertThat(EncryptedBackup.in(file).orElseThrow().keyId()).isEqualTo(key.id());
    assertThat(read()).isEqualTo(plain);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_535, 65_536, 65_537, 206_999})
  void writingGoesOnFromAnyOffset(int kept) throws IOException {
    writeFrom(kept);

    assertThat(read()).isEqualTo(plain);
    backup.requireUndamaged();
  }

  @Test
  void damageShowsWithTheKeyAndWithout() throws IOException {
    byte[] whole = Files.readAllBytes(file);
    for (int at : new int[] {1000, 100_000, whole.length - 1}) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
        Files.write(file, damaged);
        assertThatThrownBy(this::read).isInstanceOf(FormatException.class);
        assertThatThrownBy(backup::requireUndamaged).isInstanceOf(FormatException.class);
      }
    }
  }

  @Test
  void blocksThatHaveChangedPlacesAreRefusedThoughTheirChecksumsHold() throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(Files.readAllBytes(file)));
    List<byte[]> frames = new ArrayList<>();
    while (in.available() > 0) {
      frames.add(BackupFrames.read(in));
    }
    Collections.swap(frames, 1, 2);
    Files.write(
        file,
        frames.stream()
            .map(body -> BackupFrames.frame(body, body.length))
            .reduce(Bytes.EMPTY, Bytes::concat)
            .array());

    assertThatThrownBy(this::read).hasMessageContaining("changed after it was encrypted");
  }

  private void writeFrom(int offset) throws IOException {
    try (OutputStream out = backup.writeAfter(key, offset)) {
      out.write(plain, offset, plain.length - offset);
    }
  }

  private byte[] read() throws IOException {
    try (InputStream in = backup.read(key)) {
      return in.readAllBytes();
    }
  }
}
