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
    ArchiveKey key = archive.key();
    var out = ByteBuffer.allocate(length);
    for (int segment = key.segmentAt(offset); out.hasRemaining(); segment++) {
      byte[] plain = segment(name, segment, segment == key.segmentAt(size - 1));
      int from = offset + out.position() - key.plainStartOf(segment);
      out.put(plain, from, Math.min(out.remaining(), plain.length - from));
    }
    return out.array();
  }

  /** Gives back the memory of what nobody has read lately. */
  void releaseIdle() {
    recent.cleanUp();
  }

  private byte[] segment(String name, int segment, boolean isLast) throws IOException {
    byte[] plain = recent.getIfPresent(new Piece(name, segment));
    if (plain == null) {
      ArchiveKey key = archive.key();
      byte[] header = recent.getIfPresent(new Piece(name, HEADER));
      header = header != null ? header : archive.store().get(name, 0, key.sealedStartOf(0));
      int start = key.sealedStartOf(segment);
      byte[] sealed = archive.store().get(name, start, key.sealedStartOf(segment + 1) - start);
      plain = key.openSegment(name, header, segment, isLast, sealed);
      recent.put(new Piece(name, HEADER), header);
      recent.put(new Piece(name, segment), plain);
    }
    return plain;
  }
}
