/**
 * What RocksDB does not do for its files by itself: giving back the space of deleted rows, joining
 * small files, merging on a disk that is filling up, and checking cold files. Start at {@code
 * Upkeep}. None of it changes what any read returns.
 */
@NullMarked
package io.tidemark.store.engine.rocks.upkeep;

import org.jspecify.annotations.NullMarked;
