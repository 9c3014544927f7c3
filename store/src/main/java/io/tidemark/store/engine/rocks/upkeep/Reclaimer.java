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

  private final ColumnFiles files;
  private final LongSupplier freeBytes;
  private final Rush rush;

  /** The share of the files of values that compactions empty, oldest first; zero for none. */
  private double collectedShare;

  /** Where the pass goes on, if there is one. */
  private byte @Nullable [] next;

  private long deadAtStart;

  Reclaimer(ColumnFiles files, LongSupplier freeBytes, Rush rush) {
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
    }
    byte[] from = next;
    if (from == null) {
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
        || dead > Math.max(most.deadBytes(), files.bytes() * most.endShare());
  }

  private Tolerance tolerance() {
    return Tolerance.of(rush.isOn() && Tolerance.hasRoom(freeBytes.getAsLong(), files.bytes()));
  }

  private void reviewCollection() {
    long bytes = files.property("live-blob-file-size");
    long count = files.property("num-blob-files");
    // RocksDB rounds down, so a quarter of a few files would be none.
    double share = count < 16 ? 1 : 0.25;
    Tolerance most = tolerance();
    boolean wanted =
        blobGarbage()
                > Math.max(
                    most.deadBytes(),
                    bytes * (collectedShare > 0 ? most.endShare() : most.beginShare()))
            || Tolerance.areTooMany(count, bytes);
    // A file goes only once its last value has moved, which may be at the end of the pass.
    boolean fits =
        collectedShare > 0 || freeBytes.getAsLong() > 1.5 * share * (bytes - blobGarbage());
    double chosen = wanted && fits ? share : 0;
    if (chosen != collectedShare) {
      files.set(
          options ->
              options
                  .setEnableBlobGarbageCollection(chosen > 0)
                  .setBlobGarbageCollectionAgeCutoff(share));
      collectedShare = chosen;
    }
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
