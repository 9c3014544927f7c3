/**
 * Heads between a node and its clients. {@link io.tidemark.server.front.heads.ShownHeads} decides
 * what follows from those that a client shows, and {@link
 * io.tidemark.server.front.heads.GivenHeads} has those that it gets back.
 *
 * <p>A read or write runs only once the node has found the shown heads in its committed log. A
 * client whose heads are not found gets no signed head, as that could hide the one that it has.
 */
@NullMarked
package io.tidemark.server.front.heads;

import org.jspecify.annotations.NullMarked;
