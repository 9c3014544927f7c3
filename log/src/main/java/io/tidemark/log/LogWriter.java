package io.tidemark.log;

/** Carries out a {@link Log}'s queued changes. One thread at a time steps it. */
public interface LogWriter {
  /** What a step did. */
  enum Step {
    /** Nothing was queued. */
    IDLE,
    /** More is durable: have the core thread look at {@link Log#durable()}. */
    SYNCED,
    /** The disk is full. Nothing is lost; step again later. */
    DISK_FULL
  }

  /**
   * Writes what is queued, and syncs it once.
   *
   * @throws java.io.UncheckedIOException if a write or sync failed. What is on disk is then
   *     unknown, so the node must stop; every later step throws too
   * @throws DamagedLogException if the newest segment has been deleted. Open the log again
   */
  Step step();

  /**
   * Writes a piece of the next segment's file in advance, if that is due. Call it from any one
   * thread; it does not hold up {@link #step()}.
   *
   * @return whether there is more to write
   */
  boolean fillSpare();

  /**
   * Trims old segments, keeping a few files for reuse. Call it about once a second, from any one
   * thread; it does not hold up {@link #step()}.
   *
   * @param flushed the engine's flushed position. Entries after it are always kept
   * @param wantedAfter other replicas want the entries after this. They are kept whatever the
   *     budget, unless they are damaged or the log is larger than the free disk
   * @throws DamagedLogException as {@link #step()} does
   */
  default void maintain(long flushed, long wantedAfter) {
    maintain(flushed, wantedAfter, Long.MAX_VALUE);
  }

  /**
   * The same, for a log that is archived.
   *
   * @param archived entries after this are kept however short the disk is. Only damage overrides
   *     it, since a follower that needs a damaged entry gets a checkpoint only once that is
   *     trimmed. A sector that cannot be read counts as that after some minutes
   */
  void maintain(long flushed, long wantedAfter, long archived);
}
