package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Fills a file with zeros for the next segment, while the {@link Trimmer} has no old one to reuse.
 * A sync of a file that grows must wait for the file system's journal, and takes twice as long.
 *
 * <p>A file that a crash leaves half filled is a spare like any other.
 */
final class SpareFiller implements AutoCloseable {
  /** No segment has this number. */
  private static final String NAME = Segment.fileName(0, Trimmer.SPARE_SUFFIX);

  /** A sync of the log may have to wait behind one piece. */
  private static final int PIECE_BYTES = 256 << 10;

  /** A disk with room for fewer segments than this has none to spare. */
  private static final int LEAST_FREE_SEGMENTS = 16;

  /**
   * A spare saves each sync a fixed time, and doubles the bytes that the disk must take. That is a
   * bad trade when syncs are this large, as they also become once the disk is the limit.
   */
  private static final int LARGE_SYNC_BYTES = 128 << 10;

  /** How much of the newest segment is written, and in how many syncs. */
  record Progress(int bytes, int syncs) {
    static final Progress NONE = new Progress(0, 0);
  }

  private final Disk disk;
  private final int segmentBytes;
  private final Queue<String> spares;
  private final ByteBuffer zeros;
  private Disk.@Nullable File file;
  private long filledBytes;

  SpareFiller(Disk disk, int segmentBytes, Queue<String> spares) {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    this.spares = spares;
    zeros = ByteBuffer.allocate(Math.min(PIECE_BYTES, segmentBytes));
  }

  /**
   * Writes one piece, and says whether there is more to write. It begins once the newest segment is
   * a quarter full, so a quiet node never writes a spare.
   */
  boolean fillPiece(Progress newest) {
    try {
      if (file == null) {
        if (!isWanted(newest)) {
          return false;
        }
        disk.create(NAME).close();
        file = disk.openUncached(NAME);
        filledBytes = 0;
      }
      file.write(filledBytes, zeros.clear());
      filledBytes += zeros.capacity();
      if (filledBytes >= segmentBytes) {
        file.sync();
        close();
        spares.add(NAME);
      }
    } catch (DiskFullException | UncheckedIOException _) {
      // The log works without a spare, and meets a disk that is full or broken by itself.
      close();
    }
    return file != null;
  }

  private boolean isWanted(Progress newest) {
    return spares.isEmpty()
        && newest.bytes >= segmentBytes / 4
        && newest.bytes < (long) newest.syncs * LARGE_SYNC_BYTES
        && disk.freeBytes() / LEAST_FREE_SEGMENTS >= segmentBytes;
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
