/**
 * The parts of {@code bench rig}, which measures a leader and one busy follower on cores of their
 * own. The other voters are <i>stand-ins</i>: unchanged nodes that share the remaining cores with
 * the driver, and are cheap only because they get their writes in large clumps.
 *
 * <p>{@link Layout} deals the cores, {@link Seating} the banks, and {@link Staircase} the rates.
 * Nothing here depends on how a node works inside, so it measures any release.
 */
@NullMarked
package io.tidemark.lab.bench.rig;

import org.jspecify.annotations.NullMarked;
