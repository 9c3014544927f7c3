/**
 * What a node remembers so that {@code status} and {@code explain} can say why writes are slow. It
 * only measures: the command line judges, since a cause shows only beside the other nodes' figures.
 *
 * <p>All of it is in memory and bounded, and nothing is decided from it. A write that is Committed
 * in good time does no work here. Start with {@link io.tidemark.server.vitals.VitalSigns}.
 */
@NullMarked
package io.tidemark.server.vitals;

import org.jspecify.annotations.NullMarked;
