package io.tidemark.store.engine.rocks.upkeep;

import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.rocksdb.SstFileMetaData;

/** Keeps the number of one column's files in proportion to its size, where RocksDB would not. */
final class Merger {
  private static final long SMALL_FILE_BYTES = 4 << 20;
  private static final int LEAST_SMALL_FILES = 16;
  private static final int MOST_FILES = 256;
  private static final int LEAST_RUNS = 4;

  /** Other chores wait for a merge, so none is larger than this. */
  private static final long MOST_MERGE_BYTES = 8L << 30;

  /** A size of file that no merge reaches. */
  private static final long ONE_FILE = 1L << 50;

  private final ColumnFiles files;
  private final LongSupplier freeBytes;
  private final Rush rush;
  private volatile boolean cramped;
  private boolean wasRushed;

  Merger(ColumnFiles files, LongSupplier freeBytes, Rush rush) {
    this.rush = rush;
    this.files = files;
    this.freeBytes = freeBytes;
  }

  /** Whether the column is tiered, and a merge of all of it might not fit on the disk. */
  boolean isCramped() {
    return cramped;
  }

  /**
   * Takes the merging of a cramped column over from RocksDB, which would try its largest merge for
   * ever and make no smaller one meanwhile.
   */
  void review() {
    if (files.column().isTiered()) {
      boolean now = freeBytes.getAsLong() < files.bytes() * (cramped ? 2 : 1.5);
      if (now != cramped) {
        files.set(options -> options.setDisableAutoCompactions(now));
        cramped = now;
      }
    }
  }

  /** Makes one merge, and says whether there was any to make. */
  boolean step() {
    followRush();
    List<List<SstFileMetaData>> levels = files.levels();
    // Merges by slices need the small files that they make.
    int joinedLevels = mergesBySlices() ? 1 : levels.size();
    for (int level = 0; level < joinedLevels; level++) {
      List<SstFileMetaData> chosen =
          level > 0 ? smallNeighbours(levels.get(level)) : likeRuns(levels.get(level));
      if (!chosen.isEmpty() && files.join(chosen, level, ONE_FILE)) {
        return true;
      }
    }
    return mergesBySlices()
        && hasOutgrownRun(levels.getFirst())
        && new SliceMerges(files, levels, mostMergeBytes(), freeBytes.getAsLong() / 2).step();
  }

  private void followRush() {
    boolean isRushed = rush.isOn();
    if (Tuning.level0Files(files.column(), isRushed)
        != Tuning.level0Files(files.column(), wasRushed)) {
      files.gatherFor(isRushed);
    }
    wasRushed = isRushed;
  }

  /** Each new undated request ID is looked for in every run, so those must not pile up. */
  private boolean mergesBySlices() {
    return cramped && files.column() == Column.UNDATED;
  }

  /** Whether a run is too large for any more merges within level 0. */
  private boolean hasOutgrownRun(List<SstFileMetaData> level0) {
    long mostBytes = mostMergeBytes() / LEAST_RUNS;
    return level0.stream().anyMatch(run -> run.size() > mostBytes);
  }

  private long mostMergeBytes() {
    return Math.min(freeBytes.getAsLong() / 2, MOST_MERGE_BYTES);
  }

  /** RocksDB never merges a file that overlaps no other, as each does when keys only ascend. */
  private static List<SstFileMetaData> smallNeighbours(List<SstFileMetaData> level) {
    List<SstFileMetaData> small = new ArrayList<>();
    long bytes = 0;
    for (SstFileMetaData file : level) {
      if (file.size() < SMALL_FILE_BYTES && !file.beingCompacted()) {
        small.add(file);
        bytes += file.size();
      } else if (small.size() < LEAST_SMALL_FILES) {
        small.clear();
        bytes = 0;
      } else {
        break;
      }
      if (small.size() == MOST_FILES || bytes > 16 * SMALL_FILE_BYTES) {
        break;
      }
    }
    return small.size() < LEAST_SMALL_FILES ? List.of() : small;
  }

  /** Consecutive runs that fit, of which none is much larger than the newer ones together. */
  private List<SstFileMetaData> likeRuns(List<SstFileMetaData> newestFirst) {
    long mostBytes = mostMergeBytes();
    for (int first = 0; cramped && first < newestFirst.size(); first++) {
      int end = first;
      long bytes = 0;
      for (; end < newestFirst.size(); end++) {
        SstFileMetaData run = newestFirst.get(end);
        if (run.beingCompacted()
            || bytes + run.size() > mostBytes
            || (end > first && run.size() > 1.2 * bytes)) {
          break;
        }
        bytes += run.size();
      }
      if (end - first >= LEAST_RUNS) {
        return newestFirst.subList(first, end);
      }
    }
    return List.of();
  }
}
