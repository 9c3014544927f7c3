/**
 * The engine on RocksDB. {@code docs/storage.md} describes what it stores.
 *
 * <p>Start at {@link io.tidemark.store.engine.rocks.RocksEngine}. The write path is {@code Drain},
 * which coalesces and sorts batches into a {@code Layer} in memory, then {@code Flusher}, which
 * merges the layers into RocksDB's files. The read path is {@code Generation}, which tries {@code
 * HotCache} and {@code Frontiers}, then the layers, then RocksDB, and {@code Past}, which corrects
 * a generation with undo records.
 *
 * <p>Invariants: readers see nothing of a write until it has succeeded; every native call runs
 * inside {@code Database.call}, so closing never frees a handle in use; and no native iterator
 * outlives the call that opened it.
 */
@NullMarked
package io.tidemark.store.engine.rocks;

import org.jspecify.annotations.NullMarked;
