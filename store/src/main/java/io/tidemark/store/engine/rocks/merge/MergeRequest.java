package io.tidemark.store.engine.rocks.merge;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.rocks.table.TableSummary;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A compaction that RocksDB asks for. The request and its answer are a version (4), and then text
 * in the form of RocksDB's options, with strings in hexadecimal.
 *
 * @param snapshots the sequence numbers, ascending, at which readers must still find what they did
 * @param files the names of its tables
 * @param level where the new ones go
 */
record MergeRequest(List<Long> snapshots, List<String> files, int level) {
  private static final String VERSION = "\1\0\0\0";
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  /** Throws {@link FormatException} for all but a compaction of whole files. */
  static MergeRequest parse(byte[] encoded) {
    String text = new String(encoded, US_ASCII);
    if (!text.startsWith(VERSION)) {
      throw new FormatException("a request for a compaction has an unknown version");
    }
    Map<String, String> fields =
        Splitter.on(';')
            .omitEmptyStrings()
            .withKeyValueSeparator('=')
            .split(CharMatcher.anyOf("{}").removeFrom(text.substring(VERSION.length())));
    if (!field(fields, "has_begin").equals("false") || !field(fields, "has_end").equals("false")) {
      throw new FormatException("a compaction is of a range of keys");
    }
    Splitter items = Splitter.on(':').omitEmptyStrings();
    return new MergeRequest(
        items.splitToStream(field(fields, "snapshots")).map(Long::valueOf).sorted().toList(),
        items
            .splitToStream(field(fields, "input_files"))
            .map(name -> new String(HEX.parseHex(name), US_ASCII).replace("/", ""))
            .toList(),
        Integer.parseInt(field(fields, "output_level")));
  }

  /** Says that so many rows were read, and became these tables in a folder. */
  byte[] answer(long rowsRead, Path folder, List<TableSummary> tables) {
    long rows = tables.stream().mapToLong(TableSummary::rows).sum();
    long bytes = tables.stream().mapToLong(TableSummary::bytes).sum();
    String described = tables.stream().map(MergeRequest::describe).collect(Collectors.joining(":"));
    return (VERSION
            + "status={code=0;subcode=0;severity=0};"
            + (tables.isEmpty() ? "" : "output_files={" + described + "};")
            + "output_level="
            + level
            + ";output_path="
            + hex(folder.toString())
            + ";stats={is_remote_compaction=true;has_accurate_num_input_records=true"
            + ";num_input_records="
            + rowsRead
            + "};internal_stats={output_level_stats={num_output_records="
            + rows
            + ";num_output_files="
            + tables.size()
            + ";bytes_written="
            + bytes
            + "}}")
        .getBytes(US_ASCII);
  }

  /**
   * RocksDB has no default for the two flags. Only level 0 is ordered by epochs, so any will do.
   */
  private static String describe(TableSummary table) {
    long now = Instant.now().getEpochSecond();
    return "{file_name="
        + hex(table.path().getFileName().toString())
        + ";file_size="
        + table.bytes()
        + ";smallest_seqno="
        + table.leastSequence()
        + ";largest_seqno="
        + table.greatestSequence()
        + ";smallest_internal_key="
        + HEX.formatHex(table.firstKey().array())
        + ";largest_internal_key="
        + HEX.formatHex(table.lastKey().array())
        + ";oldest_ancester_time="
        + now
        + ";file_creation_time="
        + now
        + ";epoch_number=1;file_checksum="
        + HEX.formatHex(Ints.toByteArray(table.checksum()))
        + ";file_checksum_func_name="
        + hex("FileChecksumCrc32c")
        + ";marked_for_compaction=false;is_proximal_level_output=false"
        + ";table_properties={num_entries="
        + table.rows()
        + ";tail_start_offset="
        + table.rowBytes()
        + "}}";
  }

  private static String hex(String text) {
    return HEX.formatHex(text.getBytes(UTF_8));
  }

  private static String field(Map<String, String> fields, String name) {
    String value = fields.get(name);
    if (value == null) {
      throw new FormatException("a request for a compaction lacks " + name);
    }
    return value;
  }
}
