/** Pools of threads with the priorities that a node needs, which the JDK's do not offer. */
@NullMarked
package io.tidemark.server.thread;

import org.jspecify.annotations.NullMarked;
