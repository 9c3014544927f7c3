/**
 * The threads that clients run on. Each client has a Netty event loop, but no thread of its own: a
 * {@link io.tidemark.client.loop.LoopPool} runs all of its loops on one thread, and adds others
 * only while that one falls behind. This package is internal to the client.
 */
@NullMarked
package io.tidemark.client.loop;

import org.jspecify.annotations.NullMarked;
