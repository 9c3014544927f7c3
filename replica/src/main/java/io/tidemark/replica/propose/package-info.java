/**
 * Every node's end of the write path: it queues writes, has them run, offers them to the leader and
 * settles their replies. Start at {@code Proposer}.
 */
@NullMarked
package io.tidemark.replica.propose;

import org.jspecify.annotations.NullMarked;
