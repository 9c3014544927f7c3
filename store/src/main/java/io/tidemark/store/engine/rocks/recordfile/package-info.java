/**
 * The record's own files, which hold every row that was appended since the cluster began to date
 * its batches. Earlier rows, and those of a restored backup, are in the segments of the package
 * {@code record}.
 *
 * <p>A row is written once, in commit order, and never moves. A file ends at a transaction that the
 * log alone decides, so every replica makes the same files, and names them by their hash. Any one
 * of them can be fetched from a peer, or made again from the log.
 *
 * <p>Start at {@code RecordWriter} for writes, {@code RecordFiles} for reads, and {@code
 * RecordRebuild} for repairs. The package {@code recordformat} has their bytes.
 */
@NullMarked
package io.tidemark.store.engine.rocks.recordfile;

import org.jspecify.annotations.NullMarked;
