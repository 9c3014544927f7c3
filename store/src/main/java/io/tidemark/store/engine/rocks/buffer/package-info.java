/**
 * The write buffer, which holds what has been drained but not yet flushed. {@code Coalescer} groups
 * a piece's writes by key, and they become a {@code Layer} outside the heap, with an index by hash.
 * Rows are sorted once, by the flush. A scan before that sorts only the tables that it reads.
 *
 * <p>One thread builds a layer. It never changes afterwards, so any thread reads it without a lock.
 */
@NullMarked
package io.tidemark.store.engine.rocks.buffer;

import org.jspecify.annotations.NullMarked;
