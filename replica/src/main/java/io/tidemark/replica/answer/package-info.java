/**
 * Decides what a client is told, whichever interface it uses. {@code WriteCall} turns a write's
 * outcome into its replies. For a read, {@code ReadVersions} chooses the version and vouches for
 * it, {@code ReadRights} says what the caller may see, and {@code PendingWrites} keeps the caller
 * from missing a write of its own. The server only supplies threads and carries the messages.
 */
@NullMarked
package io.tidemark.replica.answer;

import org.jspecify.annotations.NullMarked;
