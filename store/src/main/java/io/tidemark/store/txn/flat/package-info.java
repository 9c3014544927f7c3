/**
 * The one form in which a run reaches the sequencer: flat bytes that say what it read and would
 * write. A follower's proposal, the leader's own runs, reruns and the embedded store all use it.
 *
 * <p>An executor writes the bytes with {@code FlatRunWriter}, and nothing changes them afterwards.
 * The sequencer reads them where they lie, through a reused {@code FlatRun}. Start at {@code
 * RunFormat}.
 */
@NullMarked
package io.tidemark.store.txn.flat;

import org.jspecify.annotations.NullMarked;
