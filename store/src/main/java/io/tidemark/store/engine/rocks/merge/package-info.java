/**
 * Makes RocksDB's compactions of short rows in Java, in a third of the time that RocksDB takes.
 * Start at {@code TableMerges}.
 *
 * <p>RocksDB still chooses the files, and puts the new ones in their place atomically. Whatever is
 * unusual or goes wrong here, such as damage or a full disk, leaves nothing behind, and RocksDB
 * then makes that compaction itself. So failures are reported in one way only.
 *
 * <p>It runs on RocksDB's compaction threads.
 */
@NullMarked
package io.tidemark.store.engine.rocks.merge;

import org.jspecify.annotations.NullMarked;
