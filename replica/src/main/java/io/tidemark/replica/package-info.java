/**
 * One replica's logic: where consensus, the log and the store meet, and where the line between
 * Pending and Committed is drawn. It has no threads, clock or I/O, so the simulator replays it.
 *
 * <p>One core thread steps {@link io.tidemark.replica.Replica}. At the end of each step it
 * publishes a {@link io.tidemark.replica.status.ReplicaStatus}, and only then lets that step's
 * messages and replies out. So nobody anywhere learns of an ID or a commit that this node's
 * published replica status does not yet show, and any thread can answer from the replica status
 * alone.
 *
 * <p>Both ends of the write path are here: every node's {@link
 * io.tidemark.replica.propose.Proposer}, and the leader's {@code WritePath}.
 */
@NullMarked
package io.tidemark.replica;

import org.jspecify.annotations.NullMarked;
