/**
 * The write buffer, which holds what has been drained but not yet flushed. {@code Coalescer} sorts
 * batches by key, and each sorted piece becomes a {@code Layer} outside the heap.
 *
 * <p>One thread builds a layer. It never changes afterwards, so any thread reads it without a lock.
 */
@NullMarked
package io.tidemark.store.engine.rocks.buffer;

import org.jspecify.annotations.NullMarked;
