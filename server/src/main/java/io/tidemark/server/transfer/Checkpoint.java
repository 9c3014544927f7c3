package io.tidemark.server.transfer;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.StateFile;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.db.DataFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;

/** A frozen copy of this node's committed state, kept in a folder until it is closed. */
record Checkpoint(Path folder, Manifest manifest) implements AutoCloseable {
  static Checkpoint take(Path parent, Engine engine, LogReader log) throws IOException {
    long id = ThreadLocalRandom.current().nextLong();
    Path folder = Files.createDirectories(parent).resolve(Long.toHexString(id));
    try {
      TxId version = engine.checkpoint(folder);
      LogPosition position = log.positionAt(version.seqno());
      if (!position.id().equals(version)) {
        throw new IOException(
            "the log has %s where the state has %s".formatted(position.id(), version));
      }
      return new Checkpoint(folder, new Manifest(id, position, RocksEngine.filesOf(folder)));
    } catch (IOException | RuntimeException e) {
      Folders.deleteTree(folder);
      throw e;
    }
  }

  /** The encoded chunk. Any thread may read. */
  byte[] read(Chunk chunk) throws IOException {
    var data = ByteBuffer.allocate(chunk.dataBytes(manifest));
    Path path = folder.resolve(chunk.fileIn(manifest).name());
    try (var channel = FileChannel.open(path)) {
      while (data.hasRemaining()) {
        if (channel.read(data, chunk.offset() + data.position()) < 0) {
          throw new EOFException(path + " has shrunk");
        }
      }
    }
    return chunk.encode(manifest, data.flip());
  }

  /** Reads one file, and throws {@code DAMAGED} unless it is as it was written. */
  void check(int index) {
    StateFile file = manifest.files().get(index);
    DataFiles.check(folder.resolve(file.name()), OptionalInt.of(file.crc32c()), _ -> {});
  }

  @Override
  public void close() {
    Folders.deleteTree(folder);
  }
}
