package io.tidemark.server.archive;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;

/**
 * Reads parts of objects. An object is encrypted in segments, each of which is authenticated with
 * its place in the object, so only those are fetched. Thread-safe.
 */
final class ObjectRanges {
  private static final long CACHED_BYTES = 32 << 20;
  private static final int HEADER = -1;
  private static final int USUAL_LABEL_BYTES = 2 << 10;
  private static final int HEADER_BYTES = 40;

  private record Piece(String object, int segment) {}

  private final Archive archive;
  private final Cache<Piece, byte[]> recent =
      CacheBuilder.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .<Piece, byte[]>weigher((_, bytes) -> bytes.length + 256)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();

  ObjectRanges(Archive archive) {
    this.archive = archive;
  }

  /** Some bytes of an object that has {@code size} bytes before its encryption. */
  byte[] read(String name, int size, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, size);
    byte[] start = startOf(name);
    ObjectCipher cipher = archive.key().cipherOf(name, start);
    var out = ByteBuffer.allocate(length);
    for (int segment = cipher.segmentAt(offset); out.hasRemaining(); segment++) {
      byte[] plain =
          segment(new Piece(name, segment), cipher, start, segment == cipher.segmentAt(size - 1));
      int from = offset + out.position() - cipher.plainStartOf(segment);
      out.put(plain, from, Math.min(out.remaining(), plain.length - from));
    }
    return out.array();
  }

  /** Gives back the memory of what nobody has read lately. */
  void releaseIdle() {
    recent.cleanUp();
  }

  /** The stored object at least up to its first segment. */
  private byte[] startOf(String name) throws IOException {
    byte[] start = recent.getIfPresent(new Piece(name, HEADER));
    if (start != null) {
      return start;
    }
    start = archive.store().get(name, 0, USUAL_LABEL_BYTES + HEADER_BYTES);
    int labelBytes = ArchiveKey.labelBytesIn(start);
    return labelBytes > USUAL_LABEL_BYTES
        ? archive.store().get(name, 0, labelBytes + HEADER_BYTES)
        : start;
  }

  private byte[] segment(Piece piece, ObjectCipher cipher, byte[] start, boolean isLast)
      throws IOException {
    byte[] plain = recent.getIfPresent(piece);
    if (plain == null) {
      int from = cipher.sealedStartOf(piece.segment);
      byte[] sealed =
          archive.store().get(piece.object, from, cipher.sealedStartOf(piece.segment + 1) - from);
      plain = cipher.openSegment(start, piece.segment, isLast, sealed);
      recent.put(new Piece(piece.object, HEADER), start);
      recent.put(piece, plain);
    }
    return plain;
  }
}
