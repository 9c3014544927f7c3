/**
 * The event loops of the client port, and the threads that run them.
 *
 * <p>A connection belongs to one loop for life, and one thread at a time runs a loop. That is the
 * loop's own thread, except while writes stream in: then the loops keep a {@link
 * io.tidemark.server.front.loop.Beat}, and the first loop's thread runs them all for as long as it
 * keeps up. So ask {@code inEventLoop()}, and never compare threads.
 *
 * <p>Start at {@link io.tidemark.server.front.loop.Loops}.
 */
@NullMarked
package io.tidemark.server.front.loop;

import org.jspecify.annotations.NullMarked;
