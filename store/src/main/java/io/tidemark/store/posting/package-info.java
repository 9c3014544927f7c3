/**
 * The {@link io.tidemark.api.procedure.RecordIndex} of each application. Start at {@link
 * io.tidemark.store.posting.RecordIndexes}.
 *
 * <p>A <em>posting</em> says that one row added an amount to one key. A <em>run</em> has the
 * postings of consecutive transactions, by key. The newest run is in memory, and the others are
 * write-once files, which are merged as they age.
 *
 * <p>All of it is derived from the record, and is this node's own: no copy, backup or digest has
 * it. What is missing, damaged or of another history is made again from the engine.
 */
@NullMarked
package io.tidemark.store.posting;

import org.jspecify.annotations.NullMarked;
