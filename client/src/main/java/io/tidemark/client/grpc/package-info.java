/**
 * gRPC calls over HTTP/2 and TLS, straight on a socket. It is internal to the client, and no part
 * of its API.
 *
 * <p>The client has its own balancing, retries and deadlines, and already runs on the connection's
 * event loop. So it needs none of the queues and layers of a managed channel or of Netty's
 * pipeline, which cost more for each message than all of its own work (journal/client-threads.md).
 * Start at {@link io.tidemark.client.grpc.DirectChannel}.
 */
@NullMarked
package io.tidemark.client.grpc;

import org.jspecify.annotations.NullMarked;
