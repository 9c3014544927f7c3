package io.tidemark.store.engine.rocks.upkeep;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Bytes;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs chores on a thread of its own, one at a time, and holds writes back while compaction is far
 * behind. RocksDB's own stalls are off, because they block without a word even when the compaction
 * that they wait for can never run.
 */
public final class Upkeep implements AutoCloseable {
  /** A range, and how many deletes scans have passed over in it since it was last compacted. */
  private record Crowded(ScanRange range, long skipped) {}

  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  /** Every read probes each file of level 0, so writes wait while a column has this many. */
  private static final int MOST_LEVEL0_FILES = 60;

  /** Files that are being merged count too, and the merge of a tier may last for hours. */
  private static final int MOST_TIERED_LEVEL0_FILES = 1000;

  /** Reclaiming rests for this many times as long as it has worked. */
  private static final int REST_FACTOR = 4;

  private static final int MOST_CROWDED_RANGES = 64;
  private static final Duration POLL = Duration.ofMillis(50);

  private final ExecutorService thread = EngineThreads.yielding("upkeep-");
  private final ExecutorService checker = EngineThreads.yielding("check-files-");
  private final Database database;
  private final LongSupplier freeBytes;
  private final Rush rush;
  private final Map<Column, Merger> mergers = new EnumMap<>(Column.class);
  private final List<Reclaimer> reclaimers = new ArrayList<>();

  /** By where they start, so that one queue's reports do not pile up. */
  private final Map<Bytes, Crowded> crowded = new ConcurrentHashMap<>();

  private Future<?> round = CompletableFuture.completedFuture(true);
  private Future<?> check = CompletableFuture.completedFuture(true);
  private long restUntilNanos = System.nanoTime();
  private volatile boolean holdingWrites;
  private volatile boolean closed;

  /** RocksDB's last write when the crowded ranges last had their turn. */
  private long crowdedAtWrite;

  /**
   * Starts idle.
   *
   * @param reserveBytes writes stop while less is free
   */
  public Upkeep(
      Database database, LongSupplier freeBytes, LongSupplier reserveBytes, InstantSource clock) {
    this.rush = new Rush(clock);
    this.database = database;
    this.freeBytes = freeBytes;
    for (Column column : Column.stored()) {
      ColumnFiles files = new ColumnFiles(database, column);
      // The record's files are merged within their segments, and leave with them.
      if (column != Column.RECORD) {
        mergers.put(column, new Merger(files, freeBytes, rush));
      }
      if (column.hasDeletes()) {
        reclaimers.add(new Reclaimer(files, freeBytes, reserveBytes, rush));
      }
    }
  }

  /** Any thread: notes that a scan has passed over many deletes in a range. */
  public void noteCrowded(ScanRange range, long skipped) {
    if (!Column.ofKey(range.from()).isTiered()) {
      if (crowded.size() >= MOST_CROWDED_RANGES) {
        crowded.entrySet().stream()
            .min(Comparator.comparingLong(entry -> entry.getValue().skipped))
            .ifPresent(least -> crowded.remove(least.getKey()));
      }
      crowded.merge(
          Bytes.wrap(range.start()),
          new Crowded(range, skipped),
          (before, now) -> new Crowded(range, before.skipped + now.skipped));
    }
  }

  /** Drain thread: counts a batch that is about to be written. */
  public void noteWritten(long bytes) {
    rush.count(bytes);
  }

  /**
   * Drain thread: begins a check of what compactions have written, which frees the space of what
   * they have replaced. Throws if the last one found a file that was stored wrongly.
   */
  public void checkNewFiles() {
    if (check.isDone()) {
      Future<?> last = check;
      check = checker.submit(database::checkNewFiles);
      try {
        EngineThreads.await(last);
      } catch (EngineException e) {
        // The next flush meets any other failure of the disk.
        if (DataFiles.isBadlyStored(e)) {
          throw e;
        }
      }
    }
  }

  /** Drain thread: begins a round of chores, unless one is running. */
  public void advance() {
    rush.review();
    mergers.values().forEach(Merger::review);
    if (round.isDone()) {
      round = thread.submit(this::runRound);
    }
  }

  /** Drain thread: does every chore that is due, without rests, and waits for RocksDB's own. */
  public void finish() {
    mergers.values().forEach(Merger::review);
    EngineThreads.await(
        thread.submit(
            () -> {
              do {
                while (new ColumnFiles(database, Column.META).property("num-running-compactions")
                    > 0) {
                  Uninterruptibles.sleepUninterruptibly(POLL);
                }
                database.checkNewFiles();
              } while (merge() || reclaim());
            }));
  }

  /**
   * Drain thread: waits while compaction is far behind.
   *
   * @throws EngineException {@code DISK_FULL} if it lacks the space to catch up
   */
  public void awaitRoom() {
    try {
      for (ColumnFiles files = mostBehind();
          files != null && database.compacts();
          files = mostBehind()) {
        holdingWrites = true;
        long level0 = files.levels().getFirst().stream().mapToLong(SstFileMetaData::size).sum();
        if (freeBytes.getAsLong() < level0 + Math.min(files.bytes(), 2L << 30)) {
          throw new EngineException(
              EngineException.Kind.DISK_FULL,
              "the state's disk has no room for a compaction",
              null);
        }
        // RocksDB refuses every write once a compaction has failed for good, and so says why.
        database.requireWritable();
        checkNewFiles();
        Uninterruptibles.sleepUninterruptibly(POLL);
        mergers.values().forEach(Merger::review);
      }
    } finally {
      holdingWrites = false;
    }
  }

  /** Any thread: the room that must stay free for RocksDB to give back its dead values. */
  public long moveBytes() {
    long most = 0;
    for (Reclaimer reclaimer : reclaimers) {
      most = Math.max(most, reclaimer.moveBytes());
    }
    return most;
  }

  Rush rush() {
    return rush;
  }

  public boolean isHoldingWrites() {
    return holdingWrites;
  }

  /** The most files that any column has in level 0. */
  public long level0Files() {
    return Column.stored().stream().mapToLong(this::level0Files).max().orElse(0);
  }

  /** Cuts the present chore short, and with it all of RocksDB's compactions. */
  @Override
  public void close() {
    closed = true;
    database.endCompactions();
    thread.close();
    checker.close();
  }

  private @Nullable ColumnFiles mostBehind() {
    for (Column column : Column.stored()) {
      Merger merger = mergers.get(column);
      int most = column.isTiered() ? MOST_TIERED_LEVEL0_FILES : MOST_LEVEL0_FILES;
      if (level0Files(column) >= most && (merger == null || !merger.isCramped())) {
        return new ColumnFiles(database, column);
      }
    }
    return null;
  }

  private long level0Files(Column column) {
    return new ColumnFiles(database, column).property("num-files-at-level0");
  }

  private void runRound() {
    try {
      while (!closed && merge()) {
        // Merges keep the number of files down, so they never rest.
        database.checkNewFiles();
      }
      long startNanos = System.nanoTime();
      if (!closed && startNanos - restUntilNanos >= 0 && reclaim()) {
        restUntilNanos = System.nanoTime() + REST_FACTOR * (System.nanoTime() - startNanos);
      }
    } catch (EngineException e) {
      // The database has noted any damage, and the next flush meets any failure of the disk.
      LOG.debug("A compaction was given up: {}", e.getMessage());
    } catch (RuntimeException e) {
      LOG.error("The engine's upkeep failed, and will be tried again", e);
    }
  }

  private boolean merge() {
    return mergers.values().stream().anyMatch(Merger::step);
  }

  private boolean reclaim() {
    boolean worked = compactCrowded();
    for (Reclaimer reclaimer : reclaimers) {
      worked |= reclaimer.step();
    }
    return worked;
  }

  /** Waits for the readers that were there at its last turn, but not for those that came since. */
  private boolean compactCrowded() {
    var meta = new ColumnFiles(database, Column.META);
    if (meta.hasReadersBefore(crowdedAtWrite)) {
      return false;
    }
    crowdedAtWrite = meta.lastWrite();
    boolean worked = false;
    for (Crowded each : List.copyOf(crowded.values())) {
      ScanRange range = each.range;
      ColumnFiles files = new ColumnFiles(database, Column.ofKey(range.from()));
      // Rewriting a key costs about what skipping one does. So this at most doubles what scans have
      // spent, even where ordinary compaction was about to do the same.
      if (!worked && each.skipped >= files.entriesRewrittenBy(range.from(), range.to())) {
        files.compact(range.from(), range.to());
        crowded.remove(Bytes.wrap(range.start()));
        worked = true;
      }
    }
    return worked;
  }
}
