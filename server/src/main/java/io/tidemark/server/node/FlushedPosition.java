package io.tidemark.server.node;

import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TrimmedException;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.MetaFile;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * The log's position at the engine's last flush, kept outside the log. The engine knows only the
 * ID, which is too little for a log that has lost that entry to go on from.
 */
final class FlushedPosition {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMFP", 1, "flushed position");

  private final MetaFile<LogPosition> file;
  private TxId saved = TxId.ZERO;

  FlushedPosition(Disk disk) {
    file =
        new MetaFile<>(
            disk, "flushed", FORMAT, at -> ByteBuffer.wrap(at.encode()), LogPosition::decode);
  }

  /** Empty if it is damaged, too. A start that needs it is then refused. */
  Optional<LogPosition> read() {
    return file.read().ifSound();
  }

  synchronized void save(TxId flushed, LongFunction<LogPosition> positions) {
    if (flushed.equals(saved)) {
      return;
    }
    try {
      LogPosition position = positions.apply(flushed.seqno());
      if (position.id().equals(flushed)) {
        file.write(position);
        saved = flushed;
      }
    } catch (IllegalArgumentException
        | TrimmedException
        | DamagedLogException
        | DiskFullException _) {
      // The log has yet to follow an install, or the disk is at fault. A later call tries again.
    }
  }
}
