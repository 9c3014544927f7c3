/**
 * What an operator's tools need to set up a cluster and to reach its nodes.
 *
 * <p>{@link io.tidemark.admin.ClusterFolder} holds the certificates and configurations, {@link
 * io.tidemark.admin.Inventory} says where the nodes are, and {@link io.tidemark.admin.Nodes} talks
 * to each one directly.
 */
@NullMarked
package io.tidemark.admin;

import org.jspecify.annotations.NullMarked;
