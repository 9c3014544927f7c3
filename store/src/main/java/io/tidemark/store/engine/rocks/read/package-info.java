/**
 * The read path. A {@code ReadState} is the engine after one write: it tries the caches, then the
 * write buffers, then RocksDB. {@code Past} corrects it with undo records to give an earlier
 * version.
 *
 * <p>Readers see nothing of a write until it has succeeded, and a read state never changes.
 */
@NullMarked
package io.tidemark.store.engine.rocks.read;

import org.jspecify.annotations.NullMarked;
