/**
 * The ledger's traffic on Aeron Cluster, to compare Tidemark with. {@link io.tidemark.aeron.Node}
 * is one member, and {@link io.tidemark.aeron.Drive} sends one region's share of the load and
 * checks the answers. Nothing here uses Tidemark, and no release holds it.
 */
@NullMarked
package io.tidemark.aeron;

import org.jspecify.annotations.NullMarked;
