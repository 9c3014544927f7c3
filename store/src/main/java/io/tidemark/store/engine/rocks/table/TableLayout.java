package io.tidemark.store.engine.rocks.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.ImmutableIntArray;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.FormatException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a table's rows lie, by its footer, properties and index. These are read without their
 * checksums. But the blocks must adjoin and hold so many rows, and are checked with the whole file.
 *
 * @param blockLengths those of its blocks of rows, without their trailers
 * @param isIngested whether all its rows have the sequence number that RocksDB gave the file
 */
record TableLayout(ImmutableIntArray blockLengths, long rows, boolean isIngested) {
  /** A merge holds two blocks of each table. One with a longer row is left to RocksDB. */
  static final int MOST_BLOCK_BYTES = 256 << 10;

  private static final int MOST_INDEX_BYTES = 4 << 20;
  private static final int FOOTER_BYTES = 53;

  /** From this format on, the footer gives only the length of the block before it. */
  private static final int SHORT_FOOTER_FORMAT = 6;

  private static final int LENGTH_IN_SHORT_FOOTER = 13;
  private static final int NEWEST_FORMAT = 7;

  record Handle(long offset, int length) {
    static Handle read(ByteReader in) {
      return new Handle(in.getNumber(), in.getInt(MOST_INDEX_BYTES));
    }
  }

  /**
   * Throws {@link FormatException} if the table is damaged, or uses anything that is not known
   * here.
   */
  static TableLayout read(Path path, long size) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] footer = bytesAt(file, size - FOOTER_BYTES, FOOTER_BYTES);
      int format = TableBlock.getFixed(footer, TableWriter.FOOTER_HANDLES_END);
      require(format >= TableWriter.FORMAT && format <= NEWEST_FORMAT, "format");
      var inFooter = new ByteReader().reset(footer, 1, FOOTER_BYTES - 1);
      boolean isShort = format >= SHORT_FOOTER_FORMAT;
      int length = TableBlock.getFixed(footer, LENGTH_IN_SHORT_FOOTER);
      Map<String, byte[]> handles =
          namedIn(
              file,
              isShort
                  ? new Handle(size - FOOTER_BYTES - TableOutput.TRAILER_BYTES - length, length)
                  : Handle.read(inFooter));
      Handle index = Handle.read(isShort ? valueOf(handles, "index") : inFooter);
      Map<String, byte[]> properties = namedIn(file, Handle.read(valueOf(handles, "properties")));
      require(!handles.containsKey("rocksdb.range_del"), "deleted ranges");
      require(!handles.containsKey("rocksdb.compression_dict"), "dictionary");
      require(
          valueOf(properties, "block.based.table.index.type").getByte()
              == TableProperties.TWO_LEVEL_INDEX,
          "index");
      boolean hasLengths = valueOf(properties, "index.value.is.delta.encoded").getNumber() == 0;
      return new TableLayout(
          blockLengths(file, index, hasLengths),
          valueOf(properties, "num.entries").getNumber(),
          properties.containsKey("rocksdb.external_sst_file.version"));
    }
  }

  private static ImmutableIntArray blockLengths(
      RandomAccessFile file, Handle top, boolean hasLengths) throws IOException {
    ImmutableIntArray.Builder lengths = ImmutableIntArray.builder();
    long end = 0;
    for (Handle part : handlesIn(file, top, hasLengths)) {
      for (Handle block : handlesIn(file, part, hasLengths)) {
        require(block.offset == end && block.length <= MOST_BLOCK_BYTES, "blocks");
        lengths.add(block.length);
        end += block.length + TableOutput.TRAILER_BYTES;
      }
    }
    return lengths.build();
  }

  private static List<Handle> handlesIn(RandomAccessFile file, Handle index, boolean hasLengths)
      throws IOException {
    List<Handle> handles = new ArrayList<>();
    BlockEntries entries = open(file, index);
    for (Handle next = entries.nextHandle(hasLengths);
        next != null;
        next = entries.nextHandle(hasLengths)) {
      handles.add(next);
    }
    return handles;
  }

  private static Map<String, byte[]> namedIn(RandomAccessFile file, Handle block)
      throws IOException {
    Map<String, byte[]> named = new HashMap<>();
    for (BlockEntries entries = open(file, block); entries.next(); ) {
      named.put(new String(entries.key(), 0, entries.keyLength(), US_ASCII), entries.copyValue());
    }
    return named;
  }

  private static BlockEntries open(RandomAccessFile file, Handle block) throws IOException {
    require(block.length >= 0 && block.length <= MOST_INDEX_BYTES, "index");
    var entries = new BlockEntries();
    entries.open(
        bytesAt(file, block.offset, block.length + TableOutput.TRAILER_BYTES), block.length);
    return entries;
  }

  private static byte[] bytesAt(RandomAccessFile file, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(offset);
    file.readFully(bytes);
    return bytes;
  }

  private static ByteReader valueOf(Map<String, byte[]> named, String name) {
    byte[] value = named.get("rocksdb." + name);
    if (value == null) {
      throw new FormatException("a table lacks its " + name);
    }
    return new ByteReader(value);
  }

  private static void require(boolean isKnown, String what) {
    if (!isKnown) {
      throw new FormatException("a table cannot be merged here for its " + what);
    }
  }
}
