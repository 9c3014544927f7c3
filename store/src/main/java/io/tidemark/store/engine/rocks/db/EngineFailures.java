package io.tidemark.store.engine.rocks.db;

import io.tidemark.store.engine.EngineException;
import io.tidemark.store.os.Libc;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's and the file system's errors by what the node should do about them. */
public final class EngineFailures {
  // Neither RocksDB nor Java gives the error number, only the C library's words for it.
  private static final String ENOENT = Libc.describe(2);
  private static final String EIO = Libc.describe(5);
  private static final String ENOSPC = Libc.describe(28);
  private static final String EDQUOT = Libc.describe(122);

  /** How RocksDB names a read that failed, as against a write or a sync. */
  private static final Pattern READING = Pattern.compile("While (pread|reading) ");

  private EngineFailures() {}

  public static EngineException of(RocksDBException cause, Path folder) {
    return new EngineException(
        kindOf(cause.getStatus()), "the state in " + folder + ": " + cause.getMessage(), cause);
  }

  public static EngineException of(IOException cause, Path folder) {
    EngineException.Kind kind =
        isNoSpace(cause.getMessage())
            ? EngineException.Kind.DISK_FULL
            : cause instanceof NoSuchFileException
                ? EngineException.Kind.DAMAGED
                : EngineException.Kind.FAILED;
    return new EngineException(kind, "the state in " + folder + ": " + cause, cause);
  }

  /**
   * For the failure of a read. A sector that cannot be read is as lost as one that reads wrongly.
   */
  public static EngineException ofReading(IOException cause, Path file) {
    return String.valueOf(cause.getMessage()).contains(EIO)
        ? new EngineException(EngineException.Kind.DAMAGED, file + " cannot be read: " + EIO, cause)
        : of(cause, file);
  }

  /** Whether damage is a read that the disk refused. Unlike a bad checksum, that may pass. */
  public static boolean mayPass(EngineException damage) {
    return String.valueOf(damage.getMessage()).contains(EIO);
  }

  private static EngineException.Kind kindOf(@Nullable Status status) {
    if (status == null) {
      return EngineException.Kind.FAILED;
    }
    String text = String.valueOf(status.getState());
    if (status.getSubCode() == Status.SubCode.NoSpace || isNoSpace(text)) {
      return EngineException.Kind.DISK_FULL;
    }
    return status.getCode() == Status.Code.Corruption
            || text.contains(ENOENT)
            || (text.contains(EIO) && READING.matcher(text).find())
        ? EngineException.Kind.DAMAGED
        : EngineException.Kind.FAILED;
  }

  private static boolean isNoSpace(@Nullable String message) {
    return message != null && (message.contains(ENOSPC) || message.contains(EDQUOT));
  }
}
