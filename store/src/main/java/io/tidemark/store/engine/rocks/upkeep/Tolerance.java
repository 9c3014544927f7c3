package io.tidemark.store.engine.rocks.upkeep;

/**
 * How much may die before it is reclaimed.
 *
 * @param beginShare the dead share of keys or of separated values at which work begins
 * @param endShare the dead share of values at which it ends
 */
record Tolerance(double beginShare, double endShare, double deadBytes, double deletes) {
  static final long SMALL_FILE_BYTES = 2 << 20;

  private static final Tolerance USUAL = new Tolerance(0.25, 0.15, 4 << 20, 10_000);

  /** For a {@link Rush}, if the disk has room. Freeing a byte then moves one, and not three. */
  private static final Tolerance RUSHED = new Tolerance(0.5, 0.4, 1L << 30, 2_000_000);

  /** For values on a disk that is about to stop writes, whatever their moves cost. */
  static final Tolerance CRAMPED = new Tolerance(0.04, 0.02, 4 << 20, 10_000);

  /** A disk with less free is cramped. */
  static final long CRAMPED_BYTES = 256 << 20;

  /** Once writes have stopped no more values die, so no share is too small. */
  static final Tolerance STOPPED = new Tolerance(0, 0, 4 << 20, 10_000);

  private static final long FEW_FILES = 1000;

  static Tolerance of(boolean isRushedWithRoom) {
    return isRushedWithRoom ? RUSHED : USUAL;
  }

  /** Whether the disk can spare more dead bytes than usual, beside files of this size. */
  static boolean hasRoom(long freeBytes, long bytes) {
    return freeBytes > 2 * bytes + 8 * RUSHED.deadBytes;
  }

  /** Each flush may add a file of values. Past this many, small ones are worth joining. */
  static boolean areTooMany(long files, long bytes) {
    return files > FEW_FILES + bytes / SMALL_FILE_BYTES;
  }
}
