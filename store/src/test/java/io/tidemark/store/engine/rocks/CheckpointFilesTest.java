package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.api.TxId;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.StateFile;
import io.tidemark.store.engine.rocks.files.ManifestFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {true, false})
class CheckpointFilesTest {
  @Parameter boolean isOfEarlierRelease;
  @TempDir Path temp;
  private Path checkpoint;

  @BeforeEach
  void makeCheckpoint() {
    checkpoint = temp.resolve("checkpoint");
    try (Rig source = new Rig(temp.resolve("source"), Rig.SMALLEST)) {
      for (int flush = 0; flush < 2; flush++) {
        TxBatch batch =
            source.prepare(
                writer -> {
                  for (int i = 0; i < 3000; i++) {
                    writer.write(Rig.key(Rig.BALANCES, "b/" + i), new byte[] {(byte) i});
                  }
                  writer.write(Rig.key(Rig.SPACES.get(2), "large"), new byte[5000]);
                });
        if (isOfEarlierRelease) {
          source.flushAsEarlierRelease();
        } else {
          source.engine.apply(List.of(batch));
          source.engine.flush();
        }
      }
      source.engine.checkpoint(checkpoint);
    }
  }

  @Test
  void aFlippedBitAnywhereInADataFileFailsTheCheck() throws IOException {
    for (Path file : dataFiles()) {
      byte[] bytes = Files.readAllBytes(file);
      for (int at = 0; at < bytes.length; at += bytes.length / 12) {
        bytes[at] ^= 1;
        Files.write(file, bytes);
        bytes[at] ^= 1;
        assertThatThrownBy(() -> RocksEngine.positionOf(checkpoint))
            .as("byte %d of %s", at, file)
            .isInstanceOf(EngineException.class);
      }
      Files.write(file, bytes);
    }
    assertThat(RocksEngine.positionOf(checkpoint)).isEqualTo(new TxId(1, 2));
  }

  @Test
  void aLengthInTheListOfFilesThatPassesForAnUnfinishedWriteFailsTheCheck() throws IOException {
    Path file = checkpoint.resolve(Files.readString(checkpoint.resolve("CURRENT")).strip());
    byte[] whole = Files.readAllBytes(file);
    var fields = ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 0; at < whole.length; at += 7 + fields.getChar(at + 4)) {
      byte[] damaged = whole.clone();
      damaged[at + 5] ^= 0x40;
      Files.write(file, damaged);
      // That is all that a running database's list is checked by.
      assertDamaged(at, () -> ManifestFile.verify(checkpoint));

      damaged[at] ^= 1;
      Files.write(file, damaged);
      assertDamaged(at, () -> RocksEngine.positionOf(checkpoint));
      assertDamaged(at, () -> RocksEngine.filesOf(checkpoint));

      Files.write(file, Arrays.copyOf(whole, at + 8));
      ManifestFile.verify(checkpoint);
    }
  }

  private static void assertDamaged(int record, ThrowingCallable check) {
    assertThatThrownBy(check, "the record at %d", record)
        .isInstanceOfSatisfying(
            EngineException.class,
            e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
  }

  @Test
  void theListHasTheChecksumsThatTheFilesWereWrittenWith() throws IOException {
    List<StateFile> asWritten = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(checkpoint)) {
      CRC32C crc = new CRC32C();
      crc.update(Files.readAllBytes(file));
      asWritten.add(
          new StateFile(file.getFileName().toString(), Files.size(file), (int) crc.getValue()));
    }
    for (Path file : dataFiles()) {
      byte[] bytes = Files.readAllBytes(file);
      if (bytes.length > 10_000 || file.toString().endsWith(".blob")) {
        bytes[Math.min(60, bytes.length - 1)] ^= 1;
        Files.write(file, bytes);
      }
    }

    assertThat(RocksEngine.filesOf(checkpoint))
        .containsExactlyInAnyOrderElementsOf(asWritten)
        .anyMatch(file -> file.name().endsWith(".blob"));
  }

  @Test
  void aCheckpointThatCannotBeOpenedReplacesNothing() throws IOException {
    Path largest =
        Collections.max(dataFiles(), Comparator.comparingLong(file -> file.toFile().length()));
    Files.write(largest, new byte[(int) Files.size(largest)]);
    try (Rig receiver = new Rig(temp.resolve("receiver"), Rig.SMALLEST)) {
      TxId version = receiver.put(Rig.BALANCES, "old", "state");

      assertThatThrownBy(() -> receiver.engine.replaceWith(checkpoint))
          .isInstanceOf(EngineException.class);
      assertThat(receiver.read(version, Rig.BALANCES, "old")).isEqualTo("state");
    }
  }

  @Test
  void onlyItsOwnerCanEnterTheStatesFolder() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(temp.resolve("source"))))
        .isEqualTo("rwx------");
  }

  private List<Path> dataFiles() throws IOException {
    return MoreFiles.listFiles(checkpoint).stream()
        .filter(file -> file.toString().matches(".*\\.(sst|blob)"))
        .toList();
  }
}
