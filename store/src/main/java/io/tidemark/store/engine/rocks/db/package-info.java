/**
 * RocksDB itself: its columns, its settings, its folder and its errors. Start at {@code Database}.
 *
 * <p>Every native call runs inside {@code Database.call}, so closing never frees a handle in use,
 * and no native iterator outlives the call that opened it.
 */
@NullMarked
package io.tidemark.store.engine.rocks.db;

import org.jspecify.annotations.NullMarked;
