package io.tidemark.store.engine.rocks.recordformat;

import com.google.common.primitives.Ints;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.RecordFileId;
import java.util.Arrays;

/** Turns a file's {@link GrowingIndex} into the bytes of its {@link StoredIndex}. */
public final class IndexEncoder {
  private static final int LEAF_BYTES = 4096;
  private static final int BYTES_BETWEEN_SAMPLES = 64 << 10;
  private static final int PREFETCHED = 128;

  private final RecordFileId id;
  private final ByteWriter out;
  private final ByteWriter leaves = new ByteWriter(1024);
  private final ByteWriter entries = new ByteWriter(LEAF_BYTES);

  // Of the leaf that is being written, if it has any rows.
  private int leafStart;
  private int leafRowBytes;
  private byte[] firstKey = {};
  private byte[] lastOwner = {};

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private long prefetchSink;

  private IndexEncoder(RecordFileId id, int expectedBytes) {
    this.id = id;
    this.out = new ByteWriter(expectedBytes);
  }

  /** All that follows the file's rows, but for its last checksum. */
  public static ByteWriter encode(RecordFileId id, GrowingIndex index, Phrases phrases) {
    var encoder = new IndexEncoder(id, Long.BYTES * index.rows().count());
    RowsByOwner all = index.byOwner();
    for (int owner = 0, row = 0; owner < all.ownerCount(); owner++) {
      while (row < all.end(owner)) {
        row = encoder.putGroup(all.owner(owner), all.rows(), row, all.end(owner));
      }
    }
    encoder.endLeaf();
    encoder.putSummary(index.rows(), phrases);
    return encoder.out;
  }

  /** Puts an owner's rows from one on, until the leaf is full, and returns where it ended. */
  private int putGroup(byte[] owner, GrowingIndex.RowList rows, int first, int end) {
    int shared = leafRowBytes == 0 ? 0 : Arrays.mismatch(lastOwner, owner);
    if (leafRowBytes == 0) {
      leafStart = RecordFrames.begin(out);
      firstKey = Place.key(owner, 0, owner.length, rows.stamp(first));
    }
    out.putNumber(shared).putSized(owner, shared, owner.length - shared);
    lastOwner = owner;
    int room = LEAF_BYTES - (out.size() - leafStart);
    entries.truncate(0);
    long seqno = id.after();
    int offset = 0;
    int row = first;
    do {
      if (row % PREFETCHED == 0) {
        prefetch(rows, row);
      }
      long stamp = rows.stamp(row);
      int number = Place.numberOf(stamp);
      entries
          .putErraticNumber(Place.seqnoOf(stamp) - seqno)
          .putErraticNumber((long) rows.offset(row) - offset);
      entries.putErraticNumber(2L * rows.length(row) + Integer.signum(number));
      if (number > 0) {
        entries.putNumber(number);
      }
      leafRowBytes += rows.length(row);
      seqno = Place.seqnoOf(stamp);
      offset = rows.offset(row++);
    } while (row < end && entries.size() < room);
    out.putSized(entries.array(), 0, entries.size());
    if (entries.size() >= room) {
      endLeaf();
    }
    return row;
  }

  /** An owner's rows lie far apart, so this fetches the next few at once. */
  private void prefetch(GrowingIndex.RowList rows, int from) {
    for (int row = from; row < Math.min(from + PREFETCHED, rows.count()); row++) {
      prefetchSink += rows.stamp(row) + rows.offset(row);
    }
  }

  private void endLeaf() {
    if (leafRowBytes > 0) {
      endFrame(leafStart);
      leaves.putNumber((long) out.size() - leafStart).putNumber(leafRowBytes);
      leaves.putSized(firstKey, 0, firstKey.length);
      leafRowBytes = 0;
    }
  }

  private void putSummary(GrowingIndex.RowList rows, Phrases phrases) {
    entries.truncate(0);
    int samples = 0;
    long seqno = id.after();
    int offset = 0;
    for (int row = 0; row < rows.count(); row++) {
      if (rows.offset(row) - offset >= BYTES_BETWEEN_SAMPLES) {
        entries.putNumber(Place.seqnoOf(rows.stamp(row)) - seqno);
        entries.putNumber((long) rows.offset(row) - offset);
        seqno = Place.seqnoOf(rows.stamp(row));
        offset = rows.offset(row);
        samples++;
      }
    }
    int start = RecordFrames.begin(out);
    out.putSized(phrases.text(), 0, phrases.size());
    out.putNumber(samples).put(entries.array(), 0, entries.size());
    out.put(leaves.array(), 0, leaves.size());
    endFrame(start);
    out.put(Ints.toByteArray(out.size() - start), 0, Integer.BYTES);
  }

  private void endFrame(int start) {
    RecordFrames.end(out, start, StoredIndex.saltOf(id), (long) id.rowBytes() + start);
  }
}
