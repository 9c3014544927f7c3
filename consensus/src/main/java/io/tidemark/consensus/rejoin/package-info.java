/**
 * What a member learns from its peers about starts and disks, and what follows from that: whether a
 * roll call may end, or what an operator's {@code recover} would give up.
 */
@NullMarked
package io.tidemark.consensus.rejoin;

import org.jspecify.annotations.NullMarked;
