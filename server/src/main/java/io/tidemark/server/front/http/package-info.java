/**
 * The HTTPS interface with JSON. It translates to and from the protobuf messages of the gRPC
 * interface, so that each operation exists once. Each request is owned by the event loop of its
 * connection. Start with {@link io.tidemark.server.front.http.HttpRoutes}.
 */
@NullMarked
package io.tidemark.server.front.http;

import org.jspecify.annotations.NullMarked;
