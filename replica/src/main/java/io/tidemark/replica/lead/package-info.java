/**
 * The leader's end of the write path: it drops repeated proposals, has the rest sequenced, answers
 * them and grants credit. Start at {@code WritePath}.
 */
@NullMarked
package io.tidemark.replica.lead;

import org.jspecify.annotations.NullMarked;
