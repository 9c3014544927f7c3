package io.tidemark.store.engine.rocks.db;

/** How a column's table files are laid out, whether a flush or a compaction writes them. */
public record TableShape(int blockBytes, boolean isCompressed, Filter filter) {
  /** The Bloom filter of a flush's file. A compaction always writes one in parts. */
  public enum Filter {
    NONE,
    /** Is paged through the block cache, as rows are. */
    IN_PARTS,
    /** The cheaper to probe, for columns whose every new file a look-up may probe in vain. */
    WHOLE
  }

  private static final int SMALL_BLOCK_BYTES = 4 << 10;
  private static final int LARGE_BLOCK_BYTES = 16 << 10;

  /** Request IDs are mostly hashes, which do not compress. */
  public static TableShape of(Column column) {
    return switch (column) {
      case META -> new TableShape(SMALL_BLOCK_BYTES, false, Filter.NONE);
      case SMALL -> new TableShape(SMALL_BLOCK_BYTES, true, Filter.WHOLE);
      case LARGE, REQUESTS, REMEMBERED -> new TableShape(SMALL_BLOCK_BYTES, true, Filter.IN_PARTS);
      case APPEND -> new TableShape(LARGE_BLOCK_BYTES, true, Filter.IN_PARTS);
      case RECORD -> new TableShape(LARGE_BLOCK_BYTES, true, Filter.NONE);
      case DATED -> new TableShape(SMALL_BLOCK_BYTES, false, Filter.IN_PARTS);
      case UNDATED -> new TableShape(SMALL_BLOCK_BYTES, false, Filter.WHOLE);
      case UNDO -> new TableShape(SMALL_BLOCK_BYTES, true, Filter.NONE);
    };
  }
}
