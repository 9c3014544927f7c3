/** Cuts a state into parts of like size without reading it, for work that threads share. */
@NullMarked
package io.tidemark.store.engine.split;

import org.jspecify.annotations.NullMarked;
