/**
 * Turns requests into transactions, in two steps.
 *
 * <ol>
 *   <li>The {@code Preparer}, on any executor thread, runs the request against a snapshot. All user
 *       code and all disk reads happen here.
 *   <li>The {@code Sequencer}, on the one thread that writes the store, checks that nothing the
 *       request read has changed since, resolves its adds and gives it an ID. It touches memory
 *       only, starts no thread and is given its clock.
 * </ol>
 *
 * <p>A procedure that lost a race waits in one of the {@code WaitQueues}, and then goes back to an
 * executor in a {@code Rerun}, with the keys that it read reserved. Transactions are serializable
 * in ID order whatever is reserved: reservations only decide who waits. Start with {@link
 * io.tidemark.store.txn.Request}.
 */
@NullMarked
package io.tidemark.store.txn;

import org.jspecify.annotations.NullMarked;
