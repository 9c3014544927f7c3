package io.tidemark.store.engine.rocks.owner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordReader;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells which groups of segments have no row of an owner, so that a scan of a quiet owner need not
 * seek in each. A group is 16 consecutive segment numbers, or 256, and so on. Each has a Bloom
 * filter of 64 KiB, stored in pieces of which an owner needs one. A piece with no bit set is left
 * out. With 32,000 owners, one look in two hundred finds an owner that is not there.
 *
 * <p>Invariant: the write that lists a flush's rows also adds their owners to every group of their
 * segment. Release 0.2.0 ignores the filters, so they speak only for segments that were begun after
 * its last flush. The record's files have filters of their own, to which each is a segment.
 */
public final class OwnerFilters {
  /** The segment numbers from {@code first} up to but not including {@code end}. */
  public record Numbers(long first, long end) {}

  // All of these, and the hash, are part of the stored format.
  private static final int LEVELS = 5;
  private static final int LEVEL_BITS = 4;
  private static final int PIECES = 64;
  private static final int PIECE_ADDRESS_BITS = 13;
  private static final int PROBES = 3;

  private static final int CACHED_PIECES = 4096;

  private record Piece(BitSet bits, boolean isFinal) {}

  private final Cache<Bytes, Piece> pieces =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(CACHED_PIECES).build();
  private final RecordReader stored;
  private final MetaKey kind;
  private final long firstCovered;

  /** The owners that one flush adds. */
  public static final class Owners {
    private final Map<Integer, BitSet> pieces = new HashMap<>();

    /** Stands for owners that are not known. */
    public static Owners all() {
      var all = new Owners();
      for (int piece = 0; piece < PIECES; piece++) {
        all.pieces.computeIfAbsent(piece, _ -> new BitSet()).set(0, 1 << PIECE_ADDRESS_BITS);
      }
      return all;
    }

    /** Takes the start of a stored key, up to and with its mark. */
    public void add(byte[] key, int length) {
      long hash = hashOf(key, length);
      BitSet piece = pieces.computeIfAbsent(pieceOf(hash), _ -> new BitSet());
      for (int probe = 0; probe < PROBES; probe++) {
        piece.set(bitOf(hash, probe));
      }
    }
  }

  private OwnerFilters(RecordReader stored, MetaKey kind, long firstCovered) {
    this.kind = kind;
    this.stored = stored;
    this.firstCovered = firstCovered;
  }

  public static OwnerFilters open(RecordReader stored, long lastFlush) {
    byte[] coverage = stored.get(Column.META, MetaKey.OWNERS_COVERED.key());
    if (coverage != null) {
      ByteReader in = new ByteReader(coverage);
      if (in.getNumber() == lastFlush) {
        return new OwnerFilters(stored, MetaKey.OWNERS, in.getNumber());
      }
    }
    return new OwnerFilters(stored, MetaKey.OWNERS, lastFlush + 1);
  }

  /** Those of the record's files. */
  public static OwnerFilters ofFiles(RecordReader stored) {
    return new OwnerFilters(stored, MetaKey.FILE_OWNERS, 0);
  }

  /** Filters that speak for no segment. */
  public static OwnerFilters unused(RecordReader stored) {
    return new OwnerFilters(stored, MetaKey.OWNERS, Long.MAX_VALUE);
  }

  /** Gathers what a flush changes. Every flush must call it, also one with no appended row. */
  public void put(long flush, long segment, Owners owners, AtomicWrites writes) {
    put(Map.of(segment, owners), writes);
    ByteWriter coverage = new ByteWriter(20).putNumber(flush).putNumber(firstCovered);
    writes.put(Column.META, MetaKey.OWNERS_COVERED.key(), coverage);
  }

  /** Gathers the changes that add some segments' owners, by those segments' numbers. */
  public void put(Map<Long, Owners> segments, AtomicWrites writes) {
    Map<Bytes, BitSet> added = new HashMap<>();
    for (Map.Entry<Long, Owners> segment : segments.entrySet()) {
      for (int level = 1; level <= LEVELS; level++) {
        for (Map.Entry<Integer, BitSet> piece : segment.getValue().pieces.entrySet()) {
          Bytes key = Bytes.wrap(keyOf(segment.getKey(), level, piece.getKey()));
          added.computeIfAbsent(key, _ -> new BitSet()).or(piece.getValue());
        }
      }
    }
    added.forEach(
        (key, bits) -> {
          BitSet before = read(key.array());
          bits.or(before);
          if (!bits.equals(before)) {
            byte[] bytes = bits.toByteArray();
            writes.put(
                Column.META, key.array(), new ByteWriter(bytes.length).put(bytes, 0, bytes.length));
          }
        });
  }

  /** The largest group around a segment that surely lacks an owner, if there is one. */
  public @Nullable Numbers lacking(byte[] marked, long segment) {
    return lacking(marked, segment, 0);
  }

  /** The same, where no segment below {@code firstUnfinished} will get another owner. */
  public @Nullable Numbers lacking(byte[] marked, long segment, long firstUnfinished) {
    long hash = hashOf(marked, marked.length);
    Numbers found = null;
    for (int level = 1; segment >= firstCovered && level <= LEVELS; level++) {
      Numbers group = groupOf(segment, level);
      if (mayHold(keyOf(segment, level, pieceOf(hash)), hash, group.end <= firstUnfinished)) {
        break;
      }
      found = new Numbers(Math.max(group.first, firstCovered), group.end);
    }
    return found;
  }

  /** Whether {@link #lacking} says the same of two segments. */
  public static boolean shareGroup(long segment, long other) {
    return segment >> LEVEL_BITS == other >> LEVEL_BITS;
  }

  /** Gathers deletes of the filters that speak only for segments below a number. */
  public void deleteBefore(long segment, AtomicWrites writes) {
    stored.scan(
        Column.META,
        kind.key(),
        kind.key(segment + 1),
        false,
        (key, _) -> {
          writes.delete(Column.META, key);
          return true;
        });
  }

  /**
   * A piece only gains bits, so an old copy of it will do unless it says no and has grown since.
   */
  private boolean mayHold(byte[] key, long hash, boolean isFinal) {
    Piece piece = pieces.getIfPresent(Bytes.wrap(key));
    if (piece == null || (!piece.isFinal && !hasBitsOf(piece.bits, hash))) {
      piece = new Piece(read(key), isFinal);
      pieces.put(Bytes.wrap(key), piece);
    }
    return hasBitsOf(piece.bits, hash);
  }

  private BitSet read(byte[] key) {
    byte[] piece = stored.get(Column.META, key);
    return BitSet.valueOf(piece == null ? new byte[0] : piece);
  }

  private static boolean hasBitsOf(BitSet piece, long hash) {
    boolean all = true;
    for (int probe = 0; probe < PROBES; probe++) {
      all &= piece.get(bitOf(hash, probe));
    }
    return all;
  }

  private static Numbers groupOf(long segment, int level) {
    long size = 1L << (level * LEVEL_BITS);
    return new Numbers(segment & -size, (segment & -size) + size);
  }

  private byte[] keyOf(long segment, int level, int piece) {
    ByteBuffer suffix = ByteBuffer.allocate(Long.BYTES + 2).putLong(groupOf(segment, level).end);
    return kind.key(suffix.put((byte) level).put((byte) piece).array());
  }

  private static long hashOf(byte[] key, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(key, 0, length).asLong();
  }

  private static int pieceOf(long hash) {
    return (int) (hash >>> (PROBES * PIECE_ADDRESS_BITS)) & (PIECES - 1);
  }

  private static int bitOf(long hash, int probe) {
    return (int) (hash >>> (probe * PIECE_ADDRESS_BITS)) & ((1 << PIECE_ADDRESS_BITS) - 1);
  }
}
