/**
 * Sends orders on schedule and tallies the answers, whatever the system under test is.
 *
 * <p>The load is open loop: a write is due when its schedule says so, however slow the answers are,
 * and its wait runs from then. Each {@link Lane} is one thread that owns a generator and a tally.
 * Clients' threads only stamp an answer with the time and queue it. Start reading at {@link Drive}.
 */
@NullMarked
package io.tidemark.lab.load.drive;

import org.jspecify.annotations.NullMarked;
