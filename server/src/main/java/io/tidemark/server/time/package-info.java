/**
 * The time that expiry goes by: one that a majority of the nodes' wall clocks support. It starts no
 * thread and is given its clocks, so the simulator runs it too.
 */
@NullMarked
package io.tidemark.server.time;

import org.jspecify.annotations.NullMarked;
