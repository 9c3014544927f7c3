package io.tidemark.store.engine.rocks.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.Check;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.TableShape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes one table file from rows in ascending order of their keys.
 *
 * <pre>
 * table  = block of rows*, [filter*, [index of filters]], index of blocks*, index of those indexes,
 *          properties, the handles of the filter and the properties, footer
 * footer = type of checksum (1), two handles in 40 bytes, format (4), magic number (8)
 * </pre>
 *
 * <p>An index gives each block's handle under its last key.
 */
public final class TableWriter implements AutoCloseable {
  static final int FORMAT = 4;

  private static final long MAGIC = 0x88E241B785F4CFF7L;
  private static final int FOOTER_HANDLES_END = 41;

  // What follows a row's key: a sequence number of zero, above the row's kind.
  private static final long DELETE = 0;
  private static final long PUT = 1;

  private static final int ROWS_BETWEEN_RESTARTS = 16;
  private static final int INDEX_PART_BYTES = 4096;
  private static final int KEYS_IN_FILTER_PART = 3200;
  private static final String FILTER_NAME = ".rocksdb.BuiltinBloomFilter";

  /** A piece of an index or of a filter. RocksDB reads those in one go, so they lie together. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Part(byte[] lastKey, ByteWriter block) {}

  private final TableShape shape;
  private final TableOutput output;
  private final TableBlock rows = new TableBlock(ROWS_BETWEEN_RESTARTS);
  private final TableFilter filter = new TableFilter();
  private final List<Part> indexParts = new ArrayList<>();
  private final List<Part> filterParts = new ArrayList<>();
  private final ByteWriter lastKey = new ByteWriter(256);
  private final ByteWriter noValue = new ByteWriter(0);
  private TableBlock index = new TableBlock(1);
  private long blockCount;
  private long rowCount;
  private long deleteCount;
  private long keyBytes;
  private long valueBytes;

  /**
   * Replaces any file at the path. Unless the block size is zero, it writes past the page cache.
   */
  public TableWriter(Path path, TableShape shape, long directBlockBytes) throws IOException {
    this.shape = shape;
    this.output = new TableOutput(path, directBlockBytes);
  }

  /** Adds a row whose key is the start of an array. */
  public void put(byte[] key, int keyLength, ByteWriter value) throws IOException {
    add(key, keyLength, PUT, value);
  }

  public void delete(byte[] key, int keyLength) throws IOException {
    deleteCount++;
    add(key, keyLength, DELETE, noValue);
  }

  /** Whether no key so far is greater than this one. */
  public boolean endsBy(byte[] key) {
    return Arrays.compareUnsigned(lastKey.array(), 0, lastKey.size(), key, 0, key.length) <= 0;
  }

  /** Ends a table that has at least one row, and syncs its file. */
  public void finish() throws IOException {
    Check.that(rowCount > 0, "a table has a row");
    endBlock();
    endIndexPart();
    endFilterPart();
    TableProperties properties = describeRows();
    var handles = new TableBlock(1);
    if (!filterParts.isEmpty()) {
      writeFilter(properties, handles);
    }
    long indexStart = output.size();
    byte[] indexHandle = writeParts(indexParts);
    properties.putNumber("index.partitions", indexParts.size());
    properties.putNumber("index.size", output.size() - indexStart);
    handles.add("rocksdb.properties".getBytes(US_ASCII), output.add(properties.toBlock(), false));
    output.finish(footer(output.add(handles.finish(), false), indexHandle));
  }

  @Override
  public void close() {
    output.close();
  }

  private void add(byte[] key, int length, long kind, ByteWriter value) throws IOException {
    int shared = sharedWithLast(key, length);
    rows.addRow(key, length, shared, kind, value);
    lastKey.truncate(0);
    lastKey.put(key, 0, length);
    rowCount++;
    keyBytes += length;
    valueBytes += value.size();
    if (shape.filter() != TableShape.Filter.NONE) {
      filter.add(key, length);
    }
    if (rows.size() >= shape.blockBytes()) {
      endBlock();
    }
  }

  private int sharedWithLast(byte[] key, int length) {
    byte[] last = lastKey.array();
    int shared = Arrays.mismatch(last, 0, lastKey.size(), key, 0, length);
    Check.that(
        shared == lastKey.size()
            || (shared >= 0 && shared < length && (last[shared] & 0xFF) < (key[shared] & 0xFF)),
        "a table's keys ascend");
    return shared;
  }

  private void endBlock() throws IOException {
    if (rows.size() > 0) {
      index.add(lastKey.toArray(), output.add(rows.finish(), shape.isCompressed()));
      rows.clear();
      blockCount++;
    }
    if (index.size() >= INDEX_PART_BYTES) {
      endIndexPart();
    }
    if (shape.filter() == TableShape.Filter.IN_PARTS && filter.keyCount() >= KEYS_IN_FILTER_PART) {
      endFilterPart();
    }
  }

  private void endIndexPart() {
    if (index.size() > 0) {
      indexParts.add(new Part(lastKey.toArray(), index.finish()));
      index = new TableBlock(1);
    }
  }

  private void endFilterPart() {
    if (filter.keyCount() > 0) {
      filterParts.add(new Part(lastKey.toArray(), filter.finish()));
    }
  }

  private TableProperties describeRows() {
    var properties = new TableProperties();
    properties.putText("compression", shape.isCompressed() ? "LZ4" : "NoCompression");
    properties.putNumber("data.size", output.size());
    properties.putNumber("tail.start.offset", output.size());
    properties.putNumber("num.data.blocks", blockCount);
    properties.putNumber("num.entries", rowCount);
    properties.putNumber("deleted.keys", deleteCount);
    properties.putNumber("raw.key.size", keyBytes + rowCount * Long.BYTES);
    properties.putNumber("raw.value.size", valueBytes);
    return properties;
  }

  private void writeFilter(TableProperties properties, TableBlock handles) throws IOException {
    long start = output.size();
    boolean isWhole = filterParts.size() == 1;
    handles.add(
        ((isWhole ? "fullfilter" : "partitionedfilter") + FILTER_NAME).getBytes(US_ASCII),
        isWhole ? output.add(filterParts.getFirst().block, false) : writeParts(filterParts));
    properties.putText("filter.policy", "bloomfilter");
    properties.putNumber("filter.size", output.size() - start);
    properties.putNumber("num.filter_entries", rowCount);
  }

  /** Writes some parts and then their index, and returns the handle of that. */
  private byte[] writeParts(List<Part> parts) throws IOException {
    var top = new TableBlock(1);
    for (Part part : parts) {
      top.add(part.lastKey, output.add(part.block, false));
    }
    return output.add(top.finish(), false);
  }

  private static ByteWriter footer(byte[] handlesHandle, byte[] indexHandle) {
    var footer = new ByteWriter(64).putByte(TableOutput.CHECKSUM_TYPE);
    footer.put(handlesHandle, 0, handlesHandle.length).put(indexHandle, 0, indexHandle.length);
    while (footer.size() < FOOTER_HANDLES_END) {
      footer.putByte(0);
    }
    return TableBlock.putFixed(footer, FORMAT).putLong(Long.reverseBytes(MAGIC));
  }
}
