/**
 * A replica as a process: its threads, its clock, and the order in which its parts start and stop.
 * Start with {@link io.tidemark.server.node.Node}. Each thread here owns one piece of state, and an
 * exception on any of them stops the process, unless it is the disk's and can be mended.
 */
@NullMarked
package io.tidemark.server.node;

import org.jspecify.annotations.NullMarked;
