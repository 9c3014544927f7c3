/**
 * What a run measured: waits, their excess over the network's floor, and a timeline.
 *
 * <p>Each driver thread fills a {@link Tally} of its own. Tallies hold only counts and histograms,
 * so those of several threads and machines merge exactly; percentiles are taken last. Times are
 * nanoseconds since the start of the load, and histograms count microseconds.
 */
@NullMarked
package io.tidemark.lab.load.measure;

import org.jspecify.annotations.NullMarked;
