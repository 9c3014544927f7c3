/**
 * Election, replication, the watermark, leases and rejoining, as one member's state machine.
 *
 * <p>The package starts no threads and does no I/O. One thread steps {@link
 * io.tidemark.consensus.Consensus}, which is given its log, clock, randomness and {@link
 * io.tidemark.consensus.host.Host}, so one seed replays it. Start reading there, then at {@code
 * RaftRoles}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A term has at most one leader, and a leader's log holds every committed entry.
 *   <li>Only confirmed members vote or stand. A vote, a commit or a lease counts only the voters of
 *       the log's latest list, each in its generation.
 *   <li>No vote or acknowledgement is sent before what it promises is on disk and in the witness.
 *   <li>No leader is elected while an earlier one's lease runs, unless that one has handed over
 *       with all of its entries committed.
 * </ul>
 */
@NullMarked
package io.tidemark.consensus;

import org.jspecify.annotations.NullMarked;
