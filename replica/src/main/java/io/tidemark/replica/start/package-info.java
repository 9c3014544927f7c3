/**
 * What a node may do when it starts. The server, or the simulator, gathers {@link
 * io.tidemark.replica.start.DiskEvidence}, and {@link io.tidemark.replica.start.StartRules#decide}
 * turns that into a {@link io.tidemark.replica.start.StartDecision}. Nothing here touches a file, a
 * thread or a clock.
 *
 * <p>The first of these rules that applies decides:
 *
 * <ul>
 *   <li>The identity is damaged, or the log does not continue from the state. Without a state, the
 *       log must begin at a known commit: {@code Refuse}. The node mends its data in {@code
 *       StartupRecovery}, and begins again at step 1.
 *   <li>The log lists no members yet, and the configured ones have changed; or a cluster that
 *       should continue another was founded without a restore: {@code Refuse}. The node exits.
 *   <li>An unused founding order describes this disk, and the node has never run here: {@code
 *       Found}. The node helps to begin that history.
 *   <li>The disk has no history, and the node has never run here: {@code AwaitFounding}. The node
 *       waits for an order, or for peers that have a history.
 *   <li>The logbook or the witness has seen more than the disk holds: {@code Rejoin}. The node
 *       counts as a lost disk until it is confirmed.
 *   <li>There is no witness, and the folder is a copy or the logbook is damaged: {@code Rejoin}.
 *   <li>The log has met damage, or an earlier loss is still on record: {@code Rejoin}.
 *   <li>There is no witness, as after a reboot, or the last process ended while it truncated its
 *       log: {@code Rejoin}. The node counts as an intact disk, but must be confirmed.
 *   <li>Otherwise: {@code Resume}. The node goes on as the same boot, and asks nobody.
 * </ul>
 *
 * <p>A loss is recorded in the vote file with its reason, so that a restart forgets neither.
 */
@NullMarked
package io.tidemark.replica.start;

import org.jspecify.annotations.NullMarked;
