/**
 * The write buffer, which holds what has been drained but not yet flushed, outside the heap. It is
 * a hash table with one row for each key, and a row has every state since the last flush. Start at
 * {@code RowFormat}. Rows are sorted once, by the flush. A scan before that sorts only the tables
 * that it reads.
 *
 * <p>One thread adds to a buffer, through a {@code RowWriter}, and then publishes a {@code Layer}.
 * Nothing that a layer shows changes afterwards, so any thread reads it without a lock.
 */
@NullMarked
package io.tidemark.store.engine.rocks.buffer;

import org.jspecify.annotations.NullMarked;
