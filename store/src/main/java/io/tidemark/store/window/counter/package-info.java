/**
 * Lets a run add to a counter without fetching it (journal/unfetched-counters.md).
 *
 * <p>A leader keeps the counters that it wrote in {@code CounterSlots}, where each key has one
 * {@code CounterPlace} and takes it from whichever key was there. Every node keeps {@code
 * CounterTags}, which say from the log alone what the leader's slots hold. A wrong tag costs time
 * and nothing else: the leader compares whole keys, and looks elsewhere for one that it lacks.
 */
@NullMarked
package io.tidemark.store.window.counter;

import org.jspecify.annotations.NullMarked;
