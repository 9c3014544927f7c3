package io.tidemark.store.engine.rocks.db;

import com.google.common.collect.Iterables;
import io.tidemark.store.engine.EngineException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/** One column's files: what they are, and the compactions that the engine asks for itself. */
public record ColumnFiles(Database database, Column column) {
  private static final Pattern BLOB_BYTES =
      Pattern.compile("total_blob_bytes: (\\d+) .*?garbage_blob_bytes: (\\d+)");

  /** Each level's table files. Level 0 has its newest first, and the others are in key order. */
  public List<List<SstFileMetaData>> levels() {
    return database.call(
        db ->
            db.getColumnFamilyMetaData(database.handle(column)).levels().stream()
                .map(LevelMetaData::files)
                .toList());
  }

  public Optional<byte[]> lastKey() {
    return levels().stream()
        .flatMap(List::stream)
        .map(SstFileMetaData::largestKey)
        .max(Arrays::compareUnsigned);
  }

  /** One of RocksDB's numeric properties, without its prefix. */
  public long property(String name) {
    return database.call(
        db -> Long.parseLong(db.getProperty(database.handle(column), "rocksdb." + name)));
  }

  /** Table files and blob files. */
  public long bytes() {
    return property("live-sst-files-size") + property("live-blob-file-size");
  }

  /** The live bytes of each blob file, oldest first. Only a description has them. */
  public long[] liveBlobBytes() {
    String described =
        database.call(db -> db.getProperty(database.handle(column), "rocksdb.sstables"));
    return BLOB_BYTES
        .matcher(described)
        .results()
        .mapToLong(blob -> Long.parseLong(blob.group(1)) - Long.parseLong(blob.group(2)))
        .toArray();
  }

  /** RocksDB's own number of its last write. */
  public long lastWrite() {
    return database.call(RocksDB::getLatestSequenceNumber);
  }

  /**
   * Whether a reader holds an earlier flush's snapshot from before a {@link #lastWrite}. A
   * compaction would keep the rows that it sees.
   */
  public boolean hasReadersBefore(long write) {
    return property("num-snapshots") > 1 && property("oldest-snapshot-sequence") < write;
  }

  /** Changes one of RocksDB's settings, until the database is closed. */
  public void set(Consumer<MutableColumnFamilyOptions.MutableColumnFamilyOptionsBuilder> change) {
    var options = MutableColumnFamilyOptions.builder();
    change.accept(options);
    database.run(db -> db.setOptions(database.handle(column), options.build()));
  }

  /** Sets how much gathers between compactions, for a rush of writes or for the usual pace. */
  public void gatherFor(boolean isRushed) {
    set(
        options -> {
          options.setLevel0FileNumCompactionTrigger(Tuning.level0Files(column, isRushed));
          if (column == Column.SMALL) {
            options.setMaxBytesForLevelBase(database.tuning().firstLevelBytes(isRushed));
          }
        });
  }

  /**
   * Merges neighbouring files of one level, with all that they overlap down to {@code level}, into
   * files of about {@code fileBytes} there. Says whether it could.
   */
  public boolean join(List<SstFileMetaData> files, int level, long fileBytes) {
    // A compaction that meets damage stops all writes, which damaged history must not do.
    if (column == Column.UNDO && !files.stream().allMatch(this::isSound)) {
      return false;
    }
    List<String> names = files.stream().map(SstFileMetaData::fileName).toList();
    return database.call(
        db -> {
          try (CompactionOptions options = new CompactionOptions()) {
            options.setOutputFileSizeLimit(fileBytes);
            db.compactFiles(options, database.handle(column), names, level, 0, null);
            return true;
          } catch (RocksDBException e) {
            Status.Code code =
                e.getStatus() == null ? Status.Code.Undefined : e.getStatus().getCode();
            // Another compaction has taken one of the files, or it has been deleted.
            if (code == Status.Code.Aborted || code == Status.Code.InvalidArgument) {
              return false;
            }
            throw e;
          }
        });
  }

  /** Takes note of any damage, unless the table has been deleted meanwhile. */
  private boolean isSound(SstFileMetaData table) {
    String name = DataFiles.nameOf(table);
    try {
      DataFiles.check(
          database.folder().resolve(name), DataFiles.decode(table.fileChecksum()), _ -> {});
      return true;
    } catch (EngineException e) {
      if (e.kind() == EngineException.Kind.DAMAGED && database.files().containsKey(name)) {
        database.noteDamage(e);
      }
      return false;
    }
  }

  /** About how many keys compacting a range rewrites. It takes all of level 0 one level down. */
  public long entriesRewrittenBy(byte[] from, byte[] to) {
    List<List<SstFileMetaData>> levels = levels();
    long entries = 2 * levels.getFirst().stream().mapToLong(SstFileMetaData::numEntries).sum();
    for (SstFileMetaData file : Iterables.concat(levels.subList(1, levels.size()))) {
      boolean overlaps =
          Arrays.compareUnsigned(file.smallestKey(), to) <= 0
              && Arrays.compareUnsigned(from, file.largestKey()) <= 0;
      entries += overlaps ? file.numEntries() : 0;
    }
    return entries;
  }

  /** Compacts a range, ends included, through every level. That drops what is deleted in it. */
  public void compact(byte[] from, byte[] to) {
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options
          .setExclusiveManualCompaction(false)
          .setAllowWriteStall(true)
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
      database.run(db -> db.compactRange(database.handle(column), from, to, options));
    }
  }
}
