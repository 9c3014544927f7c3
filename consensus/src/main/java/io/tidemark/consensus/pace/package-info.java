/**
 * The arithmetic of rates and round trips, for the core and the node around it. Nothing here reads
 * a clock or waits: callers pass the time in, so the simulator runs the same code.
 */
@NullMarked
package io.tidemark.consensus.pace;

import org.jspecify.annotations.NullMarked;
