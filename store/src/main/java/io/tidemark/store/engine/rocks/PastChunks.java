package io.tidemark.store.engine.rocks;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.api.Bytes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;

/**
 * The chunks that scans of the past have just read. A chunk costs a seek in every undo run, so a
 * long scan needs large ones, yet it arrives a page at a time, each through a new view. What a
 * committed version holds never changes, so a kept chunk is never stale.
 */
final class PastChunks {
  private record Start(long seqno, Bytes from) {}

  private static final int MOST_ROWS = 1 << 17;

  private final Cache<Start, Chunk> recent =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(6L * Chunk.MOST_BYTES)
          .<Start, Chunk>weigher((_, chunk) -> Math.max(chunk.sizeBytes(), Chunk.MOST_BYTES / 32))
          .expireAfterWrite(Duration.ofSeconds(10))
          .build();

  /** Rows of a version from {@code from} on, read from {@code source} unless they are at hand. */
  Chunk read(long seqno, byte[] from, byte[] to, int leastRows, ChunkCursor.Source source) {
    int rows = leastRows;
    for (Map.Entry<Start, Chunk> entry : recent.asMap().entrySet()) {
      Chunk chunk = entry.getValue();
      if (entry.getKey().seqno == seqno && entry.getKey().from.compareTo(Bytes.wrap(from)) <= 0) {
        int order = Arrays.compareUnsigned(from, chunk.end);
        if (order < 0) {
          return chunk.slice(from, to);
        }
        if (order == 0) {
          rows = Math.clamp(4L * chunk.size(), rows, MOST_ROWS);
          recent.invalidate(entry.getKey());
        }
      }
    }
    Chunk chunk = source.read(from, to, rows);
    recent.put(new Start(seqno, Bytes.copyOf(from)), chunk);
    return chunk;
  }

  void releaseExpired() {
    recent.cleanUp();
  }
}
