package io.tidemark.store.engine.rocks.recordfile;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one file, and trusts the disk with little: it reads each write back, and after a sync has
 * failed it writes again what that sync was for. One thread may write while another syncs.
 */
final class CheckedOutput implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedOutput.class);
  private static final int WRITE_TRIES = 3;
  private static final int READ_BACK_BYTES = 64 << 10;

  private record Write(long offset, int length, HashCode checksum) {}

  private final Path path;
  private final PlainFile file;
  private final byte[] readBack = new byte[READ_BACK_BYTES];
  private final Queue<Write> unsynced = new ConcurrentLinkedQueue<>();
  private boolean isNameSynced;
  private @Nullable EngineException syncFailure;

  /** Keeps the file's first bytes, and drops any others. */
  CheckedOutput(Path path, long keptBytes) throws IOException {
    this.path = path;
    file = PlainFile.toWrite(path);
    try {
      file.truncate(keptBytes);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  void write(long offset, ByteWriter bytes) throws IOException {
    for (int tries = 1; tries <= WRITE_TRIES; tries++) {
      file.write(offset, bytes.array(), bytes.size());
      if (holds(offset, bytes)) {
        unsynced.add(new Write(offset, bytes.size(), checksumOf(bytes.array(), bytes.size())));
        return;
      }
      LOG.error("Rows are written again, as {} does not hold what it was given", path);
    }
    throw notStored();
  }

  /** Makes all writes so far durable, and the file's name. Only a lack of space can pass. */
  synchronized void sync() {
    if (syncFailure != null && syncFailure.kind() != EngineException.Kind.DISK_FULL) {
      throw syncFailure;
    }
    List<Write> due = List.copyOf(unsynced);
    try {
      if (syncFailure != null) {
        writeAgain(due);
      }
      if (!due.isEmpty()) {
        file.sync();
      }
      if (!isNameSynced) {
        RecordFolder.sync(path.resolveSibling("."));
      }
    } catch (IOException e) {
      syncFailure = EngineFailures.of(e, path);
      throw syncFailure;
    }
    isNameSynced = true;
    syncFailure = null;
    due.forEach(_ -> unsynced.remove());
  }

  @Override
  public void close() {
    file.close();
  }

  /** The kernel takes pages for clean once it has failed to store them, and may drop them. */
  private void writeAgain(List<Write> writes) throws IOException {
    for (Write write : writes) {
      byte[] bytes = file.read(write.offset, write.length);
      if (!checksumOf(bytes, bytes.length).equals(write.checksum)) {
        throw notStored();
      }
      file.write(write.offset, bytes, bytes.length);
    }
  }

  private boolean holds(long offset, ByteWriter bytes) {
    try {
      for (int at = 0; at < bytes.size(); at += readBack.length) {
        int length = Math.min(readBack.length, bytes.size() - at);
        int read = file.read(offset + at, readBack, length);
        if (!Arrays.equals(readBack, 0, read, bytes.array(), at, at + length)) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** No flush names these bytes yet, so the state is not damaged, and the log still has them. */
  private EngineException notStored() {
    return new EngineException(
        EngineException.Kind.FAILED, "the disk did not store what it was given in " + path, null);
  }

  private static HashCode checksumOf(byte[] bytes, int length) {
    return Hashing.crc32c().hashBytes(bytes, 0, length);
  }
}
