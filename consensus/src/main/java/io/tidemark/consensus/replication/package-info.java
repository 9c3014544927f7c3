/**
 * Gets the leader's entries to each follower: what is in flight, by which route it goes, and how a
 * loss is mended. Start at {@code Replicator}.
 */
@NullMarked
package io.tidemark.consensus.replication;

import org.jspecify.annotations.NullMarked;
