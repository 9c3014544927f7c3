/**
 * gRPC calls directly on Netty's HTTP/2 codec. It is internal to the client, and no part of its
 * API.
 *
 * <p>The client has its own balancing, retries and deadlines, and already runs on the connection's
 * event loop. So it needs none of the queues and layers of a managed channel, which cost as much
 * for each message as all of its own work (journal/client-cost.md). Start at {@link
 * io.tidemark.client.grpc.DirectChannel}.
 */
@NullMarked
package io.tidemark.client.grpc;

import org.jspecify.annotations.NullMarked;
