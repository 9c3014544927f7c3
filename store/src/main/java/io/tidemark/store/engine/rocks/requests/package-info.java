/**
 * How a new request ID, or a new key of an {@code APPEND} table, is known to be new without reading
 * a file. Start at {@code Frontiers}.
 */
@NullMarked
package io.tidemark.store.engine.rocks.requests;

import org.jspecify.annotations.NullMarked;
