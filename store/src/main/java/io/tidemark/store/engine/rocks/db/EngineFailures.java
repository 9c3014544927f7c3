package io.tidemark.store.engine.rocks.db;

import io.tidemark.store.engine.EngineException;
import io.tidemark.store.os.Libc;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's and the file system's errors by what the node should do about them. */
public final class EngineFailures {
  // Neither RocksDB nor Java gives the error number, only the C library's words for it.
  private static final String ENOENT = Libc.describe(2);
  private static final String ENOSPC = Libc.describe(28);
  private static final String EDQUOT = Libc.describe(122);

  /**
   * EIO, the ENODATA and EILSEQ by which direct I/O reports a medium or integrity error, and the
   * EBADMSG and EUCLEAN by which a file system reports damage to its own data.
   */
  private static final List<String> BAD_SECTOR =
      IntStream.of(5, 61, 84, 74, 117).mapToObj(Libc::describe).toList();

  /** How RocksDB names a read that failed, as against a write or a sync. */
  private static final Pattern READING =
      Pattern.compile(
          "(?i)While (pread|reading|stat a file|open(ing)? a file for (random|sequential))");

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
    return isBadSector(cause.getMessage())
        ? new EngineException(
            EngineException.Kind.DAMAGED, file + " cannot be read: " + cause.getMessage(), cause)
        : of(cause, file);
  }

  /** Whether damage is a read that the disk refused. Unlike a bad checksum, that may pass. */
  public static boolean mayPass(EngineException damage) {
    return isBadSector(damage.getMessage());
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
            || (isBadSector(text) && READING.matcher(text).find())
        ? EngineException.Kind.DAMAGED
        : EngineException.Kind.FAILED;
  }

  private static boolean isBadSector(@Nullable String message) {
    return message != null && BAD_SECTOR.stream().anyMatch(message::contains);
  }

  private static boolean isNoSpace(@Nullable String message) {
    return message != null && (message.contains(ENOSPC) || message.contains(EDQUOT));
  }
}
