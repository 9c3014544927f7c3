/**
 * Queues the calls that lost a race, and reserves their keys while they run again. Reservations
 * only decide who waits, and never what is serializable. Only the sequencer's thread may call it.
 * Start at {@code Reservations}.
 */
@NullMarked
package io.tidemark.store.txn.contention;

import org.jspecify.annotations.NullMarked;
