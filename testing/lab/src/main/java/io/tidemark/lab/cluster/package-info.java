/**
 * Clusters on disk and on this machine: the folder of certificates and configurations, {@code
 * cluster.json}, and real node processes behind emulated links, with their faults.
 *
 * <p>No node process outlives the one that started it. Every fault returns once it has taken
 * effect. Any thread may call anything. Start with {@link io.tidemark.lab.cluster.LocalCluster}.
 */
@NullMarked
package io.tidemark.lab.cluster;

import org.jspecify.annotations.NullMarked;
