package io.tidemark.store.engine.rocks.table;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Writes a file from its start to its end. It gives the disk a small piece at a time, so that a
 * sync of the log never waits behind much.
 */
public final class NewFile implements AutoCloseable {
  private static final int PIECE_BYTES = 256 << 10;

  /** Direct I/O takes only whole blocks, and is not used where they are larger than this. */
  private static final int MOST_BLOCK_BYTES = 64 << 10;

  /** Native memory is reused. There is as much as was ever in use at once. */
  private static final Queue<ByteBuffer> SPARE_PIECES = new ConcurrentLinkedQueue<>();

  private final FileChannel file;
  private final boolean isDirect;
  private final int blockBytes;
  private final ByteBuffer piece;
  private long writtenBytes;
  private boolean isClosed;

  /**
   * Replaces any file at the path. It writes past the page cache if the file system's blocks allow.
   */
  public NewFile(Path path, long directBlockBytes) throws IOException {
    // A file that a crash has left may be a second name of one that is in use.
    Files.deleteIfExists(path);
    isDirect = directBlockBytes > 0 && MOST_BLOCK_BYTES % directBlockBytes == 0;
    blockBytes = isDirect ? (int) directBlockBytes : 1;
    file =
        FileChannel.open(
            path, StandardOpenOption.CREATE_NEW, WRITE, isDirect ? directOption() : WRITE);
    piece = Objects.requireNonNullElseGet(SPARE_PIECES.poll(), NewFile::newPiece).clear();
  }

  public long size() {
    return writtenBytes + piece.position();
  }

  /** Appends an array's first bytes. */
  public void append(byte[] bytes, int count) throws IOException {
    for (int done = 0; done < count; ) {
      int length = Math.min(count - done, piece.remaining());
      piece.put(bytes, done, length);
      done += length;
      if (!piece.hasRemaining()) {
        writePiece();
        if (!isDirect && writtenBytes % (4 * PIECE_BYTES) == 0) {
          file.force(false);
        }
      }
    }
  }

  /** Makes the file durable. Nothing more may be appended. */
  public void finish() throws IOException {
    long size = size();
    piece.position(Math.ceilDiv(piece.position(), blockBytes) * blockBytes);
    writePiece();
    file.truncate(size).force(true);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      SPARE_PIECES.add(piece);
      try {
        file.close();
      } catch (IOException _) {
        // It has been synced, or else is not wanted.
      }
    }
  }

  private void writePiece() throws IOException {
    for (piece.flip(); piece.hasRemaining(); ) {
      writtenBytes += file.write(piece, writtenBytes);
    }
    piece.clear();
  }

  private static ByteBuffer newPiece() {
    return Arena.global().allocate(PIECE_BYTES, MOST_BLOCK_BYTES).asByteBuffer();
  }

  /** The option is public, but naming its class draws a warning that cannot be suppressed. */
  private static OpenOption directOption() {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return (OpenOption) options.getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Java runtime lacks the module jdk.unsupported", e);
    }
  }
}
