/**
 * The listening socket for clients: TLS, and what bounds a connection before any request on it is
 * looked at. Each handler belongs to its connection's event loop. Start with {@link
 * io.tidemark.server.front.port.ClientPort}.
 */
@NullMarked
package io.tidemark.server.front.port;

import org.jspecify.annotations.NullMarked;
