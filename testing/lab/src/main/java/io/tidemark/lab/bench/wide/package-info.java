/**
 * Times the features that the ledger's traffic does not: reads in each view, scans, client
 * transactions, the feed and loading, through each interface and on small and large values; and a
 * follower's restart and catch-up.
 *
 * <p>A {@link Door} is one interface. Start reading at {@link Sweep}.
 */
@NullMarked
package io.tidemark.lab.bench.wide;

import org.jspecify.annotations.NullMarked;
