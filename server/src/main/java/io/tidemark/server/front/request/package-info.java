/**
 * What the interfaces and the operations share: who is calling, and the way back to them.
 *
 * <p>An {@link io.tidemark.server.front.request.ReplyChannel} belongs to one event loop. Other
 * threads reach it through that loop's {@link io.tidemark.server.front.request.Mailbox}, which
 * turns many answers into one wake-up and one write for each connection.
 */
@NullMarked
package io.tidemark.server.front.request;

import org.jspecify.annotations.NullMarked;
