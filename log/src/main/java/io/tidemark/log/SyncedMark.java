package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.MetaFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How far the newest segment has been synced. Without it, a segment that has lost its last records
 * would look like one whose last write was torn.
 *
 * <p>It is written after each sync, and is never synced itself. So it cannot be ahead, and is
 * behind or missing only after a power cut or on a failing disk. The log works without it.
 */
final class SyncedMark implements AutoCloseable {
  private static final String NAME = "synced";
  private static final FileEnvelope FORMAT = new FileEnvelope("TMSY", 1, "mark of the log's end");

  private final Disk disk;
  private Disk.@Nullable File file;

  SyncedMark(Disk disk) {
    this.disk = disk;
  }

  /** Whether this very segment once held more than it does now. */
  static boolean isBeyond(Segment segment, Disk disk) {
    return new MetaFile<ByteBuffer>(disk, NAME, FORMAT, body -> body, body -> body)
        .read()
        .ifSound()
        .filter(mark -> mark.getLong() == segment.salt && mark.getLong() > segment.end.seqno())
        .isPresent();
  }

  void moveToTheEndOf(Segment segment) {
    var body =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(segment.salt).putLong(segment.end.seqno());
    try {
      if (file == null) {
        file = disk.create(NAME);
      }
      file.write(0, FORMAT.wrap(body.flip()));
    } catch (DiskFullException | UncheckedIOException _) {
      // The entries are durable all the same, and an earlier mark is still true.
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
