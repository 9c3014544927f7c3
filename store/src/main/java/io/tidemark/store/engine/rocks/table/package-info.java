/**
 * Writes RocksDB's table files from Java, for RocksDB to ingest. Its own writer takes a call
 * through JNI for each row, and three times as long. Start at {@code TableWriter}.
 *
 * <p>The files have version 4 of the block-based table format, which RocksDB keeps frozen. It reads
 * them like any others, so nothing here reads a file.
 */
@NullMarked
package io.tidemark.store.engine.rocks.table;

import org.jspecify.annotations.NullMarked;
