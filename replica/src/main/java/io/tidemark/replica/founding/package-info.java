/**
 * Decides whether a disk may help to begin a history. A node never does that unasked: an
 * administrator's {@link io.tidemark.replica.founding.FoundingOrder} must name the very disk.
 * Nothing here does I/O, so the simulator runs the same rules as a node.
 */
@NullMarked
package io.tidemark.replica.founding;

import org.jspecify.annotations.NullMarked;
