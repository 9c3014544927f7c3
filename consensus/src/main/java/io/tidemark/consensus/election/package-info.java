/** Who gets this member's vote, and to whom a leader hands over. */
@NullMarked
package io.tidemark.consensus.election;

import org.jspecify.annotations.NullMarked;
