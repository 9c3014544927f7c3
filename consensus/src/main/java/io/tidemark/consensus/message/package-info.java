/**
 * What members say to each other, and by which route. Start reading at {@link
 * io.tidemark.consensus.message.Message}.
 *
 * <p>Messages are immutable, so any thread may use them.
 */
@NullMarked
package io.tidemark.consensus.message;

import org.jspecify.annotations.NullMarked;
