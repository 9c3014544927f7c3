package io.tidemark.store.engine;

import io.tidemark.api.TxId;
import io.tidemark.store.data.TxBatch;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Holds committed state. {@link #apply}, {@link #maintain} and {@link #replaceWith} belong to one
 * thread at a time, the drain thread, and may wait for the disk. Any thread may call the rest.
 * Whatever touches the disk may throw {@link EngineException}.
 */
public interface Engine extends AutoCloseable {
  /**
   * Writes committed batches, which continue from {@link #position} without a gap. Larger calls
   * cost less per transaction. The position may advance in several atomic steps, each to the end of
   * a batch. After {@link EngineException.Kind#DISK_FULL}, repeat the call once there is space:
   * batches that did get in are skipped.
   */
  void apply(List<TxBatch> batches);

  /** Does a slice of upkeep, such as reclaiming. Call it every second or so, busy or idle. */
  void maintain();

  /** Takes over a restored backup's {@link View#requestFloorMillis}. */
  void raiseRequestFloor(long millis);

  /** The last transaction applied. */
  TxId position();

  /** The last transaction that survives a power loss. The log is needed after it. Never waits. */
  TxId flushed();

  /** Makes all that was applied durable, and returns {@link #flushed}. */
  TxId flush();

  /** The state at {@link #position}. Cheap and shared; close each one once. */
  View view();

  /**
   * The state at an earlier version, which the caller knows to be committed and no later than
   * {@link #position}. Opening and every read fail with {@code TOO_OLD} once history is reclaimed.
   */
  View viewAt(TxId version);

  /** The oldest version that {@link #viewAt} can open. */
  TxId oldest();

  /** Throws {@code TOO_OLD} unless the version is that new, or is kept for a pin. */
  default void requireKept(TxId version) {
    Refusals.requireKept(version, oldest());
  }

  /**
   * Asks {@code oldestPinned} before reclaiming, and keeps history from that sequence number on,
   * past the time limit but not past the disk budget. A pin that the supplier already reports, and
   * that a later call to {@link #oldest} still covers, is honoured.
   */
  void holdHistory(LongSupplier oldestPinned);

  /** Writes a durable copy into a new, flat folder on the same disk, and returns its position. */
  TxId checkpoint(Path folder);

  /**
   * The same, for a copy that nobody else checks. It throws {@code DAMAGED} unless all is sound.
   *
   * @param isCopied the files that the caller already has a sound copy of, which are not read
   */
  default TxId verifiedCheckpoint(Path folder, Predicate<Path> isCopied) {
    return checkpoint(folder);
  }

  /** A checkpoint's files with the checksums that they were written with, if it keeps any. */
  default List<StateFile> checksumsIn(Path checkpoint) {
    return List.of();
  }

  /** Reads a checkpoint through, and throws {@code DAMAGED} unless it matches any checksums. */
  default void verify(Path checkpoint) {}

  /**
   * Becomes the checkpoint in {@code folder}, which is consumed, and returns its position. A crash
   * leaves the old state or the new one. Views that were open fail with {@code UNAVAILABLE}, and
   * pinned versions can be opened again.
   */
  TxId replaceWith(Path folder);

  /**
   * Whether its caches are still being filled after a start, so that reads are slow. Never waits.
   */
  boolean isWarmingUp();

  /** Fills its caches only while this is false. Any thread may ask it. */
  default void deferWarmingWhile(BooleanSupplier isBusy) {}

  EngineStats stats();

  /** What fills the disk. It may read from the disk, once a minute. Call it now and then. */
  DiskUsage diskUsage();

  /** Flushes if it can. Views that are still open fail with {@code UNAVAILABLE} afterwards. */
  @Override
  void close();
}
