/**
 * The cache of small values, which the drain writes through. Start at {@code HotCache}. A cache
 * changes how fast an answer comes, and never the answer.
 */
@NullMarked
package io.tidemark.store.engine.rocks.cache;

import org.jspecify.annotations.NullMarked;
