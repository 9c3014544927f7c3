/**
 * Decides whether a run's answers were right.
 *
 * <p>The books are read at a committed version before the load and at one after it. Their
 * difference must be what the Committed replies imply, so data from earlier runs does no harm. Only
 * the load may move its accounts' money in between. Start reading at {@link Balances}.
 */
@NullMarked
package io.tidemark.lab.load.check;

import org.jspecify.annotations.NullMarked;
