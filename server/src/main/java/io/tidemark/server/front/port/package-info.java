/**
 * The listening socket for clients: TLS, and what bounds a connection before any request on it is
 * looked at. It also gives sessions a direct way to HTTP/2's frames. Each handler belongs to its
 * connection's event loop. Start with {@link io.tidemark.server.front.port.ClientPort}.
 */
@NullMarked
package io.tidemark.server.front.port;

import org.jspecify.annotations.NullMarked;
