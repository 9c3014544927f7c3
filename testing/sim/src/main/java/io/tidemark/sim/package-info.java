/**
 * A deterministic simulator. It runs the real consensus core, log, window, sequencer and status
 * code of a whole cluster on one thread, with simulated time, links, disks and clocks.
 *
 * <p>Start reading at {@code Simulation}, which is one seed: {@code Nemesis} injects faults into a
 * {@code Cluster} while {@code Clients} use it, and {@code Contract} judges every step and answer
 * against {@code History}. Nothing here may depend on real time or on hash order.
 *
 * <h2>What a seed does</h2>
 *
 * <ul>
 *   <li><b>Links</b> lose, duplicate, delay, stall, throttle, and are cut in any direction.
 *   <li><b>Processes</b> are killed or paused, also just after a vote or a hand-over, and their
 *       clocks drift.
 *   <li><b>Disks</b> lose power in mid-write, or are emptied, restored, damaged, stalled or filled.
 *       A node loses its state and votes without it. All data folders are set back at once, which
 *       only the logbook or the birth mark shows.
 *   <li><b>Members</b> move to a spare machine and back. They are added, promoted, replaced and
 *       removed, and those that have left run on.
 * </ul>
 *
 * <p>Clients keep heads, and show old and new ones to any node. A stop in a run that has lost
 * nothing fails the seed.
 *
 * <p>{@code Violation.Rule} lists the checks.
 *
 * <p>With {@code --disasters}, any number of machines go back to snapshots or old images, or are
 * emptied. Clients and the archive show their heads early or late, the holders return, and an
 * operator recovers or restores if the cluster waits. A seed fails if a node contradicts a head
 * that it was shown, stops without cause, does not go on once a holder is back, or gives up a
 * proved commit without saying so.
 *
 * <p>With {@code --archive}, the nodes archive their log with the real code. Their mounts fail, or
 * lead to an empty place, a copy or another history's archive, and all states are lost and rebuilt.
 * The seed ends with a rehearsal that takes over, or with a recovery that has lost a revocation.
 * The nodes make no copies of the state, and retire nothing.
 *
 * <p>With {@code --readers}, members follow feeds and events from node to node, and read keys,
 * ranges and indexes, while grants, revocations and application upgrades change their rights. A
 * feed must give exactly the Committed rows that its reader may see, once and in order. The leader
 * also sweeps expired rows.
 *
 * <p>With {@code --receipts}, the nodes hash and countersign the record under the usual faults or
 * the disasters. A seed fails if a node signs any tree but that of Committed rows, or if in the end
 * a row has no receipt.
 *
 * <p>With {@code --starts}, one machine at a time starts on a peer's folder, without some segments,
 * with a wrong configuration or with a stray founding order. A seed fails if a disk that has lost a
 * commit passes for intact, or if a start gives up data that it could keep.
 */
@NullMarked
package io.tidemark.sim;

import org.jspecify.annotations.NullMarked;
