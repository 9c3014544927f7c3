/**
 * How a new undated request ID is known to be new with at most one read, however many are stored.
 * Start at {@code UndatedFilter}.
 *
 * <p>All here is derived from the IDs' rows, and is the node's own. No checkpoint or backup has it,
 * and whatever is missing or damaged is made again.
 */
@NullMarked
package io.tidemark.store.engine.rocks.undated;

import org.jspecify.annotations.NullMarked;
