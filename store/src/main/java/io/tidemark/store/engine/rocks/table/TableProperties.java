package io.tidemark.store.engine.rocks.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.store.data.ByteWriter;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The block of a table that tells RocksDB how to read the rest, and what it holds. */
final class TableProperties {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int SESSION_DIGITS = 20;
  private static final int TWO_LEVEL_INDEX = 2;

  /** That of the files which get one sequence number for all their rows as they are ingested. */
  private static final int EXTERNAL_VERSION = 2;

  private final Map<String, byte[]> values = new TreeMap<>();

  TableProperties() {
    putFixed("block.based.table.index.type", TWO_LEVEL_INDEX);
    putText("block.based.table.decoupled.partitioned.filters", "1");
    putText("block.based.table.prefix.filtering", "0");
    putText("block.based.table.whole.key.filtering", "1");
    putNumber("column.family.id", Integer.MAX_VALUE); // Any column may ingest it.
    putText("comparator", "leveldb.BytewiseComparator");
    putFixed("external_sst_file.version", EXTERNAL_VERSION);
    values.put("external_sst_file.global_seqno", new byte[Long.BYTES]);
    putNumber("format.version", TableWriter.FORMAT);
    putNumber("index.key.is.user.key", 1);
    putNumber("index.value.is.delta.encoded", 0);
    putNumber("key.largest.seqno", 0);
    putNumber("key.smallest.seqno", 0);
    putText("merge.operator", "nullptr");
    putText("prefix.extractor.name", "nullptr");
    // These three name the file's blocks in the block cache, so no two files may share them.
    putText("creating.db.identity", "Tidemark");
    putText("creating.session.identity", newSession());
    putNumber("original.file.number", 1);
  }

  void putNumber(String name, long value) {
    values.put(name, new ByteWriter(10).putNumber(value).toArray());
  }

  void putText(String name, String value) {
    values.put(name, value.getBytes(US_ASCII));
  }

  ByteWriter toBlock() {
    var block = new TableBlock(Integer.MAX_VALUE);
    values.forEach((name, value) -> block.add(("rocksdb." + name).getBytes(US_ASCII), value));
    return block.finish();
  }

  private void putFixed(String name, int value) {
    values.put(name, TableBlock.putFixed(new ByteWriter(Integer.BYTES), value).toArray());
  }

  private static String newSession() {
    String digits = new BigInteger(160, RANDOM).setBit(160).toString(Character.MAX_RADIX);
    return digits.substring(digits.length() - SESSION_DIGITS).toUpperCase(Locale.ROOT);
  }
}
