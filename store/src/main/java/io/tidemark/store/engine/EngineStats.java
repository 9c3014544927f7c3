package io.tidemark.store.engine;

/**
 * Figures for status and metrics.
 *
 * @param diskBytes state and history on disk
 * @param historyBytes the part that counts against the history budget
 * @param memoryBytes caches and write buffers in use
 * @param compactionDebtBytes compaction that is due and not done
 * @param writesSlowed whether writes are being held back until compaction catches up
 * @param level0Files the most files that any column has waiting for their first merge
 * @param skippedDeletes the deleted keys that scans have passed over since the engine was opened
 * @param undoBytesRead likewise, the history that reads of earlier versions have fetched
 * @param scrubbedBytes likewise, the bytes of cold files that were checked
 * @param undatedIdBytes the part of the disk that holds request IDs which are kept for good
 */
public record EngineStats(
    long diskBytes,
    long historyBytes,
    long memoryBytes,
    long compactionDebtBytes,
    boolean writesSlowed,
    long level0Files,
    long skippedDeletes,
    long undoBytesRead,
    long scrubbedBytes,
    long undatedIdBytes) {}
