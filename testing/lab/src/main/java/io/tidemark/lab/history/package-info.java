/**
 * The record of what clients sent and received.
 *
 * <p>The probes in {@code probe} fill a {@link io.tidemark.lab.history.History}, and {@code check}
 * judges it against the contract. Neither looks inside a node or shares code with the store or the
 * consensus core. All times come from one process's monotonic clock, so "before" is exact. Events
 * are immutable. Start with {@link io.tidemark.lab.history.Event}.
 */
@NullMarked
package io.tidemark.lab.history;

import org.jspecify.annotations.NullMarked;
