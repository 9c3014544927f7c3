package io.tidemark.server.node;

import com.google.common.base.Throwables;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.DataFiles;

/** Sorts a failure by what mends it, whichever thread has met it. */
enum FailureKind {
  /** Room does. Nothing is lost. */
  DISK_FULL,
  /** Opening the storage again does. The disk has spoilt a new file, which nothing needs yet. */
  BADLY_STORED,
  /** A peer's checkpoint does, or the archive, or a log that reaches back to the start. */
  STATE_DAMAGED,
  /** The peers' logs do. */
  LOG_DAMAGED,
  /** Only a new process can be trusted. */
  BROKEN;

  static FailureKind of(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .map(FailureKind::ofOne)
        .filter(kind -> kind != BROKEN)
        .findFirst()
        .orElse(BROKEN);
  }

  private static FailureKind ofOne(Throwable cause) {
    return switch (cause) {
      case DiskFullException _ -> DISK_FULL;
      case DamagedLogException _ -> LOG_DAMAGED;
      case EngineException e when e.kind() == EngineException.Kind.DISK_FULL -> DISK_FULL;
      case EngineException e when e.kind() == EngineException.Kind.DAMAGED -> STATE_DAMAGED;
      case EngineException e when DataFiles.isBadlyStored(e) -> BADLY_STORED;
      default -> BROKEN;
    };
  }
}
