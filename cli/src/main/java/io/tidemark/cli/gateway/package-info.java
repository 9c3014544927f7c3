/**
 * The gateway, which serves one identity's HTTP API on loopback through the Java client. It decides
 * nothing: the JSON is the nodes' own, and failover, resends and heads are the client's. It stores
 * only heads, so killing it loses no payment. Start with {@link io.tidemark.cli.gateway.Gateway}.
 */
@NullMarked
package io.tidemark.cli.gateway;

import org.jspecify.annotations.NullMarked;
