package io.tidemark.store.engine.rocks.table;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Reads all puts and deletes of one table in order. It checks no block by itself, so <b>its rows
 * count only once it has come to its end.</b> Damage, and whatever is not known here, is a {@link
 * RuntimeException}.
 */
public final class TableReader implements AutoCloseable {
  private final TableLayout layout;
  private final WholeFile file;
  private final int checksum;
  private final long fileSequence;
  private final BlockEntries entries = new BlockEntries();
  private final ByteWriter stored = new ByteWriter(8 << 10);
  private int blocksRead;
  private long rowsRead;
  private long tag;

  /** Takes what RocksDB's list of files says of it, with the greatest of its sequence numbers. */
  public TableReader(
      Path path, long size, int checksum, long greatestSequence, long directBlockBytes)
      throws IOException {
    this.layout = TableLayout.read(path, size);
    this.checksum = checksum;
    this.fileSequence = layout.isIngested() ? greatestSequence : 0;
    this.file = new WholeFile(path, size, directBlockBytes);
  }

  public boolean next() throws IOException {
    while (!entries.next()) {
      if (!nextBlock()) {
        return false;
      }
    }
    rowsRead++;
    tag = Long.reverseBytes((long) ByteWriter.LONG.get(entries.key(), keyLength()));
    if ((tag & 0xFF) > TableWriter.PUT) {
      throw new FormatException("a row is neither a put nor a delete");
    }
    return true;
  }

  /** Begins with the key. */
  public byte[] key() {
    return entries.key();
  }

  public int keyLength() {
    return entries.keyLength() - Long.BYTES;
  }

  /** RocksDB's own sequence number. Of a key's rows, the newest comes first. */
  public long sequence() {
    return Math.max(fileSequence, tag >>> Byte.SIZE);
  }

  public boolean isDelete() {
    return (tag & 0xFF) == TableWriter.DELETE;
  }

  /** Adds the row to a table, under a sequence number. */
  public void copyTo(TableWriter table, long sequence) throws IOException {
    table.add(
        key(),
        keyLength(),
        sequence << Byte.SIZE | (tag & 0xFF),
        entries.array(),
        entries.valueOffset(),
        entries.valueLength());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean nextBlock() throws IOException {
    if (blocksRead == layout.blockLengths().length()) {
      file.finish(checksum);
      if (rowsRead != layout.rows()) {
        throw new FormatException("a table has other rows than it counts");
      }
      return false;
    }
    int length = layout.blockLengths().get(blocksRead++);
    stored.truncate(0);
    var _ = stored.skip(length + TableOutput.TRAILER_BYTES);
    file.read(stored.array(), stored.size());
    entries.open(stored.array(), length);
    return true;
  }
}
