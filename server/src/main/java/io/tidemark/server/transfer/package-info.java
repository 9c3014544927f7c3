/**
 * Moves whole copies of the committed state: to a replica whose missing log has been trimmed
 * ({@link io.tidemark.server.transfer.Transfers}, the place to start), and from a backup into a new
 * cluster ({@link io.tidemark.server.transfer.Restoration}).
 *
 * <p>A checkpoint travels as a {@code Manifest} and then {@code Chunk}s, which the receiver pulls.
 * Memory use is a few chunks, whatever the size of the data. The work blocks, so it runs on threads
 * of its own and never on the core thread or an event loop.
 *
 * <p>Invariants: a file gets its real name only when it is synced and matches its checksum; a
 * checkpoint's log position is on disk before the engine takes the checkpoint; and while a transfer
 * makes progress, and until its receiver has caught up, every member keeps the log that follows it.
 */
@NullMarked
package io.tidemark.server.transfer;

import org.jspecify.annotations.NullMarked;
