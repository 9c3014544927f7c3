/**
 * Makes write buffers durable, on a thread of its own. Start at {@code Flusher}. A flush counts as
 * a whole or not at all: {@code StagedFiles} says how.
 */
@NullMarked
package io.tidemark.store.engine.rocks.flush;

import org.jspecify.annotations.NullMarked;
