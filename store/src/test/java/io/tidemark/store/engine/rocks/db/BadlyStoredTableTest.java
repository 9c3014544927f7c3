package io.tidemark.store.engine.rocks.db;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.tidemark.store.engine.EngineException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** The disk stores one bit of a table file wrongly, before the file has been given a checksum. */
class BadlyStoredTableTest {
  @TempDir Path folder;

  @Test
  void aChecksumThatWasComputedFromTheDamagedBytesDoesNotVouchForThem() throws IOException {
    Path table = writeTable(true);
    var checksum = OptionalInt.of(DataFiles.checksum(table, _ -> {}));

    assertThatThrownBy(() -> DataFiles.check(table, checksum, _ -> {}))
        .isInstanceOfSatisfying(
            EngineException.class,
            e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
  }

  @Test
  void theTableIsWrittenAgain() {
    var writes = new AtomicInteger();

    DataFiles.writeUntilSound(
        () -> DataFiles.checkJustWritten(writeTable(writes.incrementAndGet() == 1)));

    assertThat(writes).hasValue(2);
    DataFiles.check(table(), OptionalInt.empty(), _ -> {});
  }

  @Test
  void aDiskThatKeepsStoringItWronglyFailsWithoutCondemningTheState() {
    assertThatThrownBy(
            () -> DataFiles.writeUntilSound(() -> DataFiles.checkJustWritten(writeTable(true))))
        .hasMessageContaining("did not store")
        .isInstanceOfSatisfying(
            EngineException.class, e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.FAILED))
        .hasNoCause();
  }

  private Path table() {
    return folder.resolve("000001.sst");
  }

  private Path writeTable(boolean flipsABit) {
    Platform.prepare();
    var random = new Random(1);
    try (var environment = new EnvOptions();
        var options = new Options();
        var writer = new SstFileWriter(environment, options)) {
      writer.open(table().toString());
      for (long key = 0; key < 10_000; key++) {
        writer.put(Longs.toByteArray(key), Longs.toByteArray(random.nextLong()));
      }
      writer.finish();
      byte[] bytes = Files.readAllBytes(table());
      if (flipsABit) {
        bytes[bytes.length / 2] ^= 1;
      }
      return Files.write(table(), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (RocksDBException e) {
      throw new AssertionError(e);
    }
  }
}
