/**
 * Validates runs and gives them IDs, on the one thread that writes the store. It touches only
 * memory. Start at {@code Sequencer}.
 */
@NullMarked
package io.tidemark.store.txn.sequence;

import org.jspecify.annotations.NullMarked;
