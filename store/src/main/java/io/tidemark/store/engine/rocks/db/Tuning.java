package io.tidemark.store.engine.rocks.db;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/** RocksDB's settings, and how one memory budget is shared out. Owns the native option objects. */
public final class Tuning implements AutoCloseable {
  static final int COMPACTION_THREADS = 3;

  /** Values of the large layout go to files of their own from this size. */
  public static final int SEPARATED_BYTES = 512;

  private static final long MIB = 1 << 20;

  /** The buffer that is being flushed counts towards the budget only beyond this size. */
  private static final long USUAL_BUFFER_BYTES = 256 * MIB;

  /** RocksDB's {@code kVerifyFileChecksum} and {@code kEnableForLocalCompaction}. */
  private static final int READS_COMPACTED_TABLES_BACK = 1 << 2 | 1 << 10;

  /**
   * How many times a level is as large as the one above, for short rows whose keys are scattered.
   * RocksDB's ten would save a little disk, and compact a third more rows.
   */
  private static final int SCATTERED_LEVEL_RATIO = 4;

  /** The same for counters, which most transactions write. */
  private static final int SMALL_LEVEL_RATIO = 3;

  /**
   * A disk that is told of freed blocks may serve nothing else meanwhile, and the log's syncs would
   * wait for all of a compaction's inputs. So files are cut down in steps.
   */
  private static final long DELETE_STEP_BYTES = 4 * MIB;

  private static final long DELETED_BYTES_PER_SECOND = 128 * MIB;

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final long writeBufferBytes;
  private final long blobCacheBytes;
  private final Cache blockCache;
  private final SstFileManager deletes = own(pacedDeletes());
  private final NodeListener listener = own(new NodeListener());

  public Tuning(long memoryBytes) {
    writeBufferBytes = writeBufferBytes(memoryBytes);
    blobCacheBytes = blobCacheBytes(memoryBytes);
    long cacheBytes =
        remainingBytes(memoryBytes)
            - undatedFilterBytes(memoryBytes)
            - rememberedFilterBytes(memoryBytes)
            - appendFilterBytes(memoryBytes);
    blockCache = own(new HyperClockCache(cacheBytes, 0, -1, false));
  }

  /** A third of the first 4 GiB, and two thirds of the rest: no other cache saves as much. */
  public static long hotCacheBytes(long memoryBytes) {
    return (memoryBytes + Math.max(0, memoryBytes - 4096 * MIB)) / 3;
  }

  /**
   * A key is flushed and compacted once for each buffer, so larger ones save work. They also make
   * the replay after a crash longer (journal/write-buffer-size.md).
   */
  public static long writeBufferBytes(long memoryBytes) {
    return Math.min(memoryBytes / 4, Math.clamp(memoryBytes / 16, USUAL_BUFFER_BYTES, 512 * MIB));
  }

  /** It spares the block cache the filters of request IDs, and so takes a share of its memory. */
  public static long undatedFilterBytes(long memoryBytes) {
    return remainingBytes(memoryBytes) / 4;
  }

  /** The same for remembered keys, of which there are fewer. */
  public static long rememberedFilterBytes(long memoryBytes) {
    return remainingBytes(memoryBytes) / 10;
  }

  /** The same for the keys of append tables. */
  public static long appendFilterBytes(long memoryBytes) {
    return remainingBytes(memoryBytes) / 20;
  }

  public static long largeValueCacheBytes(long memoryBytes) {
    return memoryBytes / 7;
  }

  /** RocksDB's own cache of separated values, which short scans need. */
  private static long blobCacheBytes(long memoryBytes) {
    return memoryBytes / 42;
  }

  private static long remainingBytes(long memoryBytes) {
    return memoryBytes
        - writeBufferBytes(memoryBytes)
        - Math.max(0, writeBufferBytes(memoryBytes) - USUAL_BUFFER_BYTES)
        - largeValueCacheBytes(memoryBytes)
        - blobCacheBytes(memoryBytes)
        - hotCacheBytes(memoryBytes);
  }

  /**
   * How many flushes' files a compaction waits for. More make each write cheaper, but a scan or a
   * cold read must look into all of them, so that is only for a rush of writes.
   */
  public static int level0Files(Column column, boolean isRushed) {
    return switch (column) {
      case UNDO -> 1;
      case META -> 4;
      case RECORD -> 8;
      // A filter in memory spares nearly all look-ups in these.
      case REQUESTS, APPEND, DATED, UNDATED, REMEMBERED -> 16;
      case SMALL, LARGE -> isRushed ? 20 : 8;
    };
  }

  /**
   * The most that the level below the flushes' files is meant to hold. RocksDB also compacts once
   * those files hold as much, and each time rewrites all of that level. So it suits the many large
   * files of a rush to have a larger one.
   */
  long firstLevelBytes(boolean isRushed) {
    return isRushed ? 2 * writeBufferBytes : Math.min(writeBufferBytes, USUAL_BUFFER_BYTES);
  }

  /** The size at which a compaction ends a table. */
  private static long tableBytes(Column column) {
    return switch (column) {
      case META, DATED, REMEMBERED -> 8 * MIB;
      case LARGE -> 16 * MIB;
      case SMALL, APPEND, REQUESTS, RECORD, UNDATED, UNDO -> 64 * MIB;
    };
  }

  long blockCacheUsage() {
    return blockCache.getUsage();
  }

  void paceDeletes(boolean paced) {
    deletes.setDeleteRateBytesPerSecond(paced ? DELETED_BYTES_PER_SECOND : 0);
  }

  public DBOptions database(boolean directIo) {
    // Flushes and compactions bypass the page cache: its fresh pages are dear, and their write-back
    // would delay the log's syncs. Other reads use it, or a scan would wait for each separated
    // value.
    Properties settings = new Properties();
    settings.put("use_direct_io_for_compaction_reads", Boolean.toString(directIo));
    settings.put("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
    return own(Objects.requireNonNull(DBOptions.getDBOptionsFromProps(settings)))
        .setSstFileManager(deletes)
        .setListeners(List.of(listener))
        .setAllowFAllocate(false)
        .setMaxOpenFiles(openFiles(Platform.openFileLimit()))
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        // Without a write-ahead log, only this keeps the columns and the position in step.
        .setAtomicFlush(true)
        .setAllowConcurrentMemtableWrite(false)
        .setMaxBackgroundJobs(COMPACTION_THREADS + 1)
        .setUseDirectIoForFlushAndCompaction(directIo)
        .setAdviseRandomOnOpen(false)
        // Without direct I/O, files are written back as they grow rather than all at once.
        .setBytesPerSync(MIB)
        .setStrictBytesPerSync(true)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxManifestFileSize(16 * MIB)
        .setMaxLogFileSize(8 * MIB)
        .setKeepLogFileNum(3);
  }

  /** A file is then opened only when a read needs it. Every block is still checked. */
  static DBOptions lenient(DBOptions options) {
    return options.setParanoidChecks(false).setSkipStatsUpdateOnDbOpen(true).setMaxOpenFiles(256);
  }

  /** For reading one of a column's files by itself. */
  Options file(Column column) {
    return own(new Options(own(new DBOptions()), column(column)));
  }

  public ColumnFamilyOptions column(Column column) {
    TableShape shape = TableShape.of(column);
    ColumnFamilyOptions options =
        own(unlisted(column))
            // Out of reach: each write is followed by a flush.
            .setWriteBufferSize(4 * writeBufferBytes)
            .setArenaBlockSize(256 << 10)
            .setTargetFileSizeBase(tableBytes(column))
            .setMaxWriteBufferNumber(3)
            .setMaxBytesForLevelBase(firstLevelBytes(false))
            .setCompressionType(
                shape.isCompressed()
                    ? CompressionType.LZ4_COMPRESSION
                    : CompressionType.NO_COMPRESSION)
            .setTableFormatConfig(table(shape))
            .setLevel0FileNumCompactionTrigger(level0Files(column, false))
            // Out of reach too: the engine holds writes back itself.
            .setLevel0SlowdownWritesTrigger(1 << 20)
            .setLevel0StopWritesTrigger(1 << 20)
            .setSoftPendingCompactionBytesLimit(0)
            .setHardPendingCompactionBytesLimit(0)
            // Or RocksDB would rewrite files only because they are 30 days old.
            .setTtl(0)
            .setPeriodicCompactionSeconds(0);
    return switch (column) {
      // Every flush spans all its keys, so the first level must be small to spare the rest.
      case META -> options.setMaxBytesForLevelBase(4 * MIB);
      case SMALL -> options.setMaxBytesForLevelMultiplier(SMALL_LEVEL_RATIO);
      case REQUESTS -> tiered(options, 100);
      case RECORD, UNDO -> options.setNumLevels(2);
      // With fixed levels, the few IDs that come late stay above the rest and are not merged into
      // it.
      case DATED -> options.setLevelCompactionDynamicLevelBytes(false);
      case UNDATED -> tiered(options, 1000);
      case REMEMBERED ->
          options
              .setMaxBytesForLevelMultiplier(SCATTERED_LEVEL_RATIO)
              .setMaxBytesForLevelBase(8 * MIB);
      case LARGE -> separated(options);
      case APPEND -> tiered(options, 400);
    };
  }

  /**
   * A quarter of what the process may open, since connections need the rest. Under an ample limit
   * every file stays open, which spares each read a look-up.
   */
  private static int openFiles(long limit) {
    return limit >= 1 << 18 ? -1 : (int) (limit / 4) - openValueFiles(limit);
  }

  /** The part of that quarter which the engine's own files of values have. */
  public static int openValueFiles(long limit) {
    return Math.clamp(limit / 16, 0, 1 << 20);
  }

  /** It stops pacing while more is waiting to go than is live. */
  private static SstFileManager pacedDeletes() {
    try {
      return new SstFileManager(
          Env.getDefault(), null, DELETED_BYTES_PER_SECOND, 1, DELETE_STEP_BYTES);
    } catch (RocksDBException e) {
      throw new IllegalStateException("RocksDB refuses to pace deletes", e);
    }
  }

  /** The settings that the Java binding takes only by name. */
  private ColumnFamilyOptions unlisted(Column column) {
    Properties settings = new Properties();
    // Or each file that reaches the last level would be rewritten, to zero its sequence numbers.
    settings.put("bottommost_file_compaction_delay", Integer.toString(Integer.MAX_VALUE));
    // Or the cache would fill up with blocks of files that compaction has removed.
    settings.put("uncache_aggressiveness", "300");
    settings.put("verify_output_flags", Integer.toString(READS_COMPACTED_TABLES_BACK));
    // Only this reads back the tables of RocksDB's own flushes, which these columns never have.
    settings.put("paranoid_file_checks", Boolean.toString(!column.isIngested()));
    if (column == Column.LARGE) {
      settings.put("blob_cache", Long.toString(blobCacheBytes));
    }
    return Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(settings));
  }

  /**
   * Merges runs of like size, which rewrites a key less often than levels do. What is deleted stays
   * until a full merge, which comes once the column has grown by so much.
   */
  private ColumnFamilyOptions tiered(ColumnFamilyOptions options, int growthPercent) {
    return options
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            own(new CompactionOptionsUniversal())
                .setMinMergeWidth(4)
                .setSizeRatio(20)
                .setMaxSizeAmplificationPercent(growthPercent));
  }

  /** Values go to files of their own, so that compaction moves only keys. */
  private static ColumnFamilyOptions separated(ColumnFamilyOptions options) {
    return options
        .setEnableBlobFiles(true)
        .setMinBlobSize(SEPARATED_BYTES)
        // Its levels hold little but keys, so the first must be small to spare the last.
        .setMaxBytesForLevelBase(8 * MIB)

        // A compaction keeps such a buffer for each file that it meets, and it meets thousands.
        .setBlobCompactionReadaheadSize(0)
        .setBlobCompressionType(CompressionType.LZ4_COMPRESSION);
  }

  /** Indexes and filters are paged through the cache like data, so they stay within the budget. */
  private BlockBasedTableConfig table(TableShape shape) {
    var table = new BlockBasedTableConfig();
    if (shape.filter() != TableShape.Filter.NONE) {
      table.setFilterPolicy(own(new BloomFilter(10))).setPartitionFilters(true);
    }
    return table
        .setBlockCache(blockCache)
        .setBlockSize(shape.blockBytes())
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private <T extends AbstractNativeReference> T own(T handle) {
    owned.add(handle);
    return handle;
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }
}
