package io.tidemark.store.engine.rocks.db;

import io.tidemark.store.engine.EngineException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's and the file system's errors by what the node should do about them. */
public final class Failures {
  private Failures() {}

  static EngineException of(RocksDBException cause, Path folder) {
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

  private static EngineException.Kind kindOf(@Nullable Status status) {
    if (status == null) {
      return EngineException.Kind.FAILED;
    }
    String text = String.valueOf(status.getState());
    if (status.getSubCode() == Status.SubCode.NoSpace || isNoSpace(text)) {
      return EngineException.Kind.DISK_FULL;
    }
    return status.getCode() == Status.Code.Corruption || text.contains("No such file")
        ? EngineException.Kind.DAMAGED
        : EngineException.Kind.FAILED;
  }

  private static boolean isNoSpace(@Nullable String message) {
    return message != null && message.contains("No space left");
  }
}
