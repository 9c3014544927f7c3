package io.tidemark.store.engine.rocks.table;

import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.store.data.ByteWriter;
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
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Appends blocks to a new table file. It gives the disk a small piece at a time, so that a sync of
 * the log never waits behind much.
 *
 * <pre>
 * stored block = (block | its length, the block in LZ4), which of the two (1), checksum (4)
 * handle       = where a stored block begins, its length without the last five bytes
 * </pre>
 */
final class TableOutput implements AutoCloseable {
  /** RocksDB's code for the low half of an xxHash64. */
  static final int CHECKSUM_TYPE = 3;

  private static final int PLAIN = 0;
  private static final int LZ4 = 4;
  private static final int TRAILER_BYTES = 1 + Integer.BYTES;
  private static final int PIECE_BYTES = 256 << 10;

  /** Direct I/O takes only whole blocks, and is not used where they are larger than this. */
  private static final int MOST_BLOCK_BYTES = 64 << 10;

  private static final XXHash64 CHECKSUM = XXHashFactory.safeInstance().hash64();

  /** Native memory is reused. There is as much as was ever in use at once. */
  private static final Queue<ByteBuffer> SPARE_PIECES = new ConcurrentLinkedQueue<>();

  private final FileChannel file;
  private final boolean isDirect;
  private final int blockBytes;
  private final ByteBuffer piece;
  private final ByteWriter packed = new ByteWriter(8 << 10);
  private long writtenBytes;
  private boolean isClosed;

  /** It writes past the page cache if the file system's blocks allow. */
  TableOutput(Path path, long directBlockBytes) throws IOException {
    // A file that a crash has left may be a second name of one that RocksDB uses.
    Files.deleteIfExists(path);
    isDirect = directBlockBytes > 0 && MOST_BLOCK_BYTES % directBlockBytes == 0;
    blockBytes = isDirect ? (int) directBlockBytes : 1;
    file =
        FileChannel.open(
            path, StandardOpenOption.CREATE_NEW, WRITE, isDirect ? directOption() : WRITE);
    piece = Objects.requireNonNullElseGet(SPARE_PIECES.poll(), TableOutput::newPiece).clear();
  }

  long size() {
    return writtenBytes + piece.position();
  }

  /** Stores a block, which it may append to, and returns the handle. */
  byte[] add(ByteWriter block, boolean compresses) throws IOException {
    ByteWriter stored = compresses && pack(block) ? packed.putByte(LZ4) : block.putByte(PLAIN);
    TableBlock.putFixed(stored, (int) CHECKSUM.hash(stored.array(), 0, stored.size(), 0));
    var handle = new ByteWriter(20).putNumber(size()).putNumber(stored.size() - TRAILER_BYTES);
    append(stored);
    return handle.toArray();
  }

  /** Appends the file's last bytes, and makes it durable. */
  void finish(ByteWriter footer) throws IOException {
    append(footer);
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

  /** Says whether that has saved an eighth, which is what RocksDB asks too. */
  private boolean pack(ByteWriter block) {
    packed.truncate(0);
    Lz4Blocks.append(block, packed.putNumber(block.size()));
    return packed.size() < block.size() - block.size() / 8;
  }

  private void append(ByteWriter bytes) throws IOException {
    for (int done = 0; done < bytes.size(); ) {
      int length = Math.min(bytes.size() - done, piece.remaining());
      piece.put(bytes.array(), done, length);
      done += length;
      if (!piece.hasRemaining()) {
        writePiece();
        if (!isDirect && writtenBytes % (4 * PIECE_BYTES) == 0) {
          file.force(false);
        }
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
