/**
 * What a node can tell of its procedures: which are running, what they cost, and which keys they
 * fight over. Nothing here changes a result. Start with {@code CallMonitor}.
 */
@NullMarked
package io.tidemark.store.watch;

import org.jspecify.annotations.NullMarked;
