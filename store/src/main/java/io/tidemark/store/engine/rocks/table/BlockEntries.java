package io.tidemark.store.engine.rocks.table;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Walks the entries of a {@link TableBlock}, also of one that RocksDB has written. It is reused.
 */
final class BlockEntries {
  /** No row's key is nearly as long, nor can a merge compare one. */
  private static final int MOST_KEY_BYTES = 8 << 10;

  /** Of the flags beside the number of restarts, this one changes nothing for a walk. */
  private static final int UNIFORM_KEYS = 1 << 29;

  private final ByteReader in = new ByteReader();
  private final ByteWriter key = new ByteWriter(256);
  private final ByteWriter expanded = new ByteWriter(0);
  private int valueOffset;
  private int valueLength;

  /**
   * Opens a stored block with so many bytes before its trailer. It may use the array until the
   * next.
   */
  void open(byte[] stored, int length) {
    byte[] block = stored;
    int end = length;
    if (stored[length] == TableOutput.LZ4) {
      end = in.reset(stored, 0, length).getInt(TableLayout.MOST_BLOCK_BYTES);
      expanded.truncate(0);
      var _ = expanded.skip(end);
      block = expanded.array();
      Lz4Blocks.expand(stored, in.position(), in.remaining(), block, end);
    } else if (stored[length] != TableOutput.PLAIN) {
      throw new FormatException("a block has an unknown compression");
    }
    long restarts =
        Integer.toUnsignedLong(TableBlock.getFixed(block, end - Integer.BYTES) & ~UNIFORM_KEYS);
    long entryBytes = end - (restarts + 1) * Integer.BYTES;
    if (entryBytes < 0) {
      throw new FormatException("a block has an unknown layout");
    }
    in.reset(block, 0, (int) entryBytes);
    key.truncate(0);
  }

  boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    key.truncate(in.getInt(key.size()));
    int rest = in.getInt(MOST_KEY_BYTES - key.size());
    valueLength = in.getLength();
    key.put(in.array(), in.skip(rest), rest);
    valueOffset = in.skip(valueLength);
    return true;
  }

  /**
   * The next handle of an index whose entries are all restarts, or null at its end.
   *
   * @param hasLengths whether its entries say how long their values are
   */
  TableLayout.@Nullable Handle nextHandle(boolean hasLengths) {
    if (in.remaining() == 0) {
      return null;
    }
    var _ = in.getInt(0);
    int keyLength = in.getLength();
    in.skipNumbers(hasLengths ? 1 : 0);
    var _ = in.skip(keyLength);
    return TableLayout.Handle.read(in);
  }

  /** Begins with the key. */
  byte[] key() {
    return key.array();
  }

  int keyLength() {
    return key.size();
  }

  /** Holds the value. */
  byte[] array() {
    return in.array();
  }

  int valueOffset() {
    return valueOffset;
  }

  int valueLength() {
    return valueLength;
  }

  byte[] copyValue() {
    return Arrays.copyOfRange(in.array(), valueOffset, valueOffset + valueLength);
  }
}
