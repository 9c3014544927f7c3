/**
 * The cluster's two times. Expiry goes by the {@code MajorityClock}, which one wrong wall clock
 * cannot move. Transactions are dated by the {@code LedgerClock}, which follows it but never goes
 * back. Both are given their clocks, so the simulator runs them too.
 */
@NullMarked
package io.tidemark.replica.time;

import org.jspecify.annotations.NullMarked;
