package io.tidemark.server.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncomingTest {
  private static final int BYTES = Chunk.MAX_DATA_BYTES + 1;
  private static final Manifest MANIFEST =
      new Manifest(
          1,
          LogPosition.ORIGIN,
          List.of(
              new StateFile("zeros", BYTES, Hashing.crc32c().hashBytes(new byte[BYTES]).asInt())));

  @TempDir Path data;

  @Test
  void aFileThatTheDiskStoredWronglyIsStillMissing() throws IOException {
    var incoming = new Incoming(new Folders(data), MANIFEST);
    write(incoming, 0);
    spoil(".partial");

    assertThatThrownBy(() -> write(incoming, Chunk.MAX_DATA_BYTES))
        .hasMessageContaining("did not store");
    assertThat(incoming.missingBytes()).isEqualTo(BYTES);
  }

  @Test
  void aFileOfAnEarlierAttemptIsReadAgain() throws IOException {
    var first = new Incoming(new Folders(data), MANIFEST);
    write(first, 0);
    write(first, Chunk.MAX_DATA_BYTES);
    spoil("zeros");

    assertThatThrownBy(new Incoming(new Folders(data), MANIFEST)::finish)
        .hasMessageContaining("did not store");
  }

  @Test
  void aFilesChecksumCoversTheChunksThatCameBeforeAnInterruption() throws IOException {
    Incoming.Pass pass = new Incoming(new Folders(data), MANIFEST).checking();
    var first = new Chunk(0, 0);
    var second = new Chunk(0, Chunk.MAX_DATA_BYTES);
    pass.take(first, first.encode(MANIFEST, ByteBuffer.allocate(BYTES - 1).put(0, (byte) 1)));
    assertThat(pass.missing()).toIterable().containsExactly(second);

    assertThatThrownBy(() -> pass.take(second, second.encode(MANIFEST, ByteBuffer.allocate(1))))
        .isInstanceOf(Incoming.DamagedFileException.class);
    assertThat(pass.missing()).toIterable().containsExactly(first, second);
  }

  private static void write(Incoming incoming, long offset) throws IOException {
    var chunk = new Chunk(0, offset);
    incoming
        .storing()
        .take(chunk, chunk.encode(MANIFEST, ByteBuffer.allocate(chunk.dataBytes(MANIFEST))));
  }

  private void spoil(String name) throws IOException {
    Files.write(
        new Folders(data).incoming().resolve(name), new byte[] {1}, StandardOpenOption.WRITE);
  }
}
