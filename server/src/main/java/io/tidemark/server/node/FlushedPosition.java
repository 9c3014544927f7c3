package io.tidemark.server.node;

import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TrimmedException;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.MetaFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log's position at the engine's last flush, kept outside the log. The engine knows only the
 * ID, which is too little for a log that has lost that entry to go on from.
 *
 * <p>A crash may leave the state at the flush that was under way. So that one's position is saved
 * before it begins, in a second file.
 */
final class FlushedPosition {
  private static final Logger LOG = LoggerFactory.getLogger(FlushedPosition.class);
  private static final FileEnvelope FORMAT = new FileEnvelope("TMFP", 1, "flushed position");

  private final MetaFile<LogPosition> last;
  private final MetaFile<LogPosition> next;
  private TxId saved = TxId.ZERO;

  FlushedPosition(Disk disk) {
    last = file(disk, "flushed");
    next = file(disk, "flushing");
  }

  /** Empty if it is damaged, too. A start that needs it is then refused. */
  Optional<LogPosition> read(TxId state) {
    return Stream.of(last, next)
        .flatMap(file -> file.read().ifSound().stream())
        .filter(position -> position.id().equals(state))
        .findFirst();
  }

  synchronized void save(TxId flushed, LongFunction<LogPosition> positions) {
    if (!flushed.equals(saved) && tryWrite(last, flushed, positions)) {
      saved = flushed;
    }
  }

  /** Never holds a flush up. A disk that has failed does so again at the next {@link #save}. */
  synchronized void prepare(TxId flushed, TxId coming, LongFunction<LogPosition> positions) {
    try {
      save(flushed, positions);
      var _ = coming.equals(saved) || tryWrite(next, coming, positions);
    } catch (UncheckedIOException e) {
      LOG.warn("The position of a flush cannot be saved: {}", e.getMessage());
    }
  }

  private static boolean tryWrite(
      MetaFile<LogPosition> file, TxId id, LongFunction<LogPosition> positions) {
    try {
      LogPosition position = positions.apply(id.seqno());
      if (position.id().equals(id)) {
        file.write(position);
        return true;
      }
    } catch (IllegalArgumentException
        | TrimmedException
        | DamagedLogException
        | DiskFullException _) {
      // The log has yet to follow an install, or the disk is at fault. A later call tries again.
    }
    return false;
  }

  private static MetaFile<LogPosition> file(Disk disk, String name) {
    return new MetaFile<>(
        disk, name, FORMAT, at -> ByteBuffer.wrap(at.encode()), LogPosition::decode);
  }
}
