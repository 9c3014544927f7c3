/**
 * The way into a node for clients: gRPC and HTTPS on one port, with mutual TLS.
 *
 * <p>A request goes one way. {@code grpc} or {@code http} turns it into a protobuf request; {@code
 * operation} checks and runs it, once for both interfaces; {@code admission} bounds it and shares
 * the threads between members; a write goes to the node's proposer; and the answer returns through
 * the {@code request.ReplyChannel} that it came from. Start with {@link
 * io.tidemark.server.front.Front}, which assembles them.
 */
@NullMarked
package io.tidemark.server.front;

import org.jspecify.annotations.NullMarked;
