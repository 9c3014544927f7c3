package io.tidemark.store.engine.rocks.table;

import io.tidemark.store.data.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Appends blocks to a new table file.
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
  private static final XXHash64 CHECKSUM = XXHashFactory.safeInstance().hash64();

  private final NewFile file;
  private final ByteWriter packed = new ByteWriter(8 << 10);

  TableOutput(Path path, long directBlockBytes) throws IOException {
    file = new NewFile(path, directBlockBytes);
  }

  long size() {
    return file.size();
  }

  /** Stores a block, which it may append to, and returns the handle. */
  byte[] add(ByteWriter block, boolean compresses) throws IOException {
    ByteWriter stored = compresses && pack(block) ? packed.putByte(LZ4) : block.putByte(PLAIN);
    TableBlock.putFixed(stored, (int) CHECKSUM.hash(stored.array(), 0, stored.size(), 0));
    var handle = new ByteWriter(20).putNumber(size()).putNumber(stored.size() - TRAILER_BYTES);
    file.append(stored.array(), stored.size());
    return handle.toArray();
  }

  /** Appends the file's last bytes, and makes it durable. */
  void finish(ByteWriter footer) throws IOException {
    file.append(footer.array(), footer.size());
    file.finish();
  }

  @Override
  public void close() {
    file.close();
  }

  /** Says whether that has saved an eighth, which is what RocksDB asks too. */
  private boolean pack(ByteWriter block) {
    packed.truncate(0);
    Lz4Blocks.append(block, packed.putNumber(block.size()));
    return packed.size() < block.size() - block.size() / 8;
  }
}
