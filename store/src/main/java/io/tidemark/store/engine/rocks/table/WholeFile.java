package io.tidemark.store.engine.rocks.table;

import static java.nio.file.StandardOpenOption.READ;

import io.tidemark.store.data.FormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Reads a file from its start to its end, and checks all of it against one checksum. */
public final class WholeFile implements AutoCloseable {
  private final Path path;
  private final FileChannel file;
  private final long size;
  private final ByteBuffer piece;
  private final CRC32C checksum = new CRC32C();
  private long readBytes;
  private boolean isClosed;

  /** It reads past the page cache if the file system's blocks allow. */
  public WholeFile(Path path, long size, long directBlockBytes) throws IOException {
    this.path = path;
    this.size = size;
    file =
        FileChannel.open(
            path, READ, Pieces.allowDirectIo(directBlockBytes) ? Pieces.directOption() : READ);
    piece = Pieces.take().flip();
  }

  /** Fills an array's first bytes with the next ones, which are unchecked until {@link #finish}. */
  void read(byte[] into, int count) throws IOException {
    for (int done = 0; done < count; ) {
      if (!piece.hasRemaining()) {
        readPiece();
      }
      int length = Math.min(count - done, piece.remaining());
      piece.get(into, done, length);
      done += length;
    }
  }

  /** Reads the rest, and throws {@link FormatException} unless the file has this CRC-32C. */
  public void finish(int expected) throws IOException {
    while (readBytes < size) {
      readPiece();
    }
    if (readBytes != size || (int) checksum.getValue() != expected) {
      throw new FormatException(path + " does not match its checksum");
    }
  }

  @Override
  public void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      Pieces.giveBack(piece);
      file.close();
    }
  }

  private void readPiece() throws IOException {
    int read = readBytes < size ? file.read(piece.clear(), readBytes) : 0;
    if (read <= 0) {
      throw new FormatException(path + " is cut short");
    }
    readBytes += read;
    checksum.update(piece.flip());
    piece.rewind();
  }
}
