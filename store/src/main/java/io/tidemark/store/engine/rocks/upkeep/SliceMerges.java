package io.tidemark.store.engine.rocks.upkeep;

import io.tidemark.store.engine.rocks.db.ColumnFiles;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.SstFileMetaData;

/**
 * Merges the largest runs of a tiered column a slice of keys at a time, so that their number stays
 * bounded on a disk that has no room to merge any two of them whole.
 *
 * <p>Each level below level 0 holds one run, in many files. The oldest runs of level 0 move to an
 * empty level. If there is none, level 1 is emptied file by file into the levels of like size
 * below.
 */
final class SliceMerges {
  /** A slice takes in the next level unless that holds over this many times as much. */
  private static final int LIKE_SIZE = 3;

  /** A run has about this many files at least, so that a slice can be a small part of it. */
  private static final int FILES_IN_RUN = 64;

  private static final int MOST_FILES_IN_SLICE = 16;
  private static final long LEAST_FILE_BYTES = 64 << 10;
  private static final long MOST_FILE_BYTES = 64 << 20;

  /**
   * A merge of some files of level 1 down to a level.
   *
   * @param isCutShort whether it would go deeper if it could be larger
   */
  private record Slice(int level, long bytes, boolean isCutShort) {}

  private final ColumnFiles files;
  private final List<List<SstFileMetaData>> levels;
  private final long usualBytes;
  private final long roomBytes;

  /** A merge writes at most {@code usualBytes} if it can, and never over {@code roomBytes}. */
  SliceMerges(
      ColumnFiles files, List<List<SstFileMetaData>> levels, long usualBytes, long roomBytes) {
    this.files = files;
    this.levels = levels;
    this.usualBytes = usualBytes;
    this.roomBytes = roomBytes;
  }

  /** Makes one merge toward moving the oldest runs out of level 0, and says whether it could. */
  boolean step() {
    return levels.get(1).isEmpty() ? moveOldestRuns() : mergeFirstSlice();
  }

  private boolean moveOldestRuns() {
    List<SstFileMetaData> oldestFirst = levels.getFirst().reversed();
    int count = 1;
    while (count < oldestFirst.size() && bytesOf(oldestFirst.subList(0, count + 1)) <= usualBytes) {
      count++;
    }
    int level = 1;
    while (level + 1 < levels.size() && levels.get(level + 1).isEmpty()) {
      level++;
    }
    List<SstFileMetaData> moved = oldestFirst.subList(0, count);
    return bytesOf(moved) <= roomBytes && join(moved, level, bytesOf(moved) / FILES_IN_RUN);
  }

  private boolean mergeFirstSlice() {
    List<SstFileMetaData> run = levels.get(1);
    for (int count = Math.min(MOST_FILES_IN_SLICE, run.size()); ; count /= 2) {
      List<SstFileMetaData> first = run.subList(0, count);
      Slice slice = plan(first, count == 1 ? roomBytes : usualBytes);
      if (!slice.isCutShort || count == 1) {
        // RocksDB adds the files that the slice overlaps on its way down.
        return slice.level > 1 && join(first, slice.level, slice.bytes / count);
      }
    }
  }

  private Slice plan(List<SstFileMetaData> first, long mostBytes) {
    byte[] from = first.getFirst().smallestKey();
    byte[] to = first.getLast().largestKey();
    long bytes = bytesOf(first);
    int level = 1;
    for (; level + 1 < levels.size(); level++) {
      List<SstFileMetaData> met = overlapping(levels.get(level + 1), from, to);
      if (level > 1 && bytesOf(met) > LIKE_SIZE * bytes) {
        break;
      }
      if (bytes + bytesOf(met) > mostBytes) {
        return new Slice(level, bytes, true);
      }
      if (!met.isEmpty()) {
        from = least(from, met.getFirst().smallestKey());
        to = greatest(to, met.getLast().largestKey());
      }
      bytes += bytesOf(met);
    }
    return new Slice(level, bytes, false);
  }

  private boolean join(List<SstFileMetaData> chosen, int level, long fileBytes) {
    long fitting = Math.min(fileBytes, usualBytes / FILES_IN_RUN);
    return files.join(chosen, level, Math.clamp(fitting, LEAST_FILE_BYTES, MOST_FILE_BYTES));
  }

  private static List<SstFileMetaData> overlapping(
      List<SstFileMetaData> run, byte[] from, byte[] to) {
    return run.stream()
        .filter(file -> Arrays.compareUnsigned(file.smallestKey(), to) <= 0)
        .filter(file -> Arrays.compareUnsigned(from, file.largestKey()) <= 0)
        .toList();
  }

  private static long bytesOf(List<SstFileMetaData> files) {
    return files.stream().mapToLong(SstFileMetaData::size).sum();
  }

  private static byte[] least(byte[] one, byte[] other) {
    return Arrays.compareUnsigned(one, other) <= 0 ? one : other;
  }

  private static byte[] greatest(byte[] one, byte[] other) {
    return Arrays.compareUnsigned(one, other) >= 0 ? one : other;
  }
}
