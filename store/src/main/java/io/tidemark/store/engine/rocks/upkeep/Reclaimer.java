package io.tidemark.store.engine.rocks.upkeep;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.MetaKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.SstFileMetaData;

/**
 * Gives back the space of one column's dead rows. Once they are a good part of it, a <em>pass</em>
 * compacts the whole column, a file's range at a time. So the work is in proportion to what died.
 *
 * <p>RocksDB moves separated values out of the oldest quarter of their files whenever it compacts
 * their keys, however few have died. That is allowed only while there is something to gain.
 */
final class Reclaimer {
  private static final byte[] FIRST_KEY = {0};
  private static final byte[] LAST_KEY = {-1};

  /** For the tables that a pass writes beside the values. */
  private static final long MARGIN_BYTES = 8 << 20;

  /** Moved values go to files of at most this size, and a cramped disk keeps no more for a move. */
  private static final long FILE_BYTES = 64 << 20;

  private final ColumnFiles files;
  private final LongSupplier freeBytes;
  private final LongSupplier reserveBytes;
  private final Rush rush;
  private volatile long moveBytes;

  /** The share of the files of values that compactions empty, oldest first; zero for none. */
  private double collectedShare;

  /** Where the pass goes on, if there is one. */
  private byte @Nullable [] next;

  private long deadAtStart;

  /** RocksDB's last write when the pass fell due. Only readers from before that hold it up. */
  private long dueAtWrite;

  Reclaimer(ColumnFiles files, LongSupplier freeBytes, LongSupplier reserveBytes, Rush rush) {
    this.reserveBytes = reserveBytes;
    this.rush = rush;
    this.files = files;
    this.freeBytes = freeBytes;
  }

  /** Compacts the next range of a pass, and says whether there was any. */
  boolean step() {
    reviewCollection();
    List<List<SstFileMetaData>> levels = files.levels();
    if (next == null && isDue(levels)) {
      next = FIRST_KEY;
      deadAtStart = count(MetaKey.DEAD_BYTES);
      dueAtWrite = files.lastWrite();
    }
    byte[] from = next;
    if (from == null || files.hasReadersBefore(dueAtWrite)) {
      return false;
    }
    // RocksDB can compact a tiered column only as a whole.
    byte[] to = files.column().isTiered() ? LAST_KEY : endOfFileAt(from, levels.getLast());
    if (files.column().isTiered() && freeBytes.getAsLong() < 2 * files.bytes()) {
      return false;
    }
    files.compact(from, to);
    next = Arrays.equals(to, LAST_KEY) ? null : Arrays.copyOf(to, to.length + 1);
    if (next == null) {
      byte[] key = MetaKey.RECLAIMED_BYTES.key(files.column().storedName());
      files.database().putMeta(key, new ByteWriter(10).putNumber(deadAtStart));
    }
    return true;
  }

  private boolean isDue(List<List<SstFileMetaData>> levels) {
    List<SstFileMetaData> all = levels.stream().flatMap(List::stream).toList();
    long deletes = all.stream().mapToLong(SstFileMetaData::numDeletions).sum();
    long entries = all.stream().mapToLong(SstFileMetaData::numEntries).sum();
    long dead = count(MetaKey.DEAD_BYTES) - count(MetaKey.RECLAIMED_BYTES);
    if (files.column() == Column.LARGE) {
      // The count includes values that lay in the engine's own files.
      dead = Math.min(dead, files.property("live-blob-file-size"));
    }
    Tolerance most = tolerance();
    return collectedShare > 0
        || deletes > Math.max(most.deletes(), entries * most.beginShare())
        || dead > Math.max(most.deadBytes(), files.bytes() * toleranceOfBytes().endShare());
  }

  /** The room that emptying one of RocksDB's files of values takes, on a cramped disk. */
  long moveBytes() {
    return moveBytes;
  }

  private Tolerance tolerance() {
    return Tolerance.of(rush.isOn() && Tolerance.hasRoom(freeBytes.getAsLong(), files.bytes()));
  }

  /** That for dead bytes, which is less on a cramped disk if RocksDB has files of values. */
  private Tolerance toleranceOfBytes() {
    if (!hasCrampedValues()) {
      return tolerance();
    }
    return freeBytes.getAsLong() < reserveBytes.getAsLong() ? Tolerance.STOPPED : Tolerance.CRAMPED;
  }

  private boolean hasCrampedValues() {
    return freeBytes.getAsLong() < Tolerance.CRAMPED_BYTES && files.property("num-blob-files") > 0;
  }

  private void reviewCollection() {
    boolean isCramped = hasCrampedValues();
    long largest = isCramped ? Arrays.stream(files.liveBlobBytes()).max().orElse(0) : 0;
    moveBytes = Math.min(largest, FILE_BYTES);
    long bytes = files.property("live-blob-file-size");
    Tolerance most = toleranceOfBytes();
    boolean wanted =
        blobGarbage()
                > Math.max(
                    most.deadBytes(),
                    bytes * (collectedShare > 0 ? most.endShare() : most.beginShare()))
            || Tolerance.areTooMany(files.property("num-blob-files"), bytes);
    double chosen = wanted ? shareThatFits() : 0;
    if (chosen != collectedShare) {
      files.set(
          options ->
              options
                  .setBlobFileSize(isCramped ? FILE_BYTES / 4 : FILE_BYTES)
                  .setEnableBlobGarbageCollection(chosen > 0)
                  .setBlobGarbageCollectionAgeCutoff(chosen));
      collectedShare = chosen;
    }
  }

  /**
   * A file goes only once its last value has moved, which may be at the end of the pass. So a pass
   * takes the oldest files that fit in half of the free disk, or one that fits at all.
   */
  private double shareThatFits() {
    long[] live = files.liveBlobBytes();
    long room = freeBytes.getAsLong() - MARGIN_BYTES;
    int count = 0;
    long taken = 0;
    while (count < live.length && taken + live[count] <= (count == 0 ? room : room / 2)) {
      taken += live[count++];
    }
    // RocksDB rounds down, so a quarter of a few files would be none.
    double usual = live.length < 16 ? 1 : 0.25;
    return count == 0 ? 0 : Math.min(usual, (count + 0.5) / live.length);
  }

  private long blobGarbage() {
    return files.property("live-blob-file-garbage-size");
  }

  private long count(MetaKey kind) {
    return DeadBytes.read(files.database(), kind, files.column());
  }

  private static byte[] endOfFileAt(byte[] key, List<SstFileMetaData> level) {
    return level.stream()
        .limit(Math.max(0, level.size() - 1))
        .map(SstFileMetaData::largestKey)
        .filter(end -> Arrays.compareUnsigned(end, key) >= 0)
        .findFirst()
        .orElse(LAST_KEY);
  }
}
