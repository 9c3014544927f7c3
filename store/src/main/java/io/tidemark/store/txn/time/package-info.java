/** The clocks that a run and the sequencer are given, and the timing of a run's reads. */
@NullMarked
package io.tidemark.store.txn.time;

import org.jspecify.annotations.NullMarked;
