package io.tidemark.store.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.RocksEngine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private final MemoryEngine engine = new MemoryEngine();
  private final History history = new History(engine);

  @Test
  void aRestoredEngineHoldsTheRowsWithTheirVersionsAndNoEarlierState(@TempDir Path folder)
      throws IOException {
    TxId first = write("first");
    TxId version = write("old".repeat(100_000));
    write("new");
    byte[] backup = backUp(version);
    assertThat(restore(backup).verify()).isEqualTo(history.digest(version));

    assertThat(restore(backup).cluster()).isEqualTo("c1");

    try (var restored = RocksEngine.open(folder, EngineOptions.DEFAULT.withMemoryBytes(32 << 20))) {
      restore(backup).into(restored, version);
      assertThat(new History(restored).digest(version)).isEqualTo(history.digest(version));
      try (View view = restored.view()) {
        for (Family family : Family.values()) {
          assertThat(view.get(key(family)).bytes())
              .isEqualTo(engine.viewAt(version).get(key(family)).bytes());
        }
      }
      assertThatThrownBy(() -> restored.viewAt(first)).hasMessageContaining("no longer kept");
    }
  }

  @Test
  void anUnsignedBackupThatStoppedIsBegunAgain() throws IOException {
    byte[] whole = backUp(write("large".repeat(100_000)));

    assertThat(PartialBackup.in(new ByteArrayInputStream(whole, 0, whole.length - 1))).isEmpty();
  }

  @Test
  void aSignedBackupThatIsResumedEndsAsIfItHadNeverStopped() throws IOException {
    TxId version = write("large".repeat(100_000));
    Function<Bytes, byte[]> after =
        key -> bytesOf(Backup.signed(engine.viewAt(version), "c1", Bytes.EMPTY, key, Bytes::utf8));
    byte[] whole = after.apply(Bytes.EMPTY);
    for (int cut : new int[] {whole.length / 2, whole.length - 1, whole.length}) {
      PartialBackup kept = PartialBackup.in(new ByteArrayInputStream(whole, 0, cut)).orElseThrow();

      assertThat(after.apply(kept.lastKey()))
          .isEqualTo(Arrays.copyOfRange(whole, (int) kept.wholeBytes(), whole.length));
    }
  }

  @Test
  void thePartsOfADigestCoverEveryRowOnce() {
    TxId version = write("value");
    long keys = 0;
    for (Bytes after = Bytes.EMPTY; after != null; ) {
      StateDigest.Part part = history.digest("auditor", version, after, 1, () -> false);
      assertThat(part.digest().keys()).isLessThanOrEqualTo(1);
      keys += part.digest().keys();
      after = part.last();
      assertThat(history.pinned()).hasSize(after == null ? 0 : 1);
    }
    assertThat(keys)
        .as("all but the request ID of 0.1.0")
        .isEqualTo(history.digest(version).keys() - 1);
  }

  @Test
  void aDigestEndsOnceNobodyWaitsForIt() {
    BatchWriter writer = new BatchWriter();
    writer.begin(1, engine.position().seqno() + 1, 0);
    for (int row = 0; row < 5000; row++) {
      writer.write(new Space(Family.SMALL, "t").key(Bytes.ofLong(row)), new byte[1]);
    }
    writer.endTransaction();
    engine.apply(List.of(writer.seal()));
    var looks = new AtomicInteger();

    assertThatThrownBy(
            () ->
                history.digest(
                    "auditor",
                    engine.position(),
                    Bytes.EMPTY,
                    Long.MAX_VALUE,
                    () -> looks.incrementAndGet() > 1))
        .hasMessageContaining("nobody waits");
  }

  @Test
  void aBackupWithAnyByteChangedOrMissingIsRefused() {
    byte[] whole = backUp(write("value"));
    for (int at = 0; at < whole.length; at++) {
      byte[] cut = Arrays.copyOf(whole, at);
      byte[] changed = whole.clone();
      changed[at] ^= 1;
      assertThatThrownBy(() -> restore(cut).verify()).isInstanceOf(FormatException.class);
      assertThatThrownBy(() -> restore(changed).verify()).isInstanceOf(FormatException.class);
    }
  }

  private TxId write(String value) {
    BatchWriter writer = new BatchWriter();
    writer.begin(1, engine.position().seqno() + 1, 0);
    for (Family family : Family.values()) {
      writer.write(key(family), value.getBytes(UTF_8));
    }
    writer.endTransaction();
    engine.apply(List.of(writer.seal()));
    return engine.position();
  }

  private static byte[] key(Family family) {
    return new Space(family, "t").key(RecordKey.of(Bytes.utf8("k"), 1, 0));
  }

  private byte[] backUp(TxId version) {
    return bytesOf(Backup.of(engine.viewAt(version), "c1", Bytes.EMPTY));
  }

  private static byte[] bytesOf(Backup backup) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (backup) {
      for (Bytes part = backup.next(); part != null; part = backup.next()) {
        out.writeBytes(part.array());
      }
    }
    return out.toByteArray();
  }

  private static Restore restore(byte[] backup) throws IOException {
    return new Restore(new ByteArrayInputStream(backup));
  }
}
