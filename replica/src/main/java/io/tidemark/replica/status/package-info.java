/**
 * What the core thread publishes at the end of each step, and the waiters that a new {@code
 * ReplicaStatus} wakes. Any thread may read it.
 */
@NullMarked
package io.tidemark.replica.status;

import org.jspecify.annotations.NullMarked;
