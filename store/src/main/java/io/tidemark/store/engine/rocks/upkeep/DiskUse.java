package io.tidemark.store.engine.rocks.upkeep;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.DiskUsage;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.Tuning;
import io.tidemark.store.engine.rocks.recordfile.RecordFiles;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Estimates the disk that each table takes, from RocksDB's indexes, and follows the total. */
public final class DiskUse {
  private record Sample(Instant time, long bytes) {}

  private static final Duration INTERVAL = Duration.ofMinutes(1);
  private static final Duration TREND = Duration.ofDays(1);

  /** Compactions make the total swing, so a shorter trend says little. */
  private static final Duration LEAST_TREND = Duration.ofMinutes(10);

  private static final int LISTED_TABLES = 32;

  /** Members may make any number of tables. Those past this many in a column count as others. */
  private static final int MEASURED_TABLES = 1000;

  private static final int SAMPLED_ROWS = 16;
  private static final int SAMPLED_SEGMENTS = 16;
  private static final String OTHERS = "(other tables)";
  private static final byte[] NO_PREFIX = {};

  private final Database database;
  private final RecordFiles recordFiles;
  private final ValueFiles values;
  private final InstantSource clock;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private DiskUsage last = DiskUsage.NONE;
  private long measuredBytes;

  public DiskUse(
      Database database, RecordFiles recordFiles, ValueFiles values, InstantSource clock) {
    this.values = values;
    this.recordFiles = recordFiles;
    this.database = database;
    this.clock = clock;
  }

  /**
   * Measures afresh if a minute has passed, or if the parts would add up to more than the whole.
   *
   * @param historyBytes what the history is charged, with the dead values that it keeps
   */
  public synchronized DiskUsage sample(long historyBytes) {
    Instant now = clock.instant();
    samples.removeIf(old -> old.time.isAfter(now) || old.time.isBefore(now.minus(TREND)));
    long keptValues = Math.clamp(historyBytes - bytesOf(Column.UNDO), 0, values.list().deadBytes());
    long history = bytesOf(Column.UNDO) + keptValues;
    long whole = Column.stored().stream().mapToLong(this::bytesOf).sum() + recordFiles.bytes();
    boolean due = samples.isEmpty() || !samples.getLast().time.plus(INTERVAL).isAfter(now);
    if (due) {
      // History has a budget of its own, and its growth after a start ends within the retention.
      samples.add(new Sample(now, whole - history));
    }
    if (due || whole < measuredBytes) {
      measuredBytes = whole;
      Map<String, Long> undated = undatedByCaller();
      last = new DiskUsage(tableBytes(history, keptValues, undated), undated, growthPerDay());
    }
    return last;
  }

  private OptionalLong growthPerDay() {
    Duration span = Duration.between(samples.getFirst().time, samples.getLast().time);
    double grown = (double) samples.getLast().bytes - samples.getFirst().bytes;
    return span.compareTo(LEAST_TREND) < 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.round(grown * Duration.ofDays(1).toMillis() / span.toMillis()));
  }

  private Map<String, Long> tableBytes(long history, long keptValues, Map<String, Long> undated) {
    Map<String, Long> tables = new HashMap<>();
    for (Column column : List.of(Column.SMALL, Column.LARGE, Column.APPEND, Column.RECORD)) {
      Map<String, Double> weights = new HashMap<>();
      Map<String, Double> apart = new HashMap<>();
      prefixesOf(column).forEach(prefix -> weigh(column, prefix, weights, apart));
      long inTables = new ColumnFiles(database, column).property("live-sst-files-size");
      apportion(inTables, weights, tables);
      if (column == Column.LARGE) {
        apportion(bytesOf(column) - inTables - keptValues, apart, tables);
      }
    }
    apportion(recordFiles.bytes(), recordFiles.tableWeights(), tables);
    tables.put("(history)", history);
    tables.put("(remembered keys)", bytesOf(Column.REMEMBERED));
    undated.forEach((caller, bytes) -> tables.put(DiskUsage.UNDATED_OF + caller + ")", bytes));
    long itemised = undated.values().stream().mapToLong(Long::longValue).sum();
    long requests = bytesOf(Column.REQUESTS) + bytesOf(Column.DATED) + bytesOf(Column.UNDATED);
    tables.put("(request IDs)", requests - itemised);
    Map<String, Long> listed = new LinkedHashMap<>();
    tables.entrySet().stream()
        .filter(table -> table.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(
            table ->
                listed.merge(
                    listed.size() < LISTED_TABLES ? table.getKey() : OTHERS,
                    table.getValue(),
                    Long::sum));
    return Collections.unmodifiableMap(listed);
  }

  private static void apportion(long bytes, Map<String, Double> weights, Map<String, Long> tables) {
    double total = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    weights.forEach(
        (name, weight) -> tables.merge(name, Math.round(bytes * weight / total), Long::sum));
  }

  /** The callers whose IDs, which are kept for good, take a megabyte. */
  private Map<String, Long> undatedByCaller() {
    Space space = RequestKeys.UNDATED;
    byte[] from = space.start();
    Map<String, Long> callers = new TreeMap<>();
    for (int count = 0; count < MEASURED_TABLES; count++) {
      byte[] first = firstKey(Column.UNDATED, from, space.end());
      if (first == null) {
        break;
      }
      int slash = Bytes.indexOf(first, (byte) '/');
      from = Arrays.copyOf(first, slash + 1);
      from[slash]++;
      long bytes = approximateBytes(Column.UNDATED, first, from);
      if (bytes >= 1 << 20) {
        String caller = Space.userKey(Arrays.copyOf(first, slash)).asUtf8();
        callers.put(caller, bytes);
      }
    }
    return Collections.unmodifiableMap(callers);
  }

  private byte @Nullable [] firstKey(Column column, byte[] from, byte[] to) {
    List<byte[]> first = new ArrayList<>();
    database.live().scan(column, from, to, false, (key, _) -> !first.add(key));
    return first.isEmpty() ? null : first.getFirst();
  }

  /** What comes before a table's name in a column's keys: in the record, some segments' numbers. */
  private List<byte[]> prefixesOf(Column column) {
    if (column != Column.RECORD) {
      return List.of(NO_PREFIX);
    }
    List<byte[]> numbers = new ArrayList<>();
    database
        .live()
        .scanMeta(MetaKey.SEGMENT, (key, _) -> numbers.add(Arrays.copyOfRange(key, 1, key.length)));
    return Lists.partition(numbers, numbers.size() / SAMPLED_SEGMENTS + 1).stream()
        .map(List::getFirst)
        .toList();
  }

  /**
   * Goes from table to table, and adds numbers that are in proportion to each one's bytes in table
   * files, and to those of its values that lie apart.
   */
  private void weigh(
      Column column, byte[] prefix, Map<String, Double> weights, Map<String, Double> apart) {
    byte[] from = Bytes.concat(prefix, new byte[] {0});
    byte[] to = Bytes.concat(prefix, new byte[] {-1});
    for (int count = 0; count < MEASURED_TABLES; count++) {
      byte[] first = firstKey(column, from, to);
      if (first == null) {
        return;
      }
      Space space = Space.ofKey(Arrays.copyOfRange(first, prefix.length, first.length));
      byte[] start = Bytes.concat(prefix, space.start());
      from = Bytes.concat(prefix, space.end());
      // A table within one block measures zero.
      double weight = 1.0 + approximateBytes(column, start, from);
      weights.merge(space.name(), weight, Double::sum);
      apart.merge(space.name(), weight * separatedFactor(column, first, from), Double::sum);
    }
    weights.merge(OTHERS, (double) approximateBytes(column, from, to), Double::sum);
    apart.merge(OTHERS, (double) approximateBytes(column, from, to), Double::sum);
  }

  /** By its first rows, how many bytes a table has apart for each in table files. Never zero. */
  private double separatedFactor(Column column, byte[] from, byte[] to) {
    if (column != Column.LARGE) {
      return 1;
    }
    var whole = new LongSummaryStatistics();
    var inline = new LongSummaryStatistics();
    database
        .live()
        .scan(
            column,
            from,
            to,
            false,
            (key, value) -> {
              ValuePlace place = ValuePlace.ofStored(value);
              whole.accept(key.length + value.length + (place == null ? 0 : place.frameBytes()));
              inline.accept(
                  key.length + (value.length < Tuning.SEPARATED_BYTES ? value.length : 0));
              return whole.getCount() < SAMPLED_ROWS;
            });
    return (whole.getSum() - inline.getSum() + 1.0) / (inline.getSum() + 1.0);
  }

  private long approximateBytes(Column column, byte[] from, byte[] to) {
    return database.live().tableBytes(column, List.of(ScanRange.forward(from, to)));
  }

  private long bytesOf(Column column) {
    long apart = column == Column.LARGE ? values.list().bytes() : 0;
    return new ColumnFiles(database, column).bytes() + apart;
  }
}
