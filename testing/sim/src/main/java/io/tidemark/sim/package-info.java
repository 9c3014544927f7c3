/**
 * A deterministic simulator. It runs the real consensus core, log, window, sequencer and status
 * code of a whole cluster on one thread, with simulated time, links, disks and clocks.
 *
 * <p>Start reading at {@code Simulation}, which is one seed: {@code Nemesis} injects faults into a
 * {@code Cluster} while {@code Clients} use it, and {@code Contract} judges every step and answer
 * against {@code History}. Nothing here may depend on real time or on hash order.
 */
@NullMarked
package io.tidemark.sim;

import org.jspecify.annotations.NullMarked;
