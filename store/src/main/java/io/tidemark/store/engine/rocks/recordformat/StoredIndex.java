package io.tidemark.store.engine.rocks.recordformat;

import com.google.common.primitives.Ints;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.ScanRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The index that follows the rows of a finished file. Its summary is kept in memory, and a look-up
 * reads one leaf. Leaves and the summary are {@link RecordFrames}.
 *
 * <pre>
 * file    = row*, leaf*, summary, the summary's length (4), CRC-32C of all before it (4)
 * leaf    = (bytes shared with the last marked owner, sized rest of this one, sized entry*)*
 * entry   = step in sequence number, step in offset, 2 * length + (1 if a number follows), [number]
 * summary = sized phrases, count, (steps in sequence number and offset to a row)*,
 *           (a leaf's length, its rows' bytes, its sized first key)*
 * </pre>
 *
 * The leaves are in key order. An owner whose entries fill several has a group in each.
 */
public final class StoredIndex implements FileIndex {
  static final int TRAILER_BYTES = 2 * Integer.BYTES;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Leaf(byte[] firstKey, int offset, int length, int bytesBefore) {}

  private final RecordFileId id;
  private final int summaryBytes;
  private final byte[] phrases;
  private final long[] sampledSeqnos;
  private final int[] sampledOffsets;
  private final List<Leaf> leaves = new ArrayList<>();

  private StoredIndex(RecordFileId id, ByteReader summary) {
    this.id = id;
    summaryBytes = summary.remaining();
    phrases = summary.getBytes(summary.getLength());
    sampledSeqnos = new long[summary.getLength() + 1];
    sampledOffsets = new int[sampledSeqnos.length];
    sampledSeqnos[0] = id.after();
    for (int i = 1; i < sampledSeqnos.length; i++) {
      sampledSeqnos[i] = sampledSeqnos[i - 1] + summary.getNumber();
      sampledOffsets[i] = sampledOffsets[i - 1] + summary.getInt(id.rowBytes());
    }
    int bytesBefore = 0;
    for (int offset = id.rowBytes(); summary.remaining() > 0; ) {
      int length = summary.getInt(Integer.MAX_VALUE);
      int rowBytes = summary.getInt(id.rowBytes());
      leaves.add(new Leaf(summary.getBytes(summary.getLength()), offset, length, bytesBefore));
      offset += length;
      bytesBefore += rowBytes;
    }
  }

  public static StoredIndex read(RecordFileId id, FileBytes file, long fileBytes)
      throws IOException {
    long end = fileBytes - TRAILER_BYTES;
    byte[] trailer = end < id.rowBytes() ? new byte[0] : file.read(end, TRAILER_BYTES);
    if (trailer.length < TRAILER_BYTES) {
      throw new FormatException("it is cut short");
    }
    int length = Ints.fromByteArray(trailer);
    return new StoredIndex(id, RecordFrames.read(file, saltOf(id), end - length, length));
  }

  /** What the index's checksums depend on, so that they hold only after the very same rows. */
  static long saltOf(RecordFileId id) {
    return id.hash().asLong();
  }

  /** About how much memory it takes. */
  public int weight() {
    return 2 * summaryBytes + 256;
  }

  @Override
  public byte[] phrases() {
    return phrases;
  }

  @Override
  public List<Place> places(WantedRows wanted, int most, FileBytes file) throws IOException {
    ScanRange range = wanted.range();
    int from = Math.max(0, firstLeafFrom(range.from()) - 1);
    List<Leaf> touched = leaves.subList(from, Math.max(from, firstLeafFrom(range.to())));
    List<Place> found = new ArrayList<>();
    for (Leaf leaf : range.reverse() ? touched.reversed() : touched) {
      ByteReader body = RecordFrames.read(file, saltOf(id), leaf.offset, leaf.length);
      int room = most - found.size();
      if (range.reverse()) {
        found.addAll(
            select(body, wanted, Integer.MAX_VALUE).reversed().stream().limit(room).toList());
      } else {
        found.addAll(select(body, wanted, room));
      }
      if (found.size() == most) {
        break;
      }
    }
    return found;
  }

  @Override
  public int offsetBefore(long seqno) {
    int later = Halving.firstMatch(sampledSeqnos.length, at -> sampledSeqnos[at] > seqno);
    return sampledOffsets[Math.max(0, later - 1)];
  }

  @Override
  public int offsetAfter(long seqno) {
    int later = Halving.firstMatch(sampledSeqnos.length, at -> sampledSeqnos[at] > seqno);
    return later < sampledOffsets.length ? sampledOffsets[later] : id.rowBytes();
  }

  @Override
  public double shareBelow(byte[] edge) {
    int leaf = firstLeafFrom(edge);
    return leaf == leaves.size() ? 1 : (double) leaves.get(leaf).bytesBefore / id.rowBytes();
  }

  private int firstLeafFrom(byte[] edge) {
    return Halving.firstMatch(leaves, leaf -> Arrays.compareUnsigned(leaf.firstKey, edge) >= 0);
  }

  /** A leaf's first selected rows, in key order. */
  private List<Place> select(ByteReader leaf, WantedRows wanted, int most) {
    List<Place> found = new ArrayList<>();
    var owner = new ByteWriter(128);
    var entries = new ByteReader();
    // Where the last owner fell below the range's start. One that shares more with it does too.
    int below = Integer.MAX_VALUE;
    byte[] from = wanted.range().from();
    while (leaf.remaining() > 0 && found.size() < most) {
      int shared = leaf.getInt(owner.size());
      owner.truncate(shared);
      int rest = leaf.getLength();
      owner.put(leaf.array(), leaf.skip(rest), rest);
      int entryBytes = leaf.getLength();
      entries.reset(leaf.array(), leaf.skip(entryBytes), entryBytes);
      if (shared > below) {
        continue;
      }
      int differs = Arrays.mismatch(owner.array(), 0, owner.size(), from, 0, from.length);
      boolean isBelow =
          differs >= 0
              && differs < Math.min(owner.size(), from.length)
              && Byte.compareUnsigned(owner.array()[differs], from[differs]) < 0;
      below = isBelow ? differs : Integer.MAX_VALUE;
      long least = wanted.leastStamp(owner.array(), owner.size());
      long end = wanted.endStamp(owner.array(), owner.size());
      if (end == 0) {
        break;
      }
      long seqno = id.after();
      int offset = 0;
      while (least < end && entries.remaining() > 0 && found.size() < most) {
        seqno += entries.getNumber();
        offset += (int) entries.getNumber();
        int lengthAndFlag = (int) entries.getNumber();
        long stamp = Place.stamp(seqno, (lengthAndFlag & 1) == 0 ? 0 : (int) entries.getNumber());
        if (stamp >= end) {
          break;
        }
        if (stamp >= least) {
          byte[] key = Place.key(owner.array(), 0, owner.size(), stamp);
          found.add(new Place(key, offset, lengthAndFlag >>> 1));
        }
      }
    }
    return found;
  }
}
