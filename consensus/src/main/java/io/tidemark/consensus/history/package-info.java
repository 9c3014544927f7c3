/**
 * How a log is judged against a proved commit, and what a node says when one is missing. These are
 * immutable values that any thread may use. Nothing here checks a signature.
 */
@NullMarked
package io.tidemark.consensus.history;

import org.jspecify.annotations.NullMarked;
