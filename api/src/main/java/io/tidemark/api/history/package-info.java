/**
 * The names by which nodes and clients tell whether they mean the same history, and how far it has
 * been Committed. Every type is immutable. Start with {@link io.tidemark.api.history.Head}.
 */
@NullMarked
package io.tidemark.api.history;

import org.jspecify.annotations.NullMarked;
